package quality

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// hq is a leader and its log, in virtual time.
type hq struct {
	t *testing.T
	Collector
	log    Log
	stages map[plan.Version]api.Stage
	now    time.Duration
}

func newHQ(t *testing.T) *hq {
	return &hq{t: t, stages: map[plan.Version]api.Stage{"v2": api.StagePromoted}}
}

// totals returns a plant's tally after n batches, each of 1,000 parts with 100 defects. The new version loses 3, the old one 1.
func totals(plant fleet.Scope, v plan.Version, n int64) *health.Tally {
	batch := health.Tally{Labels: 100, Counts: health.Counts{Neither: health.Cell{Judged: 1000}}}
	batch.Sums = health.Sums{Recall: health.Balance{Against: 3, For: 1, Base: 100}, Rise: health.Balance{Against: 2, For: 5, Base: 900}, GoodRejects: 14}
	batch.Classes = []health.ClassSums{{Class: "crack", Recall: health.Balance{Against: 2, Base: 10}}}
	t := &health.Tally{Key: health.Key{Scope: plant, Version: v}}
	t.Add(&batch, n)
	return t
}

func (h *hq) hear(agent int, t *health.Tally) { h.Take(h.log, h.stages[t.Version], agent, t, h.now) }

// wait passes time, and commits what is due through its encoding.
func (h *hq) wait(d time.Duration) {
	h.now += d
	if u, due := h.Due(h.log, h.stages, time.Minute, h.now); due {
		u.Time = start.Add(h.now)
		h.log = h.log.With(reencoded(h.t, u))
	}
}

func reencoded[T any](t *testing.T, v T) (out T) {
	t.Helper()
	data, err := json.Marshal(v)
	if err != nil || json.Unmarshal(data, &out) != nil {
		t.Fatalf("%.200s: %v", data, err)
	}
	return out
}

func (h *hq) failOver() { h.Collector, h.log = Collector{}, reencoded(h.t, h.log) }

func (h *hq) rows(q api.QualityQuery) []api.Quality {
	h.t.Helper()
	rows, err := h.log.Rows(q)
	if err != nil {
		h.t.Fatal(err)
	}
	return rows
}

func (h *hq) wantBatches(n int64) {
	h.t.Helper()
	h.wait(time.Minute)
	if rows := h.rows(api.QualityQuery{Every: api.EveryAll}); len(rows) != 1 || rows[0].Parts != 1000*n || rows[0].Defects != 100*float64(n) {
		h.t.Fatalf("want %d batches, got %+v", n, rows)
	}
}

func TestRatesAreThoseOfEachPeriod(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 1))
	h.hear(1, totals("p02", "v2", 2))
	h.wait(time.Minute)
	unlabelled := totals("p01", "v2", 1)
	unlabelled.Counts.Neither.Judged += 500
	h.hear(1, unlabelled)
	h.wait(time.Hour)

	rows := h.rows(api.QualityQuery{})
	if r := rows[0]; len(rows) != 2 || r.Defects != 300 || r.Recall.Value != 0.97 || r.OldRecall.Value != 0.99 ||
		r.FalseRejects.Value != 0.01 || r.OldFalseRejects.Value != 12.0/900 || r.AuditedRecall != nil {
		t.Errorf("the fleet's rows are %+v", rows)
	}
	if r := rows[1]; r.Parts != 500 || r.Recall != nil || r.FalseRejects != nil {
		t.Errorf("a period without labels must have no rates: %+v", r)
	}
	if rows := h.rows(api.QualityQuery{Plant: "p02", ByClass: true}); len(rows) != 1 || rows[0].Class != "crack" || rows[0].Recall.Value != 0.8 {
		t.Errorf("the classes of p02 are %+v", rows)
	}
	var csv strings.Builder
	if err := api.WriteQualityCSV(&csv, rows[1:]); err != nil || !strings.HasSuffix(csv.String(), ",*,,500,0,0,0,0"+strings.Repeat(",", 15)+"\n") {
		t.Errorf("unknown rates must be empty cells:\n%s%v", csv.String(), err)
	}
}

func TestNothingIsCountedTwiceOrLost(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 100))
	h.hear(2, totals("p01", "v2", 99))
	h.hear(1, totals("p01", "v2", 98)) // a message that was held up
	h.wantBatches(100)

	h.hear(2, totals("p01", "v2", 105))
	h.failOver()
	h.hear(1, totals("p01", "v2", 110))
	h.wantBatches(110)

	t.Log("one agent dies, and the other counts again from the last few records")
	recounted := func(n int64) *health.Tally {
		tally := totals("p01", "v2", n)
		tally.Recounted = true
		return tally
	}
	h.hear(2, recounted(10))
	h.wait(time.Minute)
	h.hear(2, recounted(12))
	h.wantBatches(112)
	h.failOver()
	h.hear(2, recounted(13))
	h.wantBatches(113)

	t.Log("the first returns, and then the second gets all records back from it")
	h.hear(1, totals("p01", "v2", 114))
	h.wantBatches(114)
	h.hear(2, totals("p01", "v2", 115))
	h.wantBatches(115)
}

func TestAnAgentThatIsSlowlyRefilledCountsNothingTwice(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 100))
	for n := int64(10); n <= 100; n += 10 {
		h.hear(2, totals("p01", "v2", n))
		h.wait(time.Minute)
	}
	h.wantBatches(100)
}

// The agent says that it has counted again before its nodes have found it, and once they have sent all.
func TestAnAgentThatIsSlowlyRefilledAfterRecordsHaveExpiredCountsNothingTwice(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 100))
	hear := func(n int64, recounted bool) {
		tally := totals("p01", "v2", n)
		tally.Recounted = recounted
		h.hear(2, tally)
		h.wait(time.Minute)
	}
	for n := int64(10); n <= 40; n += 10 {
		hear(n, n == 10 || n == 40)
	}
	hear(40, true)
	h.wantBatches(100)
	hear(43, true)
	h.wantBatches(103)
}

// HQ has made up for all that the agent lacked, and then a node returns with 20 batches of that.
func TestTheBacklogOfANodeThatReturnsLateCountsOnce(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 100))
	hear := func(n int64, recounted bool) {
		tally := totals("p01", "v2", n)
		tally.Recounted = recounted
		h.hear(2, tally)
		h.wait(time.Minute)
	}
	hear(40, true)
	hear(41, true)
	h.wantBatches(101)
	h.failOver()
	hear(61, false)
	hear(61, true)
	h.wantBatches(101)
	hear(63, true)
	h.wantBatches(103)
}

// HQ hears nothing while a node brings back 20 batches, before or after it has made up for what the agent lacked.
func TestABacklogThatCameWhileThePlantWasCutOffCountsOnce(t *testing.T) {
	for _, reportsBefore := range []int{1, 2} {
		for _, newLeader := range []bool{false, true} {
			h := newHQ(t)
			h.hear(1, totals("p01", "v2", 100))
			hear := func(n, refillMark int64) {
				tally := totals("p01", "v2", n)
				tally.Recounted, tally.RefillMark = true, refillMark
				h.hear(2, tally)
				h.wait(time.Minute)
			}
			for range reportsBefore {
				hear(40, 3)
			}
			if newLeader {
				h.failOver()
			}
			hear(60, 9)
			hear(60, 9)
			h.wantBatches(100)
			hear(62, 9)
			h.wantBatches(102)
		}
	}
}

// An old record that moves no total reaches the agent of an idle line. An hour later 20 new batches come at once.
func TestNewsAfterABacklogThatMovedNoTotalAreNotTakenForIt(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 100))
	var sent health.Tally
	report := func(n, refillMark int64) {
		tally := totals("p01", "v2", n)
		if tally.Recounted, tally.RefillMark = true, refillMark; !sent.Equal(tally) {
			h.hear(2, tally)
		}
		sent = *tally
		h.wait(time.Hour)
	}
	report(40, 3)
	report(41, 3)
	h.wantBatches(101)
	report(41, 9)
	report(61, 9)
	report(62, 9)
	h.wantBatches(122)
}

// The same, but the plant is cut off from the old record until the new batches have come.
func TestNewsDuringACutAreNotTakenForABacklogThatMovedNoTotal(t *testing.T) {
	h := newHQ(t)
	h.hear(1, totals("p01", "v2", 100))
	for _, heard := range [][2]int64{{40, 3}, {41, 3}, {61, 9}, {62, 9}} {
		tally := totals("p01", "v2", heard[0])
		tally.Recounted, tally.RefillMark = true, heard[1]
		h.hear(2, tally)
		h.wait(time.Hour)
	}
	rows := h.rows(api.QualityQuery{Every: api.EveryAll})
	if len(rows) != 1 {
		t.Fatalf("got %+v", rows)
	}
	knownissue.Expect(t, rows[0].Parts == 122_000, "HQ has %d parts", rows[0].Parts)
}

func TestCountsStayWithTheStageInWhichTheyCame(t *testing.T) {
	h := newHQ(t)
	h.stages["v2"] = api.StageRollout
	h.hear(1, totals("p01", "v2", 1))
	h.stages["v2"] = api.StagePromoted
	h.wait(time.Second)
	h.hear(1, totals("p01", "v2", 3))
	delete(h.stages, "v2")
	h.wait(time.Second)
	if rows := h.rows(api.QualityQuery{}); len(rows) != 2 || rows[0].Stage != api.StageRollout || rows[0].Parts != 1000 || rows[1].Parts != 2000 {
		t.Errorf("the rows are %+v", rows)
	}
	if len(h.log.Versions)+len(h.versions) > 0 {
		t.Error("the totals of a withdrawn version are still kept")
	}
}

// No leader lasts long enough to prove this loss from what it hears by itself, and a good week lies before it.
func TestWatchOutlivesItsLeaders(t *testing.T) {
	h := newHQ(t)
	total := totals("p01", "v2", 0)
	minute := func(b health.Balance) gate.Outcome {
		total.Add(&health.Tally{Labels: 10, Sums: health.Sums{Recall: b}}, 1)
		h.hear(1, total)
		outcome := h.Watch(h.log, "v2", nil, h.now).Outcome
		h.wait(time.Minute)
		return outcome
	}
	minute(health.Balance{})
	for range 100 {
		minute(health.Balance{Against: 100, For: 100, Base: 10_000})
	}
	for minutes := range 120 {
		if minutes%3 == 0 {
			h.failOver()
		}
		if minute(health.Balance{Against: 1, Base: 10}) == gate.RollBack {
			if minutes < 10 {
				t.Errorf("%d lost defects were taken for proof", minutes)
			}
			return
		}
	}
	t.Error("two hours at a recall of 0.90 went unnoticed")
}

func TestLogIsBoundedAndKeepsItsSums(t *testing.T) {
	h := newHQ(t)
	const releases, updates = 120, 168
	for release := range releases {
		v := plan.Version(fmt.Sprint("v", release))
		delete(h.stages, "v2")
		delete(h.stages, plan.Version(fmt.Sprint("v", release-3)))
		for n := range int64(updates) {
			h.stages[v] = api.StagePromoted
			if n < 60 {
				h.stages[v] = api.StageRollout
			}
			h.hear(1, totals("p01", v, n+1))
			h.wait(time.Hour)
		}
	}
	rows := h.rows(api.QualityQuery{})
	if most := mostSeries + (6+endedInFull)*(newPeriods+oldPeriods); len(h.log.Series) != mostSeries || len(rows) > most {
		t.Errorf("%d series have %d periods", len(h.log.Series), len(rows))
	}
	parts := map[plan.Version]int64{}
	for i, r := range rows {
		parts[r.Version] += r.Parts
		if i > 0 && r.Stage == rows[i-1].Stage && r.From.Before(rows[i-1].To) {
			t.Fatalf("%+v overlaps %+v", r, rows[i-1])
		}
	}
	if parts["v30"] != 1000*updates || parts["v119"] != 1000*updates {
		t.Errorf("joining periods changed their sums: %d and %d", parts["v30"], parts["v119"])
	}
}

func TestAWrongClockSpoilsOnlyItsOwnPeriod(t *testing.T) {
	var log Log
	for n, at := range []time.Time{start, start.AddDate(10, 0, 0), start.Add(time.Minute), start.AddDate(-10, 0, 0), start.Add(time.Minute)} {
		plants := map[fleet.PlantID]Plant{"p01": {Total: *totals("p01", "v2", int64(n+1))}}
		log = log.With(Update{Time: at, Versions: map[plan.Version]Totals{"v2": {Stage: api.StagePromoted, Plants: plants}}})
	}
	rows, _ := log.Rows(api.QualityQuery{})
	if len(rows) != 4 || !rows[1].From.Equal(start) || rows[2].Parts != 2000 || rows[2].To.Sub(rows[2].From) != time.Minute {
		t.Errorf("the rows are %+v", rows)
	}
}

// BenchmarkLeader is a minute of 240 plants: an exchange from each agent every three seconds, the watch, and one save.
func BenchmarkLeader(b *testing.B) {
	h := &hq{stages: map[plan.Version]api.Stage{"v2": api.StagePromoted}}
	var n int64
	for b.Loop() {
		for second := range 60 {
			n++
			for plant := second % 3; plant < 240; plant += 3 {
				t := totals(fleet.Scope(fmt.Sprint("p", plant)), "v2", n)
				t.Sums.Recall.For, t.Classes = t.Sums.Recall.Against, nil
				h.hear(1, t)
				h.hear(2, t)
			}
			h.now += time.Second
			h.Watch(h.log, "v2", nil, h.now)
		}
		u, _ := h.Due(h.log, h.stages, time.Minute, h.now)
		u.Time = start.Add(h.now)
		data, _ := json.Marshal(u)
		h.log = h.log.With(u)
		b.ReportMetric(float64(len(data)), "bytes/save")
	}
}
