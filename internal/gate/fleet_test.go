package gate

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/health"
)

// pooled feeds a fleet's watch a minute at a time.
type pooled struct {
	FleetWatch
	total health.Balance
	now   time.Duration
}

// run returns the minute of the rollback, or zero.
func (p *pooled) run(minutes int, each health.Balance) (int, Decision) {
	for minute := 1; minute <= minutes; minute++ {
		p.total.Add(&each, 1)
		p.now += time.Minute
		if d := p.Look(RecallByClass(&health.Tally{Sums: health.Sums{Recall: p.total}}), p.now); d.Outcome == RollBack {
			return minute, d
		}
	}
	return 0, Decision{}
}

var (
	soundMinute = health.Balance{Against: 1, For: 1, Base: 100}
	lossyMinute = health.Balance{Against: 4, For: 1, Base: 100}
)

func TestFleetWatchFindsALossAfterAGoodWeekAndGivesItsFigures(t *testing.T) {
	var p pooled
	if minute, d := p.run(7*24*60, soundMinute); minute != 0 {
		t.Fatalf("an equal version was rolled back: %s", d.Reason)
	}
	minute, d := p.run(60, lossyMinute)
	if minute == 0 || !strings.Contains(d.Reason, "on all lines together") {
		t.Fatalf("no rollback within an hour: %+v", d)
	}
	if whole := d.Evidence.Whole; whole.LabelledDefects != int64(100*minute) || whole.Candidate.Recall.Value != 0.96 || !whole.Tests[0].Fail.Proven() {
		t.Errorf("after %d minutes at 0.96 the evidence is %+v", minute, whole)
	}
}

func TestFleetWatchGoesOnFromItsJSON(t *testing.T) {
	var steady, handedOver pooled
	steady.run(60, soundMinute)
	want, _ := steady.run(60, lossyMinute)

	handedOver.run(60, soundMinute)
	handedOver.run(want-3, lossyMinute)
	saved, err := json.Marshal(handedOver.FleetWatch)
	handedOver.FleetWatch, handedOver.now = FleetWatch{}, 0
	if err != nil || json.Unmarshal(saved, &handedOver.FleetWatch) != nil {
		t.Fatalf("%s: %v", saved, err)
	}
	if rest, _ := handedOver.run(60, lossyMinute); rest != 3 {
		t.Errorf("the new leader needed %d more minutes, and the old one would have needed 3", rest)
	}
}

func TestFleetWatchDoesNotJudgeTheRolloutAgain(t *testing.T) {
	p := pooled{total: health.Balance{Against: 500, Base: 1000}}
	if minute, d := p.run(60, soundMinute); minute != 0 {
		t.Errorf("rolled back on what came before the promotion: %s", d.Reason)
	}
}

// One plant is cut off for six hours, during which HQ's leader changes.
func TestABacklogIsJudgedWithTheOtherPlantsHours(t *testing.T) {
	for name, c := range map[string]struct {
		away, others health.Balance
		want         Outcome
	}{
		"the fleet gains": {health.Balance{Against: 0.6, For: 0.06, Base: 60}, health.Balance{Against: 0.12, For: 1.8, Base: 120}, Wait},
		"the fleet loses": {health.Balance{Against: 3, Base: 60}, health.Balance{Against: 0.48, Base: 120}, RollBack},
	} {
		var w FleetWatch
		away, others := health.Tally{Key: health.Key{Scope: "p01"}}, health.Tally{Key: health.Key{Scope: "p02"}}
		got := Wait
		for minute := 0; minute < 8*60 && got == Wait; minute++ {
			if minute == 300 {
				saved, err := json.Marshal(w)
				if w = (FleetWatch{}); err != nil || json.Unmarshal(saved, &w) != nil {
					t.Fatalf("%s: %v", saved, err)
				}
			}
			others.Sums.Recall.Add(&c.others, 1)
			if minute > 420 {
				away.Sums.Recall = health.Balance{}
				away.Sums.Recall.Add(&c.away, float64(minute-60))
			}
			got = w.Look(RecallByClass(&away, &others), time.Duration(minute)*time.Minute).Outcome
		}
		if got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// Wrong labels explain all of this loss. Their allowance rises and falls as second looks lag and catch up.
func TestAFallingAllowanceProvesNoLoss(t *testing.T) {
	var p pooled
	p.run(1, soundMinute)
	for range 10 {
		for _, news := range []health.Balance{{Against: 40, Base: 500, Wrong: 100}, {Against: -10, Base: 500, Wrong: -70}} {
			if minute, d := p.run(1, news); minute != 0 {
				t.Fatal(d.Reason)
			}
		}
	}
}

// Wrong labels explain all of p02's loss. p01's allowance vanishes, as when it is skipped or its agents weigh their labels anew.
func TestOnePlantsFallingAllowanceCancelsNoOthers(t *testing.T) {
	for name, after := range map[string][]*health.Tally{
		"skipped":     nil,
		"weighs anew": {{Key: health.Key{Scope: "p01"}, Sums: health.Sums{Recall: health.Balance{Against: 20, For: 20, Base: 900}}}},
	} {
		var w FleetWatch
		w.Look(RecallByClass(), 0)
		p01 := &health.Tally{Key: health.Key{Scope: "p01"}, Sums: health.Sums{Recall: health.Balance{Against: 20, For: 20, Base: 900, Wrong: 300, Lean: 300}}}
		p02 := &health.Tally{Key: health.Key{Scope: "p02"}}
		for minute := range time.Duration(30) {
			p02.Sums.Recall.Add(&health.Balance{Against: 100, Base: 500, Wrong: 100}, 1)
			plants := append(slices.Clone(after), p02)
			if minute < 20 {
				plants = []*health.Tally{p02}
			}
			if minute == 19 {
				plants = append(plants, p01)
			}
			if d := w.Look(RecallByClass(plants...), (minute+1)*time.Minute); d.Outcome == RollBack {
				t.Fatalf("%s: %s", name, d.Reason)
			}
		}
	}
}
