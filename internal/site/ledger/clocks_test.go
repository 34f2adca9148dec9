package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

// The other agent may not have saved the start either, and may get the records from this one.
func TestAStartThatTheOtherAgentHasToldOfIsSavedBeforeItsRecords(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	const boot = 7
	node, other, saved := p.nodes[0].node(), newHistory(), newHistory()
	other.Starts[boot] = shift
	block := part.EncodeBlock(part.Header{Node: node, Boot: boot, Seq: 1, Sealed: shift.Add(time.Second), Uptime: time.Second}, []part.Record{verdict(1)})
	p.inTurn(p.agents[0], func(l *Ledger) {
		l.mergeHistory(other)
		p.check(l.take(node, part.Shipment{Boot: boot, Blocks: [][]byte{block}}))
		p.check(durable.Load(l.historyPath(), historyFormat, saved))
	})
	if !saved.Starts[boot].Equal(shift) {
		t.Errorf("the disk has the starts %v", saved.Starts)
	}
}

// Each part has a view on either node. One of them restarts while the first agent's clock is wrong.
func TestViewsStayOnePartAfterAnAgentsClockIsSetRight(t *testing.T) {
	t.Parallel()
	for name, whileOff := range map[string]bool{"while it runs": false, "while it is off": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 2)
			a, b := p.agents[0], p.agents[1]
			p.exchange()
			a.ahead.Store(int64(3 * time.Hour))
			for n := range 20 {
				r := verdict(n / 2)
				r.Time = time.Now()
				p.nodes[n%2].journal.Record(r)
			}
			p.settle(a, b)
			p.nodes[0].stop()
			p.start(p.nodes[0])
			p.settle(a, b)
			if whileOff {
				a.stop()
				a.ahead.Store(0)
				p.start(a)
			}
			a.ahead.Store(0)
			p.settle(a)
			a.stop()
			p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
			p.start(a)
			p.expect(10, 0, 0, a, b)
			b.ahead.Store(int64(-time.Hour))
			p.wipe(b)
			p.start(b)
			p.exchange()
			p.expect(10, 0, 0, b)
		})
	}
}

// The second node is silent from before the step until long after it.
func TestAViewThatComesLongAfterAStepOfTheAgentsClockJoinsItsPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a := p.agents[0]
	p.settle(a)
	p.nodes[1].mute.Store(true)
	for n := range 20 {
		r := verdict(n / 2)
		r.Time = time.Now()
		p.nodes[n%2].journal.Record(r)
	}
	p.await("the first views", func() bool { return total(a).Judged == 10 })
	a.ahead.Store(int64(3 * time.Hour))
	p.inTurn(a, func(l *Ledger) { l.followClock() })
	p.runFor(a, time.Hour)
	p.nodes[1].mute.Store(false)
	p.expect(10, 0, 0, a)
}

func (p *plant) judgeTenAt(judged time.Time) {
	for n := range 10 {
		r := verdict(n)
		r.Time = judged
		p.nodes[0].journal.Record(r)
	}
}

// restartAround stops the first agent and the first node, sets that agent's clock right, and starts them again.
func (p *plant) restartAround(setWhileOff bool) {
	a, n := p.agents[0], p.nodes[0]
	if !setWhileOff {
		a.ahead.Store(0)
	}
	a.stop()
	n.stop()
	a.ahead.Store(0)
	p.start(n)
	p.settle(p.agents[1:]...)
	p.start(a)
}

// The agent's clock is wrong for the first verdict of each id.
func TestAnIDHasRestedAlthoughAllRestartAndTheAgentsClockIsSet(t *testing.T) {
	t.Parallel()
	const wrong = 11 * time.Minute
	for name, c := range map[string]struct {
		agents, nodes int
		setWhileOff   bool
	}{
		"the agent sees the step": {1, 1, false},
		"another node runs on":    {1, 2, true},
		"the other agent runs on": {2, 1, true},
	} {
		for apart, parts := range map[time.Duration]int64{0: 10, wrong: 20} {
			t.Run(fmt.Sprint(name, ", and the verdicts are apart by ", apart), func(t *testing.T) {
				t.Parallel()
				p := newPlant(t, c.agents, c.nodes)
				a := p.agents[0]
				p.settle(p.agents...)
				a.ahead.Store(int64(wrong))
				p.judgeTenAt(time.Now().Add(-apart))
				p.settle(p.agents...)
				p.restartAround(c.setWhileOff)
				p.settle(a)
				p.judgeTenAt(time.Now())
				p.expect(parts, 0, 0, a)
			})
		}
	}
}

// This is a stated limit. The plant is just like one whose power was off for as long as the step.
func TestAStepWhileTheWholePlantIsOffCountsAsTimeThatHasPassed(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.agents[0].ahead.Store(int64(-11 * time.Minute))
	p.judgeTenAt(time.Now())
	p.settle(p.agents...)
	p.restartAround(true)
	p.judgeTenAt(time.Now())
	p.expect(20, 0, 0, p.agents...)
}

// awaitFirstNode returns once the agents have counted all that it has judged.
func (p *plant) awaitFirstNode(agents ...*machine) {
	p.beacon++
	for i, a := range agents {
		p.nodes[0].journal.SetBeacon(i, p.beacon)
		p.await("the first node's verdicts", func() bool { return a.ledger.Counted(p.nodes[0].node()) == p.beacon })
	}
}

// As above, but a second node has run on. It shows the step only once the first node's verdicts are counted.
func TestANodeThatIsHeardLateJoinsThePartsThatAStepHasSplit(t *testing.T) {
	t.Parallel()
	const step = 11 * time.Minute
	restart := func(p *plant) {
		p.agents[0].stop()
		p.start(p.agents[0])
	}
	for name, c := range map[string]struct {
		agents    int
		meanwhile func(*plant)
		rebuilds  bool
	}{
		"one agent":          {1, func(*plant) {}, false},
		"two agents":         {2, func(p *plant) { p.awaitPull(p.agents[0], p.agents[1]) }, false},
		"the agent restarts": {1, func(p *plant) { restart(p); p.awaitFirstNode(p.agents...) }, false},
		"the agent restarts and hears the late node first": {1, func(p *plant) {
			p.nodes[0].mute.Store(true)
			restart(p)
			p.nodes[1].mute.Store(false)
			p.await("the late node", func() bool { return p.agents[0].ledger.clockChecked.Load() })
			p.nodes[0].mute.Store(false)
		}, false},
		"the snapshot is gone": {1, func(p *plant) { p.inTurn(p.agents[0], (*Ledger).dropSnapshot) }, true},
	} {
		for apart, parts := range map[time.Duration]int64{0: 10, step: 20} {
			t.Run(fmt.Sprint(name, ", and the verdicts are apart by ", apart), func(t *testing.T) {
				t.Parallel()
				p := newPlant(t, c.agents, 2)
				first, late := p.nodes[0], p.nodes[1]
				for _, a := range p.agents {
					a.ahead.Store(int64(2*apart - step))
				}
				p.judgeTenAt(time.Now().Add(-apart))
				p.settle(p.agents...)
				var index uint64
				p.inTurn(p.agents[0], func(l *Ledger) { index = l.state.Name })
				late.mute.Store(true)
				for _, a := range p.agents {
					a.stop()
					a.ahead.Store(0)
				}
				first.stop()
				p.start(first)
				for _, a := range p.agents {
					p.start(a)
				}
				p.judgeTenAt(time.Now())
				p.awaitFirstNode(p.agents...)
				c.meanwhile(p)
				late.mute.Store(false)
				p.expect(parts, 0, 0, p.agents...)
				p.inTurn(p.agents[0], func(l *Ledger) {
					l.expireSnapshot()
					_, err := os.Stat(filepath.Join(l.Dir, snapshotName))
					if rebuilt := l.state.Name != index; rebuilt != c.rebuilds || err == nil {
						t.Errorf("the index was rebuilt: %t, and its snapshot is left: %t", rebuilt, err == nil)
					}
				})
			})
		}
	}
}

// The other agent has run on, and has dated both of the node's boots.
func TestAnAgentThatIsHeardLateJoinsThePartsThatAStepHasSplit(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, other := p.agents[0], newHistory()
	judge := func() {
		p.judgeTenAt(time.Now())
		p.settle(a)
		p.inTurn(a, func(l *Ledger) {
			boot := l.heard[p.nodes[0].node()]
			other.addBoot(boot, l.history.Starts[boot].Add(time.Hour-time.Duration(a.ahead.Load())), 2)
		})
	}
	a.ahead.Store(int64(-11 * time.Minute))
	judge()
	p.restartAround(true)
	judge()
	p.expect(20, 0, 0, a)
	p.inTurn(a, func(l *Ledger) { l.mergeHistory(other) })
	p.expect(10, 0, 0, a)
}

func TestALateShipmentIsNoWrongClock(t *testing.T) {
	t.Parallel()
	const s = time.Second
	p := newPlant(t, 1, 1)
	p.inTurn(p.agents[0], func(l *Ledger) {
		const node = "p01/l01/n9"
		began, reading := time.Now(), clock.Now()
		for _, step := range []struct {
			boot                 uint64
			arrived, delay, slow time.Duration
			reported             int64
		}{
			{1, 0, 0, 0, 0},
			{1, 40 * s, 30 * s, 0, 0}, // a cut has held up two shipments
			{1, 40 * s, 15 * s, 0, 0},
			{1, 43 * s, 0, 0, 0},
			{1, 70 * s, 14 * s, 0, 0}, // another cut
			{1, 73 * s, 0, 0, 0},
			{1, 80 * s, 0, 60 * s, 0}, // the clock is set back
			{1, 85 * s, 0, 60 * s, 0},
			{1, 90 * s, 0, 60 * s, -60},
			{1, 91 * s, 0, 0, 0},
			{1, 92 * s, 0, -60 * s, 60},
			{2, 93 * s, 0, 60 * s, 0}, // the node starts again
			{2, 103 * s, 0, 60 * s, -60},
		} {
			now := began.Add(step.arrived)
			l.readClock(node, part.Shipment{Boot: step.boot, Sent: now.Add(-step.delay - step.slow), Uptime: time.Hour + step.arrived - step.delay}, now, reading+step.arrived)
			var ahead int64
			for _, c := range l.wrongClocks([]fleet.Node{{ID: node}}) {
				ahead = c.Ahead
			}
			if ahead != step.reported {
				t.Errorf("%+v: the clock is said to be %d s ahead", step, ahead)
			}
		}
	})
}

func TestABootsLateFirstShipmentIsNoWrongClock(t *testing.T) {
	t.Parallel()
	const node = "p01/l01/n9"
	p := newPlant(t, 1, 1)
	var warnings int
	p.inTurn(p.agents[0], func(l *Ledger) {
		now := time.Now()
		l.readClock(node, part.Shipment{Boot: 1, Sent: now.Add(-14 * time.Second), Uptime: time.Second}, now, clock.Now())
		warnings = len(l.wrongClocks([]fleet.Node{{ID: node}}))
	})
	if warnings != 0 {
		t.Errorf("a shipment that took 14 s gives %d warnings", warnings)
	}
}

func TestAnIdleNodeIsAskedForASecondReadingOfItsClock(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	n.stop()
	n.ahead.Store(int64(-time.Hour))
	p.start(n)
	p.awaitWarning(a, "the clock of p01/l01/n1 is 1h0m0s behind")
}
