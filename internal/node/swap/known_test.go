package swap

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

func TestARollbackFetchesASoundVersionBeforeOneThatWasPassedOver(t *testing.T) {
	s := serving(t, twoSlots)
	for _, v := range []plan.Version{"v2", "v3"} {
		s.promoteUnseen(v)
	}
	s.confirm()
	good := s.plan.Lines[0].Good
	v3, v2 := good[0], good[1]
	h := fence.Holdings{
		Served: v3, Held: []plan.Version{"v1", "v2", "v3"}, PassedOver: []plan.Release{v2},
		InPlant: []plan.Version{"v1", "v2", "v3"},
	}
	if got := s.node.fence().Fallback(v3, h).Version; got != "v1" {
		t.Fatalf("with all versions on disk, the fallback is %q", got)
	}
	h.Held = []plan.Version{"v3"}
	ready := s.node.fence().Fallback(v3, h).Version
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v3"}, good[1:] })
	s.confirm()
	taken := s.node.fence().LastKnownGood(h).Version
	knownissue.Expect(t, ready == "v1" && taken == "v1", "it keeps %q ready and falls back to %q, having passed over v2", ready, taken)
}

func TestAStandbyThatGetsOnlyBrokenFramesKeepsAVersionThatItsMateJudgesWith(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.mate = &poll.Mate{ID: mate, Serving: true, Version: "v2", Works: []plan.Version{"v1", "v2"}}
	// The station asks the mate first, so this node gets only the frames that the mate could not read.
	for range 2 * longRun {
		s.node.Asked(s.now, *s.mate)
		s.unjudged(1, "")
		s.node.Undecoded(s.now, "v2")
		s.wait(undecodedFor / longRun)
		s.confirm()
	}
	serves, loads := s.orders.Duty.Version, s.orders.Load.Version
	knownissue.Expect(t, serves == "v2" && loads == "", "it serves %q and loads %q", serves, loads)
}

func TestAStandbyThatCannotLoadAVersionDoesNotKeepItsMateFromIt(t *testing.T) {
	// offered plays a busy node whose standby has failed to load v2, and reports whether the node gets on: it loads v2, or
	// sends the standby a part.
	offered := func(standbyUntried bool) bool {
		s := serving(t, oneSlot)
		s.judged(1, "v1", "")
		s.mate = &poll.Mate{
			ID: mate, Serving: true, Version: "v1", Untried: standbyUntried,
			Works: []plan.Version{"v1"}, Failed: []plan.Version{"v2"},
		}
		s.rollOut("v2")
		for range 60 {
			if s.orders.Load.Version == "v2" || len(s.node.MatesToTry()) > 0 {
				return true
			}
			s.judged(1, "v1", "")
			s.wait(askLater)
			s.confirm()
		}
		s.serves("v1")
		return false
	}
	if !offered(false) {
		t.Fatal("the node waits for a standby that has judged parts")
	}
	knownissue.Expect(t, offered(true), "it stays on v1, and sends no part to the standby that it waits for")
}
