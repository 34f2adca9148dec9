package swap

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestNodesThatWaitForAFirstLoadAskOnlyTheMateThatMakesIt(t *testing.T) {
	const size, load, tick = 8, 2 * time.Second, 10 * time.Millisecond
	hq, addresses := serving(t, twoSlots), map[fleet.NodeID]string{}
	hq.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = nil
		for n := range size {
			id := fleet.NodeID(fmt.Sprintf("p01/l01/n%d", n+1))
			line.Nodes, addresses[id] = append(line.Nodes, fleet.Node{ID: id}), string(id)
		}
	})
	roster, line := hq.plan.Lines[0].Nodes, map[string]*script{}
	for _, listed := range roster {
		s := &script{TB: t, now: time.Hour, plan: hq.plan, node: New(time.Hour, listed.ID, 1, 2, Memory{Addresses: addresses})}
		s.step()
		s.confirm()
		s.loads("v1")
		s.wait(time.Second)
		s.rollOut("v2")
		line[string(listed.ID)] = s
	}
	calls, began := 0, map[*script]time.Duration{}
	for now := tick; now < load+load/4; now += tick {
		for _, listed := range roster {
			s := line[string(listed.ID)]
			s.wait(tick)
			var answers []poll.LineMate
			for _, addr := range s.orders.Ask.Addrs {
				calls, answers = calls+1, append(answers, line[addr].node.Asked(s.now, s.orders.Ask.Self))
			}
			s.node.LineMatesAnswered(s.orders.Ask.Nonce, answers)
			if began[s] == 0 && s.orders.Load.Version == "v2" {
				began[s] = now
			}
			if began[s] != 0 && now == began[s]+load {
				s.loads("v2")
			}
		}
		if now <= load && len(began) > 1 {
			t.Fatalf("%d nodes try the version at once", len(began))
		}
	}
	if most := size * int(load/askAgain); len(began) != size || calls > most {
		t.Errorf("%d nodes have begun to load after %d calls, want all after at most %d", len(began), calls, most)
	}
}

func TestANodeWhoseMatesAreTooSlowToAnswerSeldomAsksForAFirstLoad(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate = nil
	s.rollOut("v2")
	rounds := 0
	for range time.Minute / AskTimeout {
		nonce := s.orders.Ask.Nonce
		s.wait(AskTimeout)
		if nonce != 0 {
			rounds++
			s.node.LineMatesAnswered(nonce, nil)
			s.step()
		}
	}
	if rounds < 2 || rounds > int(time.Minute/poll.Window) {
		t.Errorf("the node has asked %d times in a minute", rounds)
	}
}

// Each of the two needs the other as cover, since the line has lost a node to the version. Neither is while both claim the turn.
func TestOneOfTwoLineMatesThatAlwaysAskAtOnceFollowsALostOne(t *testing.T) {
	const lost, third, tick = self, fleet.NodeID("p01/l01/n3"), 10 * time.Millisecond
	for _, slots := range []bool{oneSlot, twoSlots} {
		hq := serving(t, twoSlots)
		hq.commit(func(_ *plan.Plan, line *plan.Line) {
			line.Nodes = []fleet.Node{{ID: lost, OneSlot: slots}, {ID: mate, OneSlot: slots}, {ID: third, OneSlot: slots}}
		})
		var pair [2]*script
		for i, id := range []fleet.NodeID{mate, third} {
			s := &script{TB: t, now: time.Hour, plan: hq.plan, node: New(time.Hour, id, 1, 2, Memory{})}
			s.step()
			s.confirm()
			s.loads("v1")
			s.wait(time.Second)
			s.node.Asked(s.now, poll.LineMate{ID: lost, Leaving: true, Claims: "v2"})
			s.rollOut("v2")
			pair[i] = s
		}
		loading := 0
		for range (lostAfter + 5*time.Second) / tick {
			for _, s := range pair {
				s.wait(tick)
				s.confirm()
			}
			var answers [2][]poll.LineMate
			for i, s := range pair {
				if s.orders.Ask.Nonce != 0 {
					answers[i] = []poll.LineMate{pair[1-i].node.Asked(s.now, s.orders.Ask.Self)}
				}
			}
			for i, s := range pair {
				s.node.LineMatesAnswered(s.orders.Ask.Nonce, answers[i])
			}
		}
		for _, s := range pair {
			if s.orders.Load.Version == "v2" {
				loading++
			}
		}
		if loading != 1 {
			t.Errorf("with one slot %v, %d nodes load the version, want 1", slots, loading)
		}
	}
}

// Each of the two needs the other to stay, since the third has judged no part with the version. Neither does while both claim the turn.
func TestOneOfTwoLineMatesThatAlwaysAskAtOnceFollowsAnUntriedOne(t *testing.T) {
	const third, tick = fleet.NodeID("p01/l01/n3"), 10 * time.Millisecond
	untried := poll.LineMate{ID: self, Serving: true, Version: "v2", Untried: true, Works: []plan.Version{"v1", "v2"}}
	hq := serving(t, twoSlots)
	hq.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self, OneSlot: true}, {ID: mate, OneSlot: true}, {ID: third, OneSlot: true}}
	})
	var pair [2]*script
	for i, id := range []fleet.NodeID{mate, third} {
		s := &script{TB: t, now: time.Hour, plan: hq.plan, node: New(time.Hour, id, 1, 2, Memory{})}
		s.step()
		s.confirm()
		s.loads("v1")
		s.wait(time.Second)
		s.track().Judged(s.now, "v1", "")
		s.node.Asked(s.now, untried)
		s.rollOut("v2")
		pair[i] = s
	}
	for range 5 * time.Second / tick {
		for _, s := range pair {
			s.wait(tick)
			s.confirm()
		}
		var answers [2][]poll.LineMate
		for i, s := range pair {
			if s.orders.Ask.Nonce != 0 {
				answers[i] = []poll.LineMate{untried, pair[1-i].node.Asked(s.now, s.orders.Ask.Self)}
			}
		}
		for i, s := range pair {
			s.node.LineMatesAnswered(s.orders.Ask.Nonce, answers[i])
		}
	}
	if first, second := pair[0].orders, pair[1].orders; first.Load.Version != "v2" || second.Duties[""].Version != "v1" {
		t.Errorf("the earlier node loads %q, and the later serves %q", first.Load.Version, second.Duties[""].Version)
	}
}
