package swap

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestANodeStampsAnEpochOnlyOnceAnotherHasSavedIt(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Wave: 1}
	})
	alone := s.confirmation()
	alone.Copied = 1
	s.hear(alone, s.plan)
	s.reports(health.NoCopy)
	s.loading("")
	if stamped := s.orders.Duties[""].Epoch; stamped != 1 {
		t.Fatalf("it stamps epoch %d without a copy", stamped)
	}
	s.confirm()
	s.loading("v2")
	if stamped := s.orders.Duties[""].Epoch; stamped != 2 {
		t.Fatalf("it stamps epoch %d with a copy", stamped)
	}
}

func TestAVersionThatOnlyTheNewPlanNamesWaitsForTheDiskButNotForEver(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: p.Epoch}}
	})
	s.frozen, s.lineMate.Serving = true, false
	s.hear(poll.Answer{Plan: &plan.Signed{}}, s.plan)
	s.wait(strikePatience)
	s.loads("v0")
	if d := s.orders.Duties[""]; d.Version != "v1" || d.Epoch != 1 || !d.Reinspect {
		t.Fatalf("while the plan is being saved: %+v", d)
	}
	s.wait(diskPatience - strikePatience)
	if d := s.orders.Duties[""]; d.Version != "v0" || d.Epoch != 2 {
		t.Fatalf("with a disk that hangs: %+v", d)
	}
}

func TestANodeThatHasGoneBackSaysSoOnce(t *testing.T) {
	s := serving(t, twoSlots)
	for _, c := range []struct {
		before plan.Epoch
		alarm  bool
	}{{1, false}, {2, true}, {3, false}} {
		s.hear(poll.Answer{StampedBefore: c.before}, nil)
		if _, alarm := s.node.WentBack(time.Time{}); alarm != c.alarm {
			t.Fatalf("having stamped epoch %d before: alarm %v", c.before, alarm)
		}
	}
	s.step()
	if notes := s.node.Poll(s.now, 0).Poll.Notes; len(notes) != 1 || notes[0].Kind != plan.WentBack {
		t.Errorf("it tells its agents %+v", notes)
	}
}

func TestANodeProvesAWithdrawalThatLaterPlansOmit(t *testing.T) {
	s := serving(t, twoSlots)
	withdrawing := &plan.Signed{Body: []byte("withdraws v2")}
	s.commit(func(p *plan.Plan, _ *plan.Line) { p.Withdrawn = []plan.Version{"v2"} })
	s.hear(poll.Answer{Plan: withdrawing}, s.plan)
	for range 2 {
		s.commit(func(p *plan.Plan, _ *plan.Line) { p.Withdrawn = nil })
		s.confirm()
	}
	s.boot()
	s.hear(poll.Answer{WantProof: true}, nil)
	if proof := s.node.Poll(s.now, 0).Poll.Proof; proof == nil || proof.Plan != withdrawing {
		t.Errorf("it shows %+v", proof)
	}
}

func TestANodeThatStartsOnOneAnswerMarksItsVerdictsUntilItHasCaughtUp(t *testing.T) {
	settled := poll.Answer{View: poll.View{Boot: 1, Epoch: 1, Settled: true}, Addresses: map[fleet.NodeID]string{mate: "mate"}}
	for name, catchUp := range map[string]func(*script){
		"HQ answers":              (*script).confirm,
		"the other agent answers": func(s *script) { s.hearAt(1, 2, settled, nil) },
		"the other node answers": func(s *script) {
			if slices.Contains(s.orders.Hail.Addrs, "mate") {
				s.node.HailAnswered(s.now, poll.PlantNode{ID: mate, Nonce: 1, Epoch: 1, Saved: 1}, nil)
			}
		},
		"an operator tells the agent": func(s *script) { s.hear(poll.Answer{Permit: 1}, nil) },
		"an operator tells the node": func(s *script) {
			if _, err := s.node.Start(poll.Start{}, time.Time{}); err != nil {
				s.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serving(t, twoSlots)
			s.node = New(s.now, self, 1, 2, s.disk)
			s.step()
			for range time.Minute / HailPace {
				s.hear(settled, nil)
				s.wait(HailPace)
			}
			s.loads("v1")
			s.marks("v1", true)
			catchUp(s)
			s.step()
			s.marks("v1", false)
		})
	}
}

func TestOnlyTheCertificatesOfAllAgentsEndANodesMarks(t *testing.T) {
	settled := poll.Answer{View: poll.View{Boot: 1, Epoch: 2, Settled: true}, Copied: 2}
	for name, c := range map[string]struct {
		enrolled, answering []int
		marks               bool
	}{
		"both":                     {[]int{1, 2}, []int{1, 2}, false},
		"both, in the other order": {[]int{1, 2}, []int{2, 1}, false},
		"one at both addresses":    {[]int{1, 2}, []int{1, 1}, true},
		"the same, by an old plan": {[]int{1}, []int{1, 1}, true},
		"a file with one of two":   {[]int{1, 2}, []int{1}, true},
		"the one that is left":     {[]int{2}, []int{2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := serving(t, twoSlots)
			s.commit(func(p *plan.Plan, _ *plan.Line) {
				for _, number := range c.enrolled {
					p.Agents = append(p.Agents, fmt.Sprintf("%s/site/%d", self.Plant(), number))
				}
			})
			s.confirm()
			s.node = New(s.now, self, 1, len(c.answering), s.disk)
			s.step()
			for range time.Minute / HailPace {
				for index, number := range c.answering {
					s.hearAt(index, number, settled, nil)
				}
				s.wait(HailPace)
			}
			s.loads("v1")
			s.marks("v1", c.marks)
		})
	}
}
