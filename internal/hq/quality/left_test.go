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

// The same plant and model, but one large label file brings the totals back.
func TestTotalsThatCatchUpWithinSecondsAreNoNews(t *testing.T) {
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
