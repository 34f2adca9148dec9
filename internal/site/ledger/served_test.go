package ledger

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
)

func TestServedCountsWhatATraceWouldListAndNamesOnlyThePlansLines(t *testing.T) {
	var records []part.Record
	add := func(n int, r part.Record) {
		for range n {
			r.Time, r.Epoch = shift.Add(time.Duration(len(records))*time.Second), 7
			records = append(records, r)
		}
	}
	add(100, part.Record{Version: "v2", Other: "v1"})
	add(3, part.Record{})
	add(11, part.Record{Version: "v2", Other: "v1", OtherReject: true})
	add(20, part.Record{Version: "v2", Other: "v1", Skipped: true})
	add(30, part.Record{Version: "v2", Reject: true})
	add(500, part.Record{Version: "v1", Other: "v2"})
	var s state
	s.countVerdicts("p01/l01", records, 0)
	s.countVerdicts("p01/gone", records[:5], 0)
	p := &plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}}}}

	want := []health.Served{{Line: "p01/l01", Epoch: 7, Minutes: 3, Passed: 140, Suspect: 40, Whole: true}, {Epoch: 7, Minutes: 1, Passed: 10, Whole: true}}
	if got := s.Services["v2"].served(p, map[plan.Version]bool{"v2": true}, nil); !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := s.Services["v2"].served(p, map[plan.Version]bool{"v1": true, "v2": true}, nil); got[0].Suspect != 140 {
		t.Errorf("a withdrawn version's second opinion has cleared parts: %+v", got)
	}
}

// awaitServed waits until the agent says so of v2 on its only line.
func (p *plant) awaitServed(a *machine, passed int64, whole bool) {
	p.Helper()
	p.await(fmt.Sprintf("%d passes, whole: %t", passed, whole), func() bool {
		p.runFor(a, 0)
		return slices.ContainsFunc(a.ledger.Tallies(), func(t health.Tally) bool {
			return t.Withdrawn && t.Served[0].Passed == passed && t.Served[0].Whole == whole
		})
	})
}

func TestServedIsWholeOnlyWithEveryRecord(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.settle(a)
	n.mute.Store(true)
	p.judge(100, 200)
	p.setPlan(withdrawV2)
	p.awaitServed(a, 90, false)

	n.mute.Store(false)
	p.judge(200, 210, outsideARollout, func(_ int, r *part.Record) { r.Epoch = p.plan.Epoch })
	p.settle(a)
	p.awaitServed(a, 180, true)
	p.retireInOrder(n)
	p.runFor(a, 8*day)
	p.awaitServed(a, 180, true)

	// A rebuilt index cannot count what has expired.
	a.stop()
	p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
	p.start(a)
	p.awaitServed(a, 0, false)
}

func TestAPlantTellsHQOnWhatItWithdrewAVersion(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	p.setPlan(promote)
	labels := p.judgePromoted()
	p.trace(a, v2) // flushes
	p.label(a, labels)
	p.await("a rollback", func() bool { return p.decided(plan.CountsRollback) })
	p.setPlan(withdrawV2)
	p.runFor(a, 0)
	a.stop()
	p.start(a)
	want := health.Proof{Scope: "p01", Defects: int64(len(labels)), Lost: int64(len(labels) / 2)}
	p.await(fmt.Sprintf("%+v", want), func() bool {
		return slices.ContainsFunc(a.ledger.Tallies(), func(t health.Tally) bool { return t.Withdrawn && t.Proof == want })
	})
}

// As in a plant that was cut off from before a rollout until after its rollback.
func TestAVersionThatCameAlreadyWithdrawnIsReportedToo(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	p.setPlan(func(next *plan.Plan) { next.Withdrawn = []plan.Version{"v9"} })
	p.await("a tally of v9", func() bool {
		return slices.ContainsFunc(a.ledger.Tallies(), func(t health.Tally) bool { return t.Withdrawn && t.Version == "v9" })
	})
}

func TestWhatAVersionServedOutlivesTheRebuildAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.settle(a)
	p.runFor(a, 8*day)
	p.judge(100, 200)
	p.settle(a)
	p.setPlan(withdrawV2)
	p.retireInOrder(p.nodes[0])
	p.awaitServed(a, 180, true)
	a.stop()
	var catalogue map[string]json.RawMessage
	p.check(durable.Load(catalogueOf(a), 6, &catalogue))
	p.check(os.Remove(catalogueOf(a)))
	p.check(durable.Save(filepath.Join(a.dir, indexName, "0000000000.v5"), 5, catalogue))
	p.start(a)
	p.awaitServed(a, 180, true)
}
