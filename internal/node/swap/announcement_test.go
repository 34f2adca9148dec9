package swap

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

func (s *script) announce(models ...fleet.ModelName) {
	s.node.PrepareProduct(s.now, "", models)
	s.wait(time.Second)
}

func TestAWrongAnnouncementCanBeCorrectedOnAStoppedLine(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	s.announce("m000", "m001")
	s.announce("m001", "m002")
	s.loading("m002-2")
	// The other agent still follows the first announcement.
	s.announce("m000", "m001")
	s.loads("m002-2")
	if !s.node.Outranked("m000") || s.orders.Duties["m001"].Version == "" {
		t.Errorf("the node has the duties %+v", s.orders.Duties)
	}
	s.wait(10 * time.Second)
	s.announce("m000", "m001")
	s.loads("m000-2")
}

func TestAStationGainsNothingFromAnAgentsAnnouncementThatHasLapsed(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	s.announce("m000")
	s.wait(time.Hour)
	s.node.Prepare(s.now, "m001")
	s.node.Prepare(s.now, "m002")
	s.step()
	s.loads("m002-2")
	s.node.Prepare(s.now, "m000")
	s.wait(time.Second)
	s.loading("")
}

func TestACorrectedAnnouncementDoesNotComeBack(t *testing.T) {
	for _, untilFirstPart := range []time.Duration{time.Second, time.Minute} {
		s := servingNames(t, 3, 2)
		s.wait(time.Minute)
		s.announce("m000", "m001")
		s.announce("m000", "m002")
		s.loads("m002-2")
		s.wait(untilFirstPart)
		s.node.Arrived(s.now, "m002")
		s.step()
		s.wait(10 * time.Second)
		s.loading("")
	}
}

func TestACorrectionCanBeTakenBackAtOnce(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	for _, step := range []struct {
		id         string
		model, top fleet.ModelName
	}{{"a", "m001", "m001"}, {"b", "m002", "m002"}, {"a", "m001", "m002"}, {"c", "m001", "m001"}, {"b", "m002", "m001"}} {
		s.node.PrepareProduct(s.now, step.id, []fleet.ModelName{"m000", step.model})
		if s.wait(time.Second); !s.node.hasSlot(step.top) {
			t.Fatalf("after announcement %s, %s has no slot", step.id, step.top)
		}
	}
}

func TestANodeThatMissedAnAnnouncementDoesNotTakeItsRepeatForNew(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	justNow := map[fleet.ModelName]time.Duration{"m001": 0}
	s.node.hearUsage(poll.Usage{Prepared: justNow, Ranked: justNow})
	s.wait(time.Second)
	s.node.PrepareProduct(s.now, "b", []fleet.ModelName{"m002"})
	s.wait(time.Second)
	s.node.PrepareProduct(s.now, "a", []fleet.ModelName{"m001"})
	if s.wait(time.Second); s.node.Outranked("m002") {
		t.Error("the repeat has undone the correction")
	}
}

func TestALateRepeatUndoesNoCorrection(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	for _, model := range []fleet.ModelName{"m001", "m002", "m001"} {
		s.node.PrepareProduct(s.now, "order of "+string(model), []fleet.ModelName{"m000", model})
		s.wait(10 * time.Second)
	}
	knownissue.Expect(t, s.node.hasSlot("m002"), "the repeat has taken the slot of the correction")
}
