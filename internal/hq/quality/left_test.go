package quality

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestALineThatLeavesOrReturnsMovesNoPeriodsFigures(t *testing.T) {
	var log Log
	// One line has left before the first update. Another leaves with 650 defects, and returns.
	for _, step := range []struct {
		defects, want float64
		left          int64
	}{{800, 800, 1}, {150, 800, 2}, {180, 830, 2}, {830, 830, 1}} {
		total := health.Tally{Left: step.left}
		total.Sums.Recall.Base = step.defects
		total.Classes = []health.ClassSums{{Class: "crack", Recall: total.Sums.Recall}}
		log = log.With(Update{Versions: map[plan.Version]Totals{"v2": {Plants: map[fleet.PlantID]Plant{"p01": {Total: total}}}}})
		got := join(log.Series[0].Periods, whole)[0].Plants["p01"]
		if got.All[defects] != step.want || got.Classes["crack"][defects] != step.want {
			t.Errorf("after %+v the figures are %v", step, got)
		}
	}
}

// v2 is good on one line since epoch 5, and equals the old version there. The rollout of epoch 7 takes it to another,
// where it gains 100 defects, and is cancelled at epoch 8.
func TestACancelledRolloutTakesNoGainsFromTheWatch(t *testing.T) {
	h := newHQ(t)
	hear := func(agent int, asOf plan.Epoch, labels int64, b health.Balance, rollouts ...plan.Epoch) gate.Decision {
		tally := health.Tally{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: labels, Rollouts: rollouts, AsOf: asOf}
		tally.Sums.Recall = b
		h.hear(agent, &tally)
		d := h.Watch(h.log, "v2", nil, h.now)
		h.wait(time.Minute)
		return d
	}
	hear(1, 6, 10, health.Balance{Base: 10}, 5)
	widened := health.Balance{For: 100, Base: 1010}
	hear(1, 7, 1010, widened, 5, 7)
	hear(1, 8, 10, health.Balance{Base: 10}, 5)
	hear(2, 7, 1010, widened, 5, 7) // the other agent has yet to get the plan
	if d := hear(1, 8, 1110, health.Balance{Against: 100, For: 100, Base: 1110}, 5); d.Outcome == gate.RollBack {
		t.Fatal(d.Reason)
	}
	if got := join(h.log.Series[0].Periods, whole)[0].Plants["p01"].All[defects]; got != 2110 {
		t.Errorf("the figures have %v defects of 2,110", got)
	}
	if d := hear(1, 8, 1310, health.Balance{Against: 200, For: 100, Base: 1310}, 5); d.Outcome != gate.RollBack {
		t.Errorf("after a true loss: %s", d.Reason)
	}
}

// The plant's only agent loses its disk, and the records with it. An equal model has lost and gained 400 defects
// before, and by chance 440 and 390 in as many labels afterwards.
func TestTotalsThatHaveCaughtUpAfterTheLossOfAllRecordsAreNoNews(t *testing.T) {
	h := newHQ(t)
	hear := func(labels int64, lost, gained float64) gate.Decision {
		tally := health.Tally{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: labels}
		tally.Sums.Recall = health.Balance{Against: lost, For: gained, Base: float64(labels)}
		h.hear(1, &tally)
		d := h.Watch(h.log, "v2", nil, h.now)
		h.wait(time.Minute)
		return d
	}
	hear(10, 0, 0)
	hear(20_000, 400, 400)
	hear(10, 0, 0)
	hear(10_000, 220, 195)
	if d := hear(20_010, 440, 390); d.Outcome == gate.RollBack {
		t.Fatal(d.Reason)
	}
	if d := hear(20_210, 540, 390); d.Outcome != gate.RollBack {
		t.Errorf("after a true loss: %s", d.Reason)
	}
}

// ofRun returns the totals of an agent's run that began with so many labels.
func ofRun(run uint64, resumed, labels int64, lost, gained float64) *health.Tally {
	tally := &health.Tally{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: labels, Run: run, Resumed: resumed}
	tally.Sums.Recall = health.Balance{Against: lost, For: gained, Base: float64(labels)}
	return tally
}

// The same plant and model, but one large label file brings the totals back.
func TestTotalsThatCatchUpWithinSecondsAreNoNews(t *testing.T) {
	for name, c := range map[string]struct {
		agent     int
		resumed   int64
		meanwhile func(*hq)
	}{
		"HQ hears them fall": {1, 0, func(h *hq) {
			h.wait(time.Minute)
			h.hear(1, ofRun(2, 0, 10, 0, 0))
			h.wait(20 * time.Second)
			h.hear(1, ofRun(2, 0, 10_000, 220, 195))
		}},
		"the plant is cut off":         {1, 0, func(h *hq) { h.wait(time.Hour) }},
		"the leader changes":           {1, 0, func(h *hq) { h.wait(time.Minute); h.failOver() }},
		"the labels are not committed": {1, 0, func(h *hq) { h.wait(time.Second) }},
		"it goes back to a backup":     {1, 15_000, func(h *hq) { h.wait(time.Hour) }},
		"another agent takes over":     {2, 0, func(h *hq) { h.wait(time.Hour) }},
	} {
		h := newHQ(t)
		look := func() gate.Decision { h.wait(time.Minute); return h.Watch(h.log, "v2", nil, h.now) }
		h.hear(1, ofRun(1, 0, 10, 0, 0))
		look()
		h.hear(1, ofRun(1, 0, 20_000, 400, 400))
		h.Watch(h.log, "v2", nil, h.now)
		if name != "the labels are not committed" {
			look()
		}
		c.meanwhile(h)
		h.hear(c.agent, ofRun(2, c.resumed, 20_010, 440, 390))
		if d := look(); d.Outcome == gate.RollBack {
			t.Errorf("%s: %s", name, d.Reason)
		}
		if got := h.log.Versions["v2"].Plants["p01"].Breaks; got != 1 {
			t.Errorf("%s: the totals have had %d breaks", name, got)
		}
		h.hear(c.agent, ofRun(2, c.resumed, 20_210, 540, 390))
		if d := look(); d.Outcome != gate.RollBack {
			t.Errorf("%s, after a true loss: %s", name, d.Reason)
		}
	}
}

func TestARestartThatLosesNoLabelCostsTheWatchNothing(t *testing.T) {
	for name, restart := range map[string]func(*hq){
		"during a cut": func(h *hq) { h.hear(2, ofRun(3, 1000, 1200, 100, 0)) },
		"behind the other agent's latest": func(h *hq) {
			h.hear(1, ofRun(1, 0, 1020, 10, 0))
			h.hear(2, ofRun(3, 1010, 1010, 5, 0))
			h.wait(time.Minute)
			h.failOver()
			h.hear(2, ofRun(3, 1010, 1200, 100, 0))
		},
		"refilled by its nodes": func(h *hq) {
			h.hear(2, ofRun(3, 900, 900, 0, 0))
			h.hear(2, ofRun(3, 900, 1000, 0, 0))
			h.hear(2, ofRun(3, 900, 1200, 100, 0))
		},
	} {
		h := newHQ(t)
		for _, labels := range []int64{0, 1000} {
			h.hear(1, ofRun(1, 0, labels, 0, 0))
			h.hear(2, ofRun(2, 0, labels, 0, 0))
			h.wait(time.Minute)
			h.Watch(h.log, "v2", nil, h.now)
		}
		restart(h)
		h.wait(time.Minute)
		if d := h.Watch(h.log, "v2", nil, h.now); d.Outcome != gate.RollBack {
			t.Errorf("%s: %s", name, d.Reason)
		}
	}
}

// As in the cancelled rollout above, but the plant is cut off meanwhile, and brings 1,100 labels when it returns.
func TestARolloutThatIsCancelledDuringACutTakesNoLabelsOfOtherLinesAlong(t *testing.T) {
	for name, c := range map[string]struct {
		lost float64
		want gate.Outcome
	}{"an equal version": {100, gate.Wait}, "a worse one": {250, gate.RollBack}} {
		h := newHQ(t)
		hear := func(agent int, asOf plan.Epoch, t *health.Tally, trial *health.Tally) gate.Decision {
			t.AsOf, t.Rollouts, t.Trial = asOf, []plan.Epoch{5}, trial
			if trial != nil {
				trial.Rollout, t.Rollouts = asOf, []plan.Epoch{5, asOf}
				t.Add(trial, 1)
			}
			h.hear(agent, t)
			h.wait(time.Minute)
			return h.Watch(h.log, "v2", nil, h.now)
		}
		wantLabels := func(want float64) {
			if got := join(h.log.Series[0].Periods, whole)[0].Plants["p01"].All[labels]; got != want {
				t.Errorf("%s: the figures have %v labels of %v", name, got, want)
			}
		}
		hear(1, 6, ofRun(1, 0, 10, 0, 0), nil)
		hear(1, 7, ofRun(1, 0, 10, 0, 0), ofRun(0, 0, 1000, 0, 100))
		if d := hear(1, 8, ofRun(1, 0, 1110, c.lost, 100), nil); d.Outcome != c.want {
			t.Errorf("%s: %s", name, d.Reason)
		}
		wantLabels(2110)

		h.failOver()
		hear(2, 7, ofRun(2, 1110, 1110, c.lost, 100), ofRun(0, 0, 1000, 0, 100)) // it has yet to get the plan
		hear(1, 9, ofRun(1, 0, 1110, c.lost, 100), ofRun(0, 0, 500, 0, 0))
		hear(2, 10, ofRun(2, 1110, 1100, c.lost, 100), nil)
		hear(2, 10, ofRun(2, 1110, 1200, c.lost, 100), nil)
		wantLabels(2700)
	}
}

// A line with 100 defects is skipped during a cut, in which the plant's other line gets 1,000.
func TestALineThatLeavesDuringACutTakesNoDefectsOfOtherLinesAlong(t *testing.T) {
	h := newHQ(t)
	h.hear(1, ofRun(1, 0, 100, 0, 0))
	h.wait(time.Hour)
	back := ofRun(1, 0, 1100, 0, 0)
	back.Left, back.Sums.Recall.Base = 1, 1000
	h.hear(1, back)
	h.wait(time.Minute)
	got := join(h.log.Series[0].Periods, whole)[0].Plants["p01"].All
	if got[labels] != 1100 {
		t.Fatalf("the figures are %v", got)
	}
	knownissue.Expect(t, got[defects] == 1100, "the figures have %v defects of 1,100", got[defects])
}

// The run that began with no label ends before HQ hears it.
func TestARestartDuringTheSameCutHidesNoLossOfRecords(t *testing.T) {
	h := newHQ(t)
	var d gate.Decision
	for _, tally := range []*health.Tally{ofRun(1, 0, 10, 0, 0), ofRun(1, 0, 20_000, 400, 400), ofRun(3, 20_010, 20_010, 440, 390)} {
		h.hear(1, tally)
		h.wait(time.Minute)
		d = h.Watch(h.log, "v2", nil, h.now)
	}
	knownissue.Expect(t, d.Outcome != gate.RollBack, "%s", d.Reason)
}

// An agent of release 2 names no run.
func TestTotalsOfRelease2ThatCatchUpWithinSecondsAreNoNews(t *testing.T) {
	catchUp := func(shortFor time.Duration) gate.Decision {
		h := newHQ(t)
		hear := func(labels int64, lost, gained float64, pause time.Duration) gate.Decision {
			tally := health.Tally{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: labels}
			tally.Sums.Recall = health.Balance{Against: lost, For: gained, Base: float64(labels)}
			h.hear(1, &tally)
			h.wait(pause)
			return h.Watch(h.log, "v2", nil, h.now)
		}
		hear(10, 0, 0, time.Minute)
		hear(20_000, 400, 400, time.Minute)
		hear(10, 0, 0, shortFor)
		hear(10_000, 220, 195, time.Second)
		return hear(20_010, 440, 390, time.Minute)
	}
	if d := catchUp(trailingLimit); d.Outcome == gate.RollBack {
		t.Fatalf("after a slow catch-up: %s", d.Reason)
	}
	d := catchUp(20 * time.Second)
	knownissue.Expect(t, d.Outcome != gate.RollBack, "%s", d.Reason)
}
