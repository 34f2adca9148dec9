package gate

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestAPlantThatMissedAReleaseIsDecidedByItsOwnSums(t *testing.T) {
	lagging := func(scope fleet.Scope, allowance float64) func(*rollout) {
		return func(r *rollout) {
			for i := range r.tallies {
				if scope.Covers(string(r.tallies[i].Scope)) {
					r.tallies[i].Lag = plan.Lag{Allowance: allowance, Skips: true}
				}
			}
		}
	}
	weaker := compared(2000, 240, 20)
	for name, c := range map[string]struct {
		rollout
		want Outcome
	}{
		"an equal version":             {with(lastWave(lines{"p01/l01": sound, "p02/l01": sound}), lagging("p02", 0)), Advance},
		"a loss that was allowed":      {with(lastWave(lines{"p01/l01": sound, "p02/l01": weaker}), lagging("p02", 0.15)), Advance},
		"a loss that was not":          {with(lastWave(lines{"p01/l01": sound, "p02/l01": weaker}), lagging("p02", 0)), Wait},
		"a loss in another plant":      {with(lastWave(lines{"p01/l01": weaker, "p02/l01": sound}), lagging("p02", 0.15)), RollBack},
		"alone, a loss that's allowed": {with(canary(weaker), lagging("p01", 0.15)), Advance},
		"alone, after no comparison":   {with(canary(weaker), lagging("p01", 1)), Advance},
		"alone, a loss that is not":    {with(canary(weaker), lagging("p01", 0)), Cancel},
	} {
		if d := c.decide(); d.Outcome != c.want {
			t.Errorf("%s: %s, since %s", name, d.Outcome, d.Reason)
		}
	}
}

func TestAPlantThatMissedAReleaseHoldsAProvenLossAndLiftsItsHold(t *testing.T) {
	skips := eachLine(func(l *LineTerms) { l.Lag.Skips = true })
	l := newLine(&Watch{}, "p01/l01")
	l.work(10, 8, 0)
	if l.loss() == nil {
		t.Fatal("the loss is not proven")
	}
	if v := l.verdict(skips); v.Withdraw != nil || !slices.ContainsFunc(v.Holds, func(c Charge) bool { return c.Scope == "p01" }) {
		t.Errorf("got %+v", v)
	}
	l.next.Epoch, l.next.Shadow = 20, true
	l.work(10, 1, 1)
	held := func(r *Release) { r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01"}, Began: 20}} }
	if v := l.verdict(skips, held); len(v.Lifts) != 1 {
		t.Errorf("got %+v", v)
	}
}

func TestTheFleetsWatchWithdrawsNothingForAPlantThatMissedARelease(t *testing.T) {
	all := newPlants(2)
	all[1:].run(20, lot{50, lostDefect})
	f := all.fleet()
	if f.Judge().Withdraw == nil {
		t.Fatal("the loss is not proven")
	}
	for i := range f.Plants[1] {
		f.Plants[1][i].Lag.Skips = true
	}
	if v := f.Judge(); v.Withdraw != nil || len(v.Holds) > 0 {
		t.Errorf("beside a sound plant: %+v", v)
	}
	f.Plants = f.Plants[1:]
	if v := f.Judge(); v.Withdraw != nil {
		t.Errorf("alone: %+v", v)
	}
}

// A rollout sends l01 back. l02 is newer, and has never had the version.
func TestALineThatGoesBackIsComparedInItsWaveBesideOneThatDoesNot(t *testing.T) {
	s := newSite(2)
	for _, l := range s.lines {
		l.add(100, 0, caughtDefect)
	}
	tally := plantTally(t, &s.Watch, eachLine(func(terms *LineTerms) { terms.Unwatched = terms.ID == "p01/l01" }))
	if got := tally.Counts.Paired(); got != 200 {
		t.Errorf("%d of 200 parts have a second opinion", got)
	}
}

// Only p02 has had the last release, and it sends no labels.
func TestTheFleetPoolsThePlantsThatSendLabels(t *testing.T) {
	var none health.Counts
	none.Both.Judged, none.Neither.Judged = 1000, 100_000
	r := with(lastWave(lines{"p01/l01": sound, "p02/l01": none}), eachLineOf("p02", func(l *Line) { l.NoLabels = true }))
	f := Fleet{Plants: make([][]health.Tally, 2)}
	for i := range r.tallies {
		if fleet.Scope("p01").Covers(string(r.tallies[i].Scope)) {
			r.tallies[i].Lag.Skips = true
		}
	}
	if whole := r.decide().Evidence.Whole; !whole.Passed {
		t.Errorf("the wave %s", whole.Lacks)
	}
	f.Plants[0] = []health.Tally{{Key: health.Key{Scope: "p01", Wave: 1}, Lag: plan.Lag{Allowance: 0.01}, Labels: 3000, Counts: compared(2000, 1000, 0)}}
	f.Plants[1] = []health.Tally{{Key: health.Key{Scope: "p02", Wave: 1}, Counts: none}}
	if f.Judge().Withdraw == nil {
		t.Error("after the promotion, HQ overlooks the loss of a third of the defects")
	}
}
