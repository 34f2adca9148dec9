package ledger

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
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

func TestDisagreementAlarmHoldsOnlyAServingCandidate(t *testing.T) {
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
				t.Errorf("a disagreement alarm was raised: %t", raised(a))
			}
			if serving {
				p.await("the disagreement alarm", func() bool { return p.decided(plan.Held) })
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
	if got := a.counts()[0].Counts.OnlyIncumbent; got.DefectRuns < 4*2*got.Defective {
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

// sixRuns returns a plant whose five nodes judge 2,000 parts a second. Each one's clock is so far ahead of the last one's.
// By chance the version loses six runs of 20 defects, and gains none.
func sixRuns(t *testing.T, skew time.Duration) *plant {
	const nodes, rate, seconds = 5, 2000, 6
	p := newPlant(t, 1, nodes)
	a := p.agents[0]
	p.settle(a)
	var labels []part.Label
	p.inTurn(a, func(l *Ledger) {
		now, reading := time.Now(), clock.Now()
		began := now.Add(-seconds * time.Second)
		for block := range 10 * seconds * nodes {
			n, seq := block%nodes, block/nodes
			ahead, id, boot := time.Duration(n)*skew, p.nodes[n].node(), uint64(n+1)
			for _, delay := range []time.Duration{0, time.Duration(block%7) * 150 * time.Millisecond} {
				l.readClock(id, part.Shipment{Boot: boot, Sent: now.Add(ahead - delay), Uptime: seconds*time.Second - delay}, now, reading)
			}
			var records []part.Record
			for i := seq*rate/10 + n; i < (seq+1)*rate/10; i += nodes {
				r := verdict(i)
				r.Time, r.Reject, r.OtherReject = began.Add(ahead+time.Duration(i)*time.Second/rate), false, i%rate < 20
				records = append(records, r)
				if r.OtherReject {
					labels = append(labels, part.Label{Part: r.ID, Line: "l01", Defective: true})
				}
			}
			uptime := time.Duration(seq+1) * time.Second / 10
			h := part.Header{Node: id, Boot: boot, Seq: uint64(seq), Sealed: began.Add(ahead + uptime), Uptime: uptime}
			p.check(l.take(id, part.Shipment{Boot: boot, Blocks: [][]byte{part.EncodeBlock(h, records)}}))
		}
	})
	p.label(a, labels)
	p.expect(rate*seconds, 120, 120, a)
	return p
}

func (p *plant) withdrawals(a *machine) []decision {
	return a.ledger.evidence.withdrawals(a.ledger.memory(p.plan))
}

func TestClocksThatDifferCutNoRunOfAFastLine(t *testing.T) {
	t.Parallel()
	p := sixRuns(t, 200*time.Millisecond)
	if due := p.withdrawals(p.agents[0]); len(due) > 0 {
		t.Errorf("six runs are taken for proof: %+v", due)
	}
}

func TestARebuildCutsNoRunAfterAClockHasDrifted(t *testing.T) {
	t.Parallel()
	p := sixRuns(t, 0)
	a := p.agents[0]
	p.inTurn(a, func(l *Ledger) {
		now, reading := time.Now(), clock.Now()
		for n, node := range p.nodes {
			boot, drift := uint64(n+1), time.Duration(n)*200*time.Millisecond
			l.readClock(node.node(), part.Shipment{Boot: boot, Sent: now.Add(drift), Uptime: now.Sub(l.history.Starts[boot]) + drift}, now, reading)
		}
		p.check(l.save())
	})
	a.stop()
	p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
	p.start(a)
	p.expect(12000, 120, 120, a)
	if len(p.withdrawals(a)) > 0 {
		t.Error("six runs are taken for proof")
	}
}

func TestABootsStartFollowsADriftAndNoDelay(t *testing.T) {
	var r readings
	known := shift
	for second := range 1000 {
		truth, delay := shift.Add(time.Duration(second)*200*time.Microsecond), time.Duration(second%5)*400*time.Millisecond
		if start, moved := r.take(known, truth.Add(delay), time.Duration(second)*time.Second); moved {
			known = start
		}
		if off := known.Sub(truth); off.Abs() > 2*clockGrain {
			t.Fatalf("after %d s the start is off by %s", second, off)
		}
	}
}
