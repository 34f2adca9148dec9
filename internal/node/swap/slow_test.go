package swap

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

func TestAOneSlotNodeLeavesASlowCandidateOnlyInItsTurn(t *testing.T) {
	s := serving(t, oneSlot)
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.try("v2")
	s.lineMate.Serving = false
	if !s.track().TooSlow(s.now, "v2") || s.track().TooSlow(s.now, "v2") {
		t.Fatal("it does not give the candidate up exactly once")
	}
	s.wait(10 * time.Second)
	s.confirm()
	s.marks("v2", true)
	s.lineMate.Serving = true
	s.wait(time.Second)
	s.wait(time.Second)
	s.loads("v1")
	s.confirm()
	s.marks("v1", false)
	s.reports(health.LoadFailed)
}

func TestAnOverloadedNodeFindsOutWhetherItsMateIsAway(t *testing.T) {
	s := serving(t, oneSlot)
	for _, answers := range [][]poll.LineMate{{{ID: mate, Serving: true}}, nil, {{ID: mate}}} {
		s.wait(2 * time.Second)
		s.node.AskAfterLineMates(s.now)
		s.step()
		s.wait(100 * time.Millisecond)
		s.node.LineMatesAnswered(s.orders.Ask.Nonce, answers)
		if asked := s.orders.Ask.Nonce != 0; !asked || s.track().LineMatesServe(s.now) != (answers != nil && answers[0].Serving) {
			t.Errorf("it has asked: %t, and misreads the answers %+v", asked, answers)
		}
	}
}

func TestACandidateThatFellBehindFailsOnlyOnAWholeLine(t *testing.T) {
	for name, c := range map[string]struct {
		said *poll.LineMate
		want health.Cause
	}{
		"the mate serves":       {&poll.LineMate{ID: mate, Serving: true}, health.LoadFailed},
		"the mate is loading":   {&poll.LineMate{ID: mate}, health.WaitingForLine},
		"the mate is just back": {&poll.LineMate{ID: mate, Serving: true, Rejoining: true}, health.WaitingForLine},
		"the mate is silent":    {nil, health.WaitingForLine},
	} {
		t.Run(name, func(t *testing.T) {
			s := serving(t, twoSlots)
			pass := func(d time.Duration) {
				for range d / AskTimeout {
					s.wait(AskTimeout)
					s.confirm()
				}
			}
			s.try("v2")
			s.wait(time.Second)
			s.lineMate = c.said
			s.track().TooSlowForNow(s.now, "v2")
			s.step()
			s.marks("v1", false)
			pass(4 * time.Second)
			s.reports(c.want)
			s.lineMate = &poll.LineMate{ID: mate, Serving: true}
			pass(rejoinsIn + time.Second)
			if tries := s.orders.Load.Version == "v2"; tries != (c.want == health.WaitingForLine) {
				t.Errorf("it tries the candidate again: %t", tries)
			}
		})
	}
}

func TestANodeThatCannotHearItsMateAsksForAPersonAfterAMinute(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	s.wait(time.Second)
	s.lineMate = nil
	s.track().TooSlowForNow(s.now, "v2")
	for _, want := range []health.State{health.Pending, health.Refused} {
		for range 40 {
			s.wait(time.Second)
			s.confirm()
		}
		if r := s.report(); r.State != want || r.Cause != health.WaitingForLine {
			t.Errorf("the node is %s with %q, want %s", r.State, r.Cause, want)
		}
	}
}

func TestAThawedNodeSaysThatItsMatesMayHaveHadItsParts(t *testing.T) {
	s := serving(t, twoSlots)
	s.wait(time.Minute)
	before := s.node.LineMate().Rejoining
	s.node.Thawed(s.now)
	if s.confirm(); before || !s.node.LineMate().Rejoining {
		t.Errorf("it said so before: %t, and now says %+v", before, s.node.LineMate())
	}
}
