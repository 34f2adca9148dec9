package swap

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

const third fleet.NodeID = "p01/l01/n3"

// quitsAfter tells the node to stop, and returns how long it goes on serving while its line mates give these answers.
func (s *script) quitsAfter(answers ...poll.LineMate) time.Duration {
	s.Helper()
	s.lineMate = nil
	told := s.now
	s.node.Quit(told)
	for s.step(); !s.orders.Quit; s.wait(askAgain) {
		s.serves("v1")
		if s.now-told > longestQuit {
			s.Fatal("the node never stops")
		}
		s.node.LineMatesAnswered(s.orders.Ask.Nonce, answers)
	}
	if !s.node.LineMate().Leaving {
		s.Error("mates may still rely on a node that is stopping")
	}
	return (s.now - told).Truncate(time.Second)
}

func TestANodeThatIsToldToStopTakesItsTurn(t *testing.T) {
	up := func(id fleet.NodeID) poll.LineMate { return poll.LineMate{ID: id, Serving: true} }
	for name, c := range map[string]struct {
		lineMates  []fleet.Node
		minServing int
		answers    []poll.LineMate
		want       time.Duration
	}{
		"alone":                         {nil, 1, nil, 0},
		"its mate is in maintenance":    {[]fleet.Node{{ID: mate, Maintenance: true}}, 1, nil, 0},
		"its mate serves":               {[]fleet.Node{{ID: mate}}, 1, []poll.LineMate{up(mate)}, 0},
		"the minimum is the whole line": {[]fleet.Node{{ID: mate}}, 2, []poll.LineMate{up(mate)}, 0},
		"its mate is silent":            {[]fleet.Node{{ID: mate}}, 1, nil, quitPatience},
		"the same, with no minimum":     {[]fleet.Node{{ID: mate}}, 0, nil, quitPatience},
		"its mate is loading":           {[]fleet.Node{{ID: mate}}, 1, []poll.LineMate{{ID: mate}}, quitPatience},
		"its mate is stopping":          {[]fleet.Node{{ID: mate}}, 1, []poll.LineMate{{ID: mate, Serving: true, Leaving: true}}, quitPatience},
		"one of two mates is away":      {[]fleet.Node{{ID: mate}, {ID: third}}, 1, []poll.LineMate{up(mate)}, quitPatience / 2},
		"the same, and both are needed": {[]fleet.Node{{ID: mate}, {ID: third}}, 2, []poll.LineMate{up(mate)}, quitPatience * 3 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			s := serving(t, false)
			s.commit(func(p *plan.Plan, line *plan.Line) {
				line.Nodes, p.Settings.MinServing = append([]fleet.Node{{ID: self}}, c.lineMates...), c.minServing
			})
			s.confirm()
			if got := s.quitsAfter(c.answers...); got != c.want {
				t.Errorf("it stops after %v, want %v", got, c.want)
			}
		})
	}
}

func TestANodeThatWaitsToStopStillRollsBack(t *testing.T) {
	s := serving(t, false)
	s.try("v2")
	s.lineMate = &poll.LineMate{ID: mate}
	s.node.Quit(s.now)
	s.step()
	s.commit(func(p *plan.Plan, line *plan.Line) { line.Candidate, p.Withdrawn = nil, []plan.Version{"v2"} })
	s.confirm()
	s.serves("v1")
	if s.orders.Quit {
		t.Error("it stops while its mate does not serve")
	}
}

// retire takes the node out of its line, which keeps a line mate that serves and gets one that is not built yet.
func (s *script) retire() {
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{{ID: mate}, {ID: third}} })
	s.confirm()
}

func TestARetiredNodeJudgesUntilItsMateIsBack(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate = &poll.LineMate{ID: mate, Leaving: true}
	s.retire()
	s.wait(10 * time.Second)
	s.serves("v1")
	if s.disk.Epoch() != s.plan.Epoch || s.track().Stays(s.now) {
		t.Errorf("its disk has epoch %d, and its mates may rely on it: %v", s.disk.Epoch(), s.track().Stays(s.now))
	}
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.wait(askLater)
	s.serves("")
	s.reports(health.NotInRoster)
}

func TestARetiredNodeKeepsItsDeadline(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate = &poll.LineMate{}
	s.retire()
	s.wait(quitPatience - 1)
	s.judged(1, "v1", "")
	s.serves("v1")
	s.wait(1)
	s.serves("")
}

func TestARetiredNodeThatIsListedAgainStays(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate = &poll.LineMate{}
	s.retire()
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{{ID: self}, {ID: mate}} })
	s.confirm()
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.wait(longestQuit)
	s.serves("v1")
}

func TestARetiredNodeThatWaitsStillRollsBack(t *testing.T) {
	s := onV2(t)
	s.lineMate = &poll.LineMate{}
	s.retire()
	s.hearOrder(plan.OperatorRollback)
	s.serves("v1")
}

func TestANodeThatIsStoppedInALoadIsNotTakenForKilled(t *testing.T) {
	s := serving(t, oneSlot)
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.rollOut("v2")
	s.loading("v2")
	s.frozen = true
	s.node.Quit(s.now)
	if s.step(); s.orders.Quit {
		t.Fatalf("it ends with the strikes %v on its disk", s.disk.Strikes)
	}
	if s.wait(diskPatience); !s.orders.Quit {
		t.Error("a disk that hangs keeps it from ending")
	}
	s.frozen = false
	if s.step(); len(s.disk.Strikes) > 0 {
		t.Errorf("its disk has the strikes %v", s.disk.Strikes)
	}
}

func TestANodeThatWaitsForADeadMateStillObeysARollback(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := serving(t, slots)
		s.lineMate = &poll.LineMate{}
		s.node.Quit(s.now)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: 1}}
		})
		s.confirm()
		s.wait(refuseAfter)
		if slots == twoSlots {
			s.reports(health.Loading)
			s.loads("v0")
			s.serves("v0")
			continue
		}
		s.reports(health.LineMinimum)
		s.hear(poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, Permit: s.node.awaits()}, nil)
		if s.wait(askLater); !s.orders.Quit {
			t.Error("it does not end once the line may stop")
		}
	}
}

func TestARevokedNodeKeepsItsDeadline(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate = &poll.LineMate{}
	s.node.SetRevoked(true)
	s.node.Quit(s.now)
	s.wait(quitPatience - 1)
	s.judged(1, "v1", "")
	if s.wait(1); !s.orders.Quit {
		t.Error("it waits for mates that cannot answer it")
	}
}

func TestARetiredNodeStopsInTheStepThatGivesItItsTurn(t *testing.T) {
	s := serving(t, oneSlot)
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = line.Nodes[1:] })
	s.confirm()
	s.serves("v1")
	s.lineMateAnswers()
	s.serves("")
}

func TestALateWordDoesNotHideThatAMateHasStoppedInOrder(t *testing.T) {
	trying := poll.LineMate{ID: mate, Boot: 7, Said: time.Hour, Serving: true, Leaving: true, Trying: []plan.Version{"v0"}}
	stopping, rebooted := trying, trying
	stopping.Said, stopping.Quitting = trying.Said+time.Millisecond, true
	rebooted.Boot, rebooted.Said = 8, time.Second
	for last, loads := range map[*poll.LineMate]plan.Version{&trying: "v0", &rebooted: ""} {
		s := serving(t, twoSlots)
		s.lineMate = &trying
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: 1}}
		})
		s.confirm()
		s.loading("")
		s.node.Asked(s.now, stopping)
		s.node.Asked(s.now, *last)
		s.lineMate = &poll.LineMate{}
		s.wait(askLater)
		s.wait(askLater)
		s.loading(loads)
	}
}

func TestAVersionThatANodeMayNotStartDoesNotKeepItFromStopping(t *testing.T) {
	for name, offer := range map[string]func(*script){
		"the references hold it": func(s *script) { s.offerBlocked("v1", "v2") },
		"the references prove it worse": func(s *script) {
			s.pass("v2")
			s.confirmWith(fellShort("v2"))
		},
		"HQ is not heard": func(s *script) {
			s.lacks = []plan.Version{"v2"}
			s.rollOut("v2")
			s.wait(time.Hour)
		},
	} {
		for _, slots := range []bool{twoSlots, oneSlot} {
			t.Run(fmt.Sprint(name, ", one slot: ", slots), func(t *testing.T) {
				s := serving(t, slots)
				s.lineMate = nil
				offer(s)
				if got := s.quitsAfter(poll.LineMate{ID: mate, Serving: true}); got != 0 {
					t.Errorf("it stops after %v, although its mate serves", got)
				}
			})
		}
	}
}
