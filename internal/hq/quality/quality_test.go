package quality

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// hq is a leader and its log, in virtual time.
type hq struct {
	t *testing.T
	Collector
	log     Log
	counted map[plan.Version][]plan.Epoch
	now     time.Duration
}

func newHQ(t *testing.T) *hq {
	return &hq{t: t, counted: map[plan.Version][]plan.Epoch{"v2": {5}}}
}

// stretch returns a plant's tally of some minutes after the start, with n batches. Each has 1,000 parts with 100 defects,
// of which the new version loses 3 and the old one 1.
func stretch(plant fleet.Scope, v plan.Version, from, minutes, n int64) *health.Tally {
	cell := func(defective, good int64) health.Cell {
		return health.Cell{Judged: defective + good, Labelled: defective + good, Defective: defective}
	}
	batch := health.Tally{Labels: 100, Counts: health.Counts{Both: cell(96, 7), OnlyIncumbent: cell(3, 5), OnlyCandidate: cell(1, 2), Neither: health.Cell{Judged: 886}}}
	batch.Classes = []health.ClassCounts{{Class: "crack", Both: health.Cell{Defective: 8}, OnlyIncumbent: health.Cell{Defective: 2}}}
	span := health.Stretch{From: start.Unix()/60 + from, Minutes: minutes}
	t := &health.Tally{Key: health.Key{Scope: plant, Version: v, Rollout: 5, Stretch: span}, Span: span}
	for range n {
		t.Add(&batch)
	}
	return t
}

func (h *hq) hear(tallies ...*health.Tally) {
	for _, t := range tallies {
		h.Take(h.log, t)
	}
}

// wait passes time, and commits what is due through its encoding.
func (h *hq) wait(d time.Duration) {
	h.now += d
	if u, due := h.Due(h.log, h.counted, time.Minute, h.now); due {
		h.log = h.log.With(reencoded(h.t, u))
		h.Saved(u)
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
	unlabelled := stretch("p03", "v2", 60, 5, 0)
	unlabelled.Counts.Neither.Judged = 500
	h.hear(stretch("p01", "v2", 0, 5, 1), stretch("p02", "v2", 0, 5, 2), unlabelled)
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
	at := func(from, minutes, n int64) *health.Tally { return stretch("p01", "v2", from, minutes, n) }
	h.hear(at(0, 5, 100), at(0, 5, 99), at(0, 5, 98)) // the other agent, and a message that was held up
	h.wantBatches(100)
	h.hear(at(0, 5, 105))
	h.failOver()
	h.hear(at(0, 5, 110))
	h.wantBatches(110)

	t.Log("one agent dies, and the other has lost its disk and is refilled slowly")
	for n := int64(10); n <= 110; n += 10 {
		h.hear(at(0, 5, n), at(5, 5, n/10))
		h.wantBatches(110 + n/10)
	}
	t.Log("a node brings an old backlog while the plant is cut off and makes new parts")
	h.failOver()
	h.hear(at(0, 5, 130), at(5, 5, 11), at(10, 5, 20))
	h.wantBatches(161)

	t.Log("the hour takes the place of its parts, unless it lacks some, and the slower agent still sends those")
	h.hear(at(0, 60, 150))
	h.wantBatches(161)
	h.hear(at(0, 60, 162), at(0, 5, 130), at(10, 5, 21))
	h.wantBatches(162)
}

// 30 rejects are corrected to good an hour after their parts.
func TestACorrectionStaysInThePeriodOfItsPart(t *testing.T) {
	h := newHQ(t)
	first := stretch("p01", "v2", 0, 5, 1)
	h.hear(first, stretch("p01", "v2", 60, 5, 1))
	h.wait(time.Minute)
	before := h.rows(api.QualityQuery{})
	first.Labels, first.Counts.Both.Defective = first.Labels+30, first.Counts.Both.Defective-30
	h.hear(first)
	h.wait(time.Minute)
	if rows := h.rows(api.QualityQuery{}); len(rows) != 2 || rows[0].Defects != 70 || rows[0].FalseRejects.Value != 39.0/930 || !reflect.DeepEqual(rows[1], before[1]) {
		t.Errorf("the rows are %+v", rows)
	}
	if labels := h.rows(api.QualityQuery{})[0].Labels; labels != before[0].Labels {
		t.Errorf("corrections have made %d labelled parts of %d", labels, before[0].Labels)
	}
}

func TestCountsStayWithTheStageOfTheirParts(t *testing.T) {
	h := newHQ(t)
	wave := stretch("p01", "v2", 0, 5, 1)
	wave.Wave, wave.Stretch = 1, health.Stretch{}
	h.hear(stretch("p01", "v2", 5, 5, 2), wave)
	delete(h.counted, "v2")
	h.wait(time.Second)
	if rows := h.rows(api.QualityQuery{}); len(rows) != 2 || rows[0].Stage != api.StageRollout || rows[0].Parts != 1000 || rows[1].Parts != 2000 {
		t.Errorf("the rows are %+v", rows)
	}
	if len(h.log.Tallies)+len(h.versions) > 0 {
		t.Error("the tallies of a withdrawn version are still kept")
	}
}

func TestLogIsBoundedAndKeepsItsSums(t *testing.T) {
	h := newHQ(t)
	const releases, hours = 120, 168
	for release := range int64(releases) {
		v := plan.Version(fmt.Sprint("v", release))
		h.counted[v] = []plan.Epoch{5}
		delete(h.counted, plan.Version(fmt.Sprint("v", release-3)))
		for n := range int64(hours) {
			tally := stretch("p01", v, 60*(hours*release+n), 60, 1)
			if n < 3 {
				tally.Wave, tally.Stretch = int(n)+1, health.Stretch{}
			}
			h.hear(tally)
		}
		h.wait(time.Hour)
	}
	rows := h.rows(api.QualityQuery{})
	if most := mostSeries + endedInFull*(newPeriods+oldPeriods) + 4*hours; len(h.log.Series) != mostSeries || len(rows) > most {
		t.Errorf("%d series have %d periods", len(h.log.Series), len(rows))
	}
	parts := map[plan.Version]int64{}
	for i, r := range rows {
		parts[r.Version] += r.Parts
		if i > 0 && r.Stage == rows[i-1].Stage && r.From.Before(rows[i-1].To) {
			t.Fatalf("%+v overlaps %+v", r, rows[i-1])
		}
	}
	if parts["v30"] != 1000*hours || parts["v119"] != 1000*hours {
		t.Errorf("joining periods changed their sums: %d and %d", parts["v30"], parts["v119"])
	}
}

func TestAWrongClockSpoilsOnlyItsOwnPeriod(t *testing.T) {
	h := newHQ(t)
	const years = 10 * 365 * 24 * 60
	h.hear(stretch("p01", "v2", 0, 5, 1), stretch("p01", "v2", years, 5, 1), stretch("p01", "v2", 5, 5, 2), stretch("p01", "v2", -years, 5, 1))
	h.wait(time.Minute)
	if rows := h.rows(api.QualityQuery{}); len(rows) != 4 || !rows[1].From.Equal(start) || rows[2].Parts != 2000 || rows[2].To.Sub(rows[2].From) != 5*time.Minute {
		t.Errorf("the rows are %+v", rows)
	}
}

// BenchmarkLeader is a minute of 240 plants with a week's tallies: news from each every three seconds, the watch, and one save.
func BenchmarkLeader(b *testing.B) {
	h := &hq{counted: map[plan.Version][]plan.Epoch{"v2": {5}}}
	sound := func(plant int, from, n int64) *health.Tally {
		t := stretch(fleet.Scope(fmt.Sprint("p", plant)), "v2", from, 5, n)
		t.Counts.OnlyCandidate, t.Classes = t.Counts.OnlyIncumbent, nil
		return t
	}
	for i := range 240 * 60 {
		h.hear(sound(i%240, -5*int64(i/240), 1))
	}
	var n int64
	for b.Loop() {
		for second := range 60 {
			n++
			for plant := second % 3; plant < 240; plant += 3 {
				h.hear(sound(plant, 5, n%100), sound(plant, 5, n%100))
			}
			h.now += time.Second
			(&gate.Fleet{Plants: slices.Collect(maps.Values(h.Plants(h.log, "v2")))}).Judge()
		}
		u, _ := h.Due(h.log, h.counted, time.Minute, h.now)
		data, _ := json.Marshal(u)
		h.log = h.log.With(u)
		b.ReportMetric(float64(len(data)), "bytes/save")
	}
}

func TestAnEndedVersionsTalliesAreDueUntilTheyAreSaved(t *testing.T) {
	h := newHQ(t)
	h.hear(stretch("p01", "v2", 0, 5, 1))
	delete(h.counted, "v2")
	for attempt := range 2 {
		if u, due := h.Due(h.log, h.counted, time.Minute, h.now); !due || len(u.Tallies) != 1 {
			t.Errorf("attempt %d saves %+v", attempt, u)
		}
	}
}
