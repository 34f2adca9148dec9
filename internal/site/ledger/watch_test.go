package ledger

import (
	"crypto/sha256"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func passAll(_ int, r *part.Record) { r.Reject = false }

func inShadow(_ int, r *part.Record) {
	r.Version, r.Reject, r.Other, r.OtherReject, r.Candidate = r.Other, r.OtherReject, r.Version, r.Reject, part.OtherSide
}

// raised reports whether an agent has raised an alarm, even one that it has yet to deliver.
func raised(a *machine) bool {
	a.ledger.alarms.mu.Lock()
	defer a.ledger.alarms.mu.Unlock()
	return len(a.ledger.alarms.raised) > 0
}

func TestTripwireHoldsOnlyAServingCandidate(t *testing.T) {
	t.Parallel()
	for name, serving := range map[string]bool{"serving": true, "in shadow": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 2)
			a := p.agents[0]
			if serving {
				p.judge(0, 3000, passAll, at(time.Now()))
			} else {
				p.judge(0, 3000, passAll, inShadow, at(time.Now()))
			}
			p.settle(a)
			if p.look(a); raised(a) != serving {
				t.Errorf("a tripwire was raised: %t", raised(a))
			}
			if serving {
				p.await("the tripwire", func() bool { return p.decided(plan.Held) })
				p.mu.Lock()
				got := p.decisions[0]
				p.mu.Unlock()
				if got.Version != "v2" || got.Rollout != rollout || got.Ground != plan.GroundPassesRejects {
					t.Errorf("got %+v", got)
				}
			}
		})
	}
}

func TestLabelsRollBackALoss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		plan   func(*plan.Plan)
		record func(int, *part.Record)
		want   bool
	}{
		"in shadow":       {func(*plan.Plan) {}, inShadow, true},
		"after promotion": {promote, func(_ int, r *part.Record) { r.Rollout, r.Wave = 0, 0 }, true},
		"cancelled":       {func(next *plan.Plan) { next.Lines[0].Candidate, next.Rollouts = nil, nil }, inShadow, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			p.settle(a)
			p.setPlan(test.plan)
			var labels []part.Label
			p.judge(0, 15_000, func(_ int, r *part.Record) {
				draw := sha256.Sum256([]byte(r.ID))
				r.OtherReject = draw[0] < 8
				if r.Reject = r.OtherReject && draw[1] < 128; r.OtherReject {
					labels = append(labels, part.Label{Part: r.ID, Line: "l01", Defective: true})
				}
			}, test.record)
			p.trace(a, part.Query{Version: "v1"}) // flushes
			p.label(a, labels)
			if test.want {
				p.await("a rollback", func() bool { return p.decided(plan.CountsRollback) })
				return
			}
			if p.look(a); raised(a) {
				t.Error("late labels withdrew a version whose rollout was cancelled")
			}
		})
	}
}

func promote(next *plan.Plan) {
	next.Lines[0].Good = append([]plan.Release{next.Lines[0].Candidate.Release}, next.Lines[0].Good...)
	next.Lines[0].Candidate, next.Rollouts = nil, nil
}

// judgePromoted has v2 judge ten minutes of parts after its promotion, and returns the labels of the defects. It
// misses every other one.
func (p *plant) judgePromoted() (labels []part.Label) {
	p.judge(0, 24_000, func(n int, r *part.Record) {
		r.Rollout, r.Wave, r.Time = 0, 0, shift.Add(time.Duration(n)*25*time.Millisecond)
		r.OtherReject = n%41 == 0
		if r.Reject = r.OtherReject && len(labels)%2 == 0; r.OtherReject {
			labels = append(labels, part.Label{Part: r.ID, Line: "l01", Defective: true})
		}
	})
	return labels
}

// look has the agent look at its watches now.
func (p *plant) look(a *machine) { a.ledger.check() }

// Labels come hours after their parts, and machines restart meanwhile.
func TestWatchOutlivesFaultsBeforeTheLabels(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(p *plant, agent, node *machine){
		"node restarts":  func(p *plant, _, n *machine) { n.journal.Record(promoted(1 << 20)); n.stop(); p.start(n) },
		"agent restarts": func(p *plant, a, _ *machine) { a.stop(); p.start(a) },
		"agent crashes":  func(p *plant, a, _ *machine) { p.crash(a); p.start(a) },
		"agent is wiped": func(p *plant, a, _ *machine) { p.wipe(a); p.start(a) },
		"node has a backlog": func(p *plant, _, n *machine) {
			n.mute.Store(true)
			n.journal.Record(promoted(1 << 20))
			n.stop()
			n.mute.Store(false)
			p.start(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 3)
			a := p.agents[0]
			p.settle(a)
			labels := p.judgePromoted()
			p.settle(a)
			fault(p, a, p.nodes[0])
			p.settle(a)
			p.setPlan(promote)
			p.label(a, labels)
			p.await("a rollback", func() bool { return p.decided(plan.CountsRollback) })
		})
	}
}

func promoted(n int) part.Record {
	r := verdict(n * 10)
	r.Rollout, r.Wave = 0, 0
	return r
}

func TestWipedAgentSparesAVersionAcceptedWithoutComparison(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	labels := p.judgePromoted()
	p.settle(a)
	p.setPlan(func(next *plan.Plan) { promote(next); next.Lines[0].Good[0].Unwatched = true })
	p.wipe(a)
	p.start(a)
	p.trace(a, v2) // flushes
	p.label(a, labels)
	if p.look(a); raised(a) {
		t.Fatal("the watch withdrew a version whose loss was accepted")
	}
	p.setPlan(func(next *plan.Plan) {
		next.Lines[0].Good = []plan.Release{{Version: "v2", Since: rollout}, {Version: "v1", Since: 1}}
	})
	p.await("a rollback of the same parts in a watched release", func() bool { return p.decided(plan.CountsRollback) })
}

// A backlog comes node by node, which tears each run of defects into one piece for each node.
func TestRunsAreSeenInABacklog(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 4)
	a := p.agents[0]
	a.stop()
	var labels []part.Label
	p.judge(0, 8000, func(n int, r *part.Record) {
		r.Time, r.Reject = shift.Add(time.Duration(n)*25*time.Millisecond), false
		if r.OtherReject = n%1600 < 8; r.OtherReject {
			labels = append(labels, part.Label{Part: r.ID, Line: "l01", Defective: true})
		}
	})
	for _, n := range p.nodes {
		n.stop()
		p.start(n)
	}
	p.start(a)
	p.settle(a)
	p.label(a, labels)
	if got := a.ledger.Tallies()[0].Counts.OnlyIncumbent; got.DefectRuns < 4*2*got.Defective {
		t.Errorf("five runs of eight make the counts %+v", got)
	}
}

// HQ takes each stretch from whichever agent has counted more of it. Each part has a view on either node, and their clocks differ too.
func TestAgentsPutEachPartInTheSameStretchWhateverTheirClocks(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 2)
	a, b := p.agents[0], p.agents[1]
	b.ahead.Store(int64(48 * time.Hour))
	judged := time.Now()
	for node, ahead := range []time.Duration{7 * time.Minute, 0} {
		for n := range 20 {
			r := verdict(n)
			r.Time, r.Rollout, r.Wave = judged.Add(ahead), 0, 0
			p.nodes[node].journal.Record(r)
		}
		p.settle(a, b)
	}
	for _, m := range p.agents {
		parts := map[int64]int64{}
		for _, tally := range m.ledger.Tallies() {
			if n := tally.Counts.Parts(); n != 0 {
				parts[tally.Stretch.From] = n
			}
		}
		if len(parts) != 1 || parts[judged.Truncate(5*time.Minute).Unix()/60] != 20 {
			t.Errorf("%s has the parts %v", m.name.ID, parts)
		}
	}
}
