package ledger

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"kestrel/internal/part"
	"kestrel/internal/plan"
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

func TestTripwireNeedsVerdictsGivenLive(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a := p.agents[0]
	a.stop()
	p.judge(0, 3000, passAll)
	for _, n := range p.nodes {
		n.stop()
		p.start(n)
	}
	p.start(a)
	p.settle(a)
	p.judge(3000, 6000, passAll, inShadow)
	p.judge(6000, 6010)
	if p.settle(a); raised(a) {
		t.Fatal("a backlog or a shadow wave tripped the wire")
	}
	p.judge(6010, 9000, passAll)
	p.await("the tripwire", func() bool { return p.decided(plan.Tripwire) })
	if want := (plan.Local{Kind: plan.Tripwire, Version: "v2", Rollout: rollout, Wave: 1}); p.decisions[0] != want {
		t.Errorf("got %+v", p.decisions)
	}
}

func TestLabelsRollBackALoss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		plan   func(*plan.Plan)
		record func(int, *part.Record)
		want   bool
	}{
		"in shadow": {func(*plan.Plan) {}, inShadow, true},
		"after promotion": {func(next *plan.Plan) {
			next.Lines[0].Good = append([]plan.Release{next.Lines[0].Candidate.Release}, next.Lines[0].Good...)
			next.Lines[0].Candidate, next.Rollouts = nil, nil
		}, func(_ int, r *part.Record) { r.Rollout, r.Wave = 0, 0 }, true},
		"cancelled": {func(next *plan.Plan) { next.Lines[0].Candidate, next.Rollouts = nil, nil }, inShadow, false},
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
			} else if a.ledger.check(); raised(a) {
				t.Error("late labels withdrew a version whose rollout was cancelled")
			}
		})
	}
}

// BenchmarkCount times an agent's work on the parts of a rollout, from the block to the saved index.
func BenchmarkCount(b *testing.B) {
	const parts = 1_000_000
	for name, id := range map[string]func(int) string{
		"serial": id,
		"random": func(n int) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(id(n)))) },
	} {
		b.Run(name, func(b *testing.B) {
			p := newPlant(b, 1, 1)
			l := p.agents[0].ledger
			p.settle(p.agents...)
			records, n := make([]part.Record, 10), 0
			for b.Loop() {
				for range parts / len(records) {
					for i := range records {
						records[i] = verdict(n)
						records[i].ID = id(n)
						n++
					}
					block := part.EncodeBlock(part.Header{Node: "p01/l01/n2", Boot: 1, Seq: uint64(n/len(records) - 1), Sealed: time.Now()}, records)
					p.check(l.withTurn(b.Context(), func() error {
						return l.take("p01/l01/n2", l.chain("p01/l01/n2"), part.Shipment{Blocks: [][]byte{block}, Complete: true})
					}))
				}
			}
			b.ReportMetric(float64(n)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
