package ledger

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// tellHQ plays HQ, which keeps kept, until it has the node's running start and the agent asks for nothing more.
func (p *plant) tellHQ(kept *health.Witnessed, a, n *machine) {
	p.Helper()
	p.await("HQ to note the start", func() bool {
		a.ledger.Witnessed(&health.Witnessed{Latest: maps.Clone(kept.Latest), Missed: kept.Missed}, p.plan.Epoch)
		flushed := a.ledger.flush(p.Context(), part.Flush{}, func(id fleet.NodeID) bool { return id == n.node() })[n.node()]
		p.check(a.ledger.withTurn(p.Context(), func() error {
			a.ledger.learn(p.plan)
			a.ledger.heedWitness(p.plan)
			return nil
		}))
		w := a.ledger.Witness()
		if len(w.Starts) > 0 {
			latest := maps.Collect(maps.All(kept.Latest))
			maps.Copy(latest, w.Starts)
			*kept = health.Witnessed{Latest: latest, Missed: w.Missed}
		}
		return flushed && len(w.Starts) == 0
	})
}

// image copies the machines' disks, and returns a function that stops them and puts those back.
func (p *plant) image(machines ...*machine) (putBack func()) {
	for _, m := range machines {
		p.copyDisk(m, m.dir+".image")
		p.check(os.CopyFS(m.identity()+".image", os.DirFS(m.identity())))
	}
	return func() {
		for _, m := range machines {
			m.mute.Store(true)
			m.serves.Store(nil)
		}
		for _, m := range machines {
			p.wipe(m)
			p.check(os.RemoveAll(m.identity()))
			p.check(os.Rename(m.dir+".image", m.dir))
			p.check(os.Rename(m.identity()+".image", m.identity()))
		}
	}
}

// imagedAtAStop returns a plant of one node that has run on since its images were taken, and what HQ keeps of it.
func imagedAtAStop(t *testing.T, agents int) (p *plant, kept *health.Witnessed, putBack func()) {
	p, kept = newPlant(t, agents, 1), &health.Witnessed{}
	all := slices.Concat(p.nodes, p.agents)
	p.judge(0, 100)
	p.settle(p.agents...)
	for _, m := range all {
		m.stop()
	}
	putBack = p.image(all...)
	p.start(all...)
	p.judge(100, 200)
	p.tellHQ(kept, p.agents[0], p.nodes[0])
	p.expectTrace(p.agents[0], v2, 180)
	return p, kept, putBack
}

func (p *plant) expectGap(a *machine, q part.Query) {
	p.Helper()
	ids, gaps := p.trace(a, q)
	if !slices.ContainsFunc(gaps, func(g part.Gap) bool { return g.Cause == part.Lost && g.Node == "" }) {
		p.Errorf("%s gives %d parts and the gaps %v", a.name, len(ids), gaps)
	}
}

func (p *plant) release(v plan.Version) {
	p.setPlan(func(next *plan.Plan) {
		next.Models, next.First = with(next.Models, v, plan.Model{}), append(slices.Clone(next.First), next.Epoch)
	})
}

func TestAnAgentThatStartsLateNamesTheGapOfAPlantThatWasPutBack(t *testing.T) {
	t.Parallel()
	p, kept, putBack := imagedAtAStop(t, 2)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	putBack()
	p.start(a, n)
	p.tellHQ(kept, a, n)
	p.expectGap(a, v2)
	a.stop()
	p.start(b)
	p.tellHQ(kept, b, n)
	p.expectGap(b, v2)
}

// gapsOfBoth returns the gaps of the trace that the command makes of both agents' answers.
func (p *plant) gapsOfBoth() []part.Gap {
	for _, a := range p.agents {
		p.trace(a, v2) // until it answers
	}
	trace := must(p.openTrace(v2, p.agents...))
	defer trace.Close()
	p.check(trace.Each(func(fleet.NodeID, *part.Record) error { return nil }))
	return trace.Gaps
}

func TestAnAgentThatHasNotHeardHQDoesNotHideThatThePlantWasPutBack(t *testing.T) {
	t.Parallel()
	p, kept, putBack := imagedAtAStop(t, 2)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	putBack()
	a.deaf.Store(true)
	p.start(a, b, n)
	p.tellHQ(kept, a, n)
	p.await("the gap", func() bool { return slices.Contains(p.gapsOfBoth(), part.Gap{Cause: part.Lost}) })
}

func TestAnAgentThatHasFoundHQsStartsAnswersForOneThatLacksThem(t *testing.T) {
	t.Parallel()
	p, kept := newPlant(t, 2, 2), &health.Witnessed{}
	a, b, retired := p.agents[0], p.agents[1], p.nodes[1]
	p.tellHQ(kept, a, retired)
	p.retireInOrder(retired)
	a.deaf.Store(true)
	p.wipe(b)
	p.start(b)
	p.tellHQ(kept, b, p.nodes[0])
	p.expectGap(b, v2)
	p.await("a trace without gaps", func() bool { return len(p.gapsOfBoth()) == 0 })
}

func TestANodeThatWasRetiredAndPutBackLeavesAGap(t *testing.T) {
	t.Parallel()
	p, kept, putBack := imagedAtAStop(t, 1)
	a, n := p.agents[0], p.nodes[0]
	p.retire(n)
	p.release("v3")
	putBack()
	p.start(a, n)
	p.tellHQ(kept, a, n)
	p.expectGap(a, v2)
	p.expectTrace(a, part.Query{Version: "v3"}, 0)
}

func TestTheGapOfARetiredNodesMissedStartEnds(t *testing.T) {
	t.Parallel()
	p, kept := newPlant(t, 1, 2), &health.Witnessed{}
	a, retired := p.agents[0], p.nodes[1]
	p.tellHQ(kept, a, retired)
	p.retireInOrder(retired)
	p.wipe(a)
	p.start(a)
	p.tellHQ(kept, a, p.nodes[0])
	p.expectGap(a, v2)
	p.expectTrace(a, part.Query{Version: "v2", From: time.Now().Add(time.Hour)}, 0)
}

// The node starts with the plan of its image, so its crash seems to have come before the version.
func TestAnImageOfARunningPlantHidesNoLaterVersion(t *testing.T) {
	t.Parallel()
	for name, withAgent := range map[string]bool{"with its agent": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, kept := newPlant(t, 1, 1), &health.Witnessed{}
			a, n, old := p.agents[0], p.nodes[0], p.plan
			p.judge(0, 100)
			p.tellHQ(kept, a, n)
			back := []*machine{n}
			if withAgent {
				back = append(back, a)
			}
			putBack := p.image(back...)
			p.release("v3")
			p.tellHQ(kept, a, n)
			putBack()
			current := p.plan
			p.plan = old
			p.start(back...)
			p.await("the node's new start", func() bool {
				return a.ledger.flush(p.Context(), part.Flush{}, func(fleet.NodeID) bool { return true })[n.node()]
			})
			p.plan = current
			p.setPlan(func(*plan.Plan) {})
			p.tellHQ(kept, a, n)
			if _, gaps := p.trace(a, part.Query{Version: "v3"}); len(gaps) == 0 {
				t.Error("the trace of the later version names no gap")
			}
			p.release("v4")
			p.expectTrace(a, part.Query{Version: "v4"}, 0)
		})
	}
}

func TestAnHQThatWasPutBackLearnsTheRunningStartAgain(t *testing.T) {
	t.Parallel()
	p, kept := newPlant(t, 1, 1), &health.Witnessed{}
	a, n := p.agents[0], p.nodes[0]
	p.tellHQ(kept, a, n)
	image := *kept
	n.stop()
	p.start(n)
	p.tellHQ(kept, a, n)
	p.tellHQ(&image, a, n)
	if !maps.Equal(image.Latest, kept.Latest) {
		t.Errorf("HQ keeps %v, and the node runs %v", image.Latest, kept.Latest)
	}
}

// HQ names an old start after a restore from an old backup.
func TestANewAgentDoesNotMissAStartThatTheOtherHasForgotten(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, node := p.agents[0], p.agents[1], fleet.NodeID("p01/l09/n1")
	p.wipe(b)
	p.inTurn(a, func(l *Ledger) {
		for boot := range uint64(2 * keptBoots) {
			h := part.Header{Node: node, Boot: boot + 1, Previous: boot, Last: true, Sealed: shift}
			p.check(l.addBlock(part.EncodeBlock(h, []part.Record{verdict(int(boot))})))
		}
	})
	p.runFor(a, 8*day)
	p.start(b)
	p.awaitPull(b, a)
	for _, agent := range p.agents {
		p.inTurn(agent, func(l *Ledger) {
			l.noteMissed(health.MissedStart{Start: health.Start{Boot: 1}, Node: node, By: p.plan.Epoch})
			if holes := l.missedHoles(); len(holes) > 0 {
				t.Errorf("%s has the holes %v", agent.name, holes)
			}
		})
	}
}

// Its disks are those of a plant that was switched off meanwhile. Only HQ can tell the two apart.
func TestAPlantThatIsPutBackWhileItIsCutOffVouchesForNoneOfThatTime(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	folders := []string{a.dir, n.dir, n.identity()}
	p.judge(0, 100)
	p.settle(a)
	n.stop()
	a.stop()
	for _, dir := range folders {
		p.check(os.CopyFS(dir+".image", os.DirFS(dir)))
	}
	p.start(a, n)
	p.judge(100, 200)
	p.expectTrace(a, v2, 180)
	n.stop()
	a.stop()
	for _, dir := range folders {
		p.check(os.RemoveAll(dir))
		p.check(os.Rename(dir+".image", dir))
	}
	p.cutOff = true
	p.start(a, n)
	p.expectTrace(a, v2, 90, part.Unconfirmed)
	p.expectTrace(a, part.Query{Version: "v2", From: time.Now().Add(time.Second)}, 0)
	a.stop()
	p.start(a)
	p.expectTrace(a, v2, 90, part.Unconfirmed)
	a.ledger.Witnessed(nil, p.plan.Epoch) // an HQ that knows of no other start
	p.expectTrace(a, v2, 90)
}

func TestACutOffPlantWhoseMachinesRestartInTurnHasAWholeTrace(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.expectTrace(a, v2, 90)
	p.cutOff = true
	for _, m := range []*machine{n, a, n, a} {
		m.stop()
		p.start(m)
		p.expectTrace(a, v2, 90)
	}
}
