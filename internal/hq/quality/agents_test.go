package quality

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
)

// agent counts a plant's parts by a clock that is so far ahead of its nodes'.
type agent struct {
	gate.Watch
	ahead time.Duration
}

// count takes n batches of 1,000 parts, which the nodes date so long after the start. Each has 100 rejects with that label.
func (a *agent) count(after time.Duration, n int64, label gate.Label) {
	part := gate.Observation{
		Line: "p01/l01", Trial: gate.Trial{New: "v2", Old: "v1"}, Epoch: 5, At: start.Add(after + a.ahead), Behind: a.ahead, Candidate: gate.Pass, Baseline: gate.Pass,
	}
	a.UpdateMany(&gate.Observation{}, &part, 900*n)
	part.Candidate, part.Baseline, part.Label = gate.Reject, gate.Reject, label
	a.UpdateMany(&gate.Observation{}, &part, 100*n)
	a.Age(part.At)
}

func (a *agent) report(h *hq) {
	for _, t := range a.Tallies(&gate.Release{Plant: "p01", Version: "v2", Since: 5, Lines: []gate.LineTerms{{ID: "p01/l01", Baseline: "v1"}}}) {
		h.hear(&t)
	}
}

// The agents take turns at being the first to have a stretch's last batch. Four days join stretches into hours and days.
func TestAgentsWhoseClocksDifferCountNoPartTwice(t *testing.T) {
	for _, ahead := range []time.Duration{7 * time.Minute, 10 * time.Minute, 48 * time.Hour, -400 * 24 * time.Hour} {
		h, agents := newHQ(t), []*agent{{}, {ahead: ahead}}
		for n := range 60 {
			at := time.Duration(n*n) * 100 * time.Second
			first, second := agents[n%2], agents[1-n%2]
			first.count(at, 11, gate.Defective)
			second.count(at, 10, gate.Defective)
			first.report(h)
			second.report(h)
			h.wantBatches(int64(11 * (n + 1)))
			second.count(at, 1, gate.Defective)
			h.failOver()
		}
	}
}

// The nodes send their records again, but the labels are gone.
func TestHQHearsNewLabelsAfterBothAgentsHaveLostTheirDisks(t *testing.T) {
	h := newHQ(t)
	var before, after agent
	before.count(0, 10, gate.Defective)
	before.report(h)
	after.count(0, 10, gate.Unlabelled)
	after.count(5*time.Minute, 5, gate.Defective)
	after.report(h)
	h.wantBatches(15)
}

func TestPeriodsGoByThePlantsClockWhereTheNodesAreWrong(t *testing.T) {
	h, a := newHQ(t), agent{ahead: time.Hour}
	a.count(0, 1, gate.Defective)
	a.report(h)
	h.wait(time.Minute)
	if rows := h.rows(api.QualityQuery{}); len(rows) != 1 || !rows[0].From.Equal(start.Add(time.Hour)) {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestAPeriodWithoutLabelsHasNoRateAlthoughItsPlantSendsThem(t *testing.T) {
	h, a := newHQ(t), agent{}
	a.count(0, 1, gate.Good)
	a.count(5*time.Minute, 1, gate.Unlabelled)
	a.report(h)
	h.wait(time.Minute)
	if rows := h.rows(api.QualityQuery{}); len(rows) != 2 || rows[0].FalseRejects == nil || rows[1].FalseRejects != nil || rows[1].OldFalseRejects != nil {
		t.Errorf("the rows are %+v", rows)
	}
}
