package swap

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

func (s *script) announce(models ...fleet.ModelName) {
	s.node.PrepareProduct(s.now, "", models)
	s.wait(time.Second)
}

func dated(id string, model fleet.ModelName, age time.Duration) poll.Announcement {
	models := []fleet.ModelName{model}
	return poll.Announcement{Key: poll.AnnouncementKey(id, models), Models: models, Age: age}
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
	s.node.PrepareProduct(s.now, "new", []fleet.ModelName{"m000", "m001"})
	s.wait(time.Second)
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
	s.node.hearUsage(poll.Usage{Prepared: justNow, Ranked: justNow, Announcements: []poll.Announcement{dated("a", "m001", 0)}})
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
	if !s.node.hasSlot("m002") {
		t.Error("the repeat has taken the slot of the correction")
	}
}

func TestTheLatestAnnouncementGetsTheSlotWhicheverCallComesLast(t *testing.T) {
	const ms = time.Millisecond
	product := func(model fleet.ModelName, age time.Duration) poll.Announcement {
		return poll.Announcement{Key: string(model), Models: []fleet.ModelName{"m000", model}, Age: age}
	}
	wrong := func(age time.Duration) poll.Announcement { return product("m001", age) }
	right := func(age time.Duration) poll.Announcement { return product("m002", age) }
	type list = []poll.Announcement
	type call struct {
		// Without an announcement to ask after, it is a line mate's word on the wrong one.
		list  list
		asked string
	}
	// The calls come a second apart.
	for name, calls := range map[string][]call{
		"they swap places":                   {{list{wrong(ms), right(0)}, "m002"}, {list{wrong(0)}, "m001"}},
		"only the wrong one is asked after":  {{list{wrong(ms), right(0)}, "m001"}},
		"each agent has had one":             {{list{right(0)}, "m002"}, {list{wrong(time.Minute)}, "m001"}},
		"a restarted agent gets a repeat":    {{list{wrong(ms), right(0)}, "m002"}, {list{wrong(0)}, "m001"}},
		"an agent has only had the repeat":   {{list{right(ms), wrong(0)}, "m001"}, {list{wrong(2 * time.Second), right(time.Second)}, "m002"}},
		"a line mate's word is late":         {{list{wrong(ms), right(0)}, "m002"}, {list{wrong(0)}, ""}},
		"a line mate is first with its word": {{list{wrong(0)}, ""}, {list{wrong(3 * time.Second), right(2 * time.Second)}, "m002"}},
	} {
		s := servingNames(t, 3, 2)
		s.wait(2 * time.Minute)
		for _, c := range calls {
			if justNow := (map[fleet.ModelName]time.Duration{"m000": 0, "m001": 0}); c.asked == "" {
				s.node.hearUsage(poll.Usage{Prepared: justNow, Ranked: justNow, Announcements: c.list})
			} else {
				s.node.Announce(s.now, c.list, c.asked)
			}
			s.wait(time.Second)
		}
		if s.wait(time.Minute); !s.node.hasSlot("m002") || !s.node.Replaced(wrong(0)) || s.node.Replaced(right(0)) {
			t.Errorf("if %s, the wrong announcement has the slot", name)
		}
		if s.node.Track("m001") != nil {
			t.Errorf("if %s, the node reports the wrong announcement as a trouble", name)
		}
	}
}

func TestAnIDIsNewAgainAfterItsTenMinutes(t *testing.T) {
	s := servingNames(t, 3, 2)
	s.wait(time.Minute)
	for _, model := range []fleet.ModelName{"m001", "m002", "m001"} {
		s.node.PrepareProduct(s.now, string(model), []fleet.ModelName{"m000", model})
		s.wait(time.Second)
		if !s.node.hasSlot(model) {
			t.Fatalf("%s has no slot", model)
		}
		s.wait(6 * time.Minute)
	}
}
