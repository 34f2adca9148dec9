package gatebench

import (
	"reflect"
	"testing"
)

func measure(t *testing.T, o Options) []Result {
	t.Helper()
	var results []Result
	if err := Run(t.Context(), o, func(r Result) { results = append(results, r) }); err != nil {
		t.Fatal(err)
	}
	return results
}

// The bounds are loose enough for so few runs.
func TestGateOnSimulatedParts(t *testing.T) {
	for _, tc := range []struct {
		name   string
		figure figure
		runs   int
		most   float64
	}{
		{"Equal model, whole rollout: drifting", rolledBack, 2, 0},
		{"Equal model: runs of 20, every 4th part", rolledBack, 12, 0},
		{"Recall 0.96: defect rate changes fourfold", passed, 40, 5},
		{"Recall 0.96: biased labels, few disagreements", passed, 12, 0},
		{"One line of 6 at 0.90: half the misses shared", passed, 20, 0},
		{"Recall 0.90: half the misses shared", labelsToStop, 20, 250},
		{"Equal model: half the misses shared", labelsToPass, 20, 1200},
		{"Passes everything, no labels", slowestTrip, 20, 30},
		{"Recall 0.90, shadow first", escaped, 20, 0},
		{"Recall 0.90, no shadow, reinspect honoured", escaped, 20, 0},
		{"Slow labels: equal model", labelsToPass, 10, 1800},
		{"After promotion: falls to 0.90", labelsToAlarm, 3, 2000},
		{"no second looks: half the false rejects, 5% wrong", rolledBack, 4, 0},
		{"Real rollout, second looks: one line of 600 blind, fixed", passed, 3, 0},
		{"Real rollout, second looks: references, stale, one line blind", served, 4, 0},
		{"Holds, second looks: the fleet falls to 0.90", minutesToHold, 1, 12},
		{"Time, second looks: stop 0.90 in one plant, references", served, 3, 0},
		{"Time, second looks: the fleet falls to 0.90, and to half", minutesToStop, 1, 17},
		{"Time, no second looks: the fleet falls to 0.90", minutesToStop, 1, 200},
		{"Real rollout, second looks: references, one line of 600", served, 5, 0},
		{"Real rollout, second looks: references, stale, recall 0.90", served, 3, 0},
		{"Real rollout, second looks: a stricter threshold", rolledBack, 2, 0},
		{"no second looks: recall 0.96, more false rejects", passed, 10, 0},
		{"no second looks: better, but blind", passed, 10, 0},
		{"half of the marks: the fleet falls to 0.90", minutesToHold, 1, 12},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			r := measure(t, Options{Seed: 42, Runs: tc.runs, Workers: 4, Match: tc.name})[0]
			if r.Figure != tc.figure.name || r.Paired == nil {
				t.Fatalf("got %+v, want a figure for %q", r, tc.figure.name)
			}
			if *r.Paired > tc.most {
				t.Errorf("%s = %v, want at most %v", r.Figure, *r.Paired, tc.most)
			}
		})
	}
}

// Release 3 passed it in 12 runs of 40.
func TestACanaryLineThatLosesThreePointsMostlyStopsItsRollout(t *testing.T) {
	r := measure(t, Options{Seed: 42, Runs: 4, Workers: 4, Match: "Real rollout, second looks: one canary line at 0.95"})[0]
	if *r.Paired >= 50 {
		t.Errorf("it passes in %v%%", *r.Paired)
	}
}

func TestThresholdGateMissesOneBadLine(t *testing.T) {
	r := measure(t, Options{Seed: 42, Runs: 20, Workers: 2, Match: "0.90: half the misses shared"})[0]
	if *r.Threshold < 50 || *r.Paired > 0 {
		t.Errorf("%s: the threshold gate passed %v%% and ours %v%%", r.Case, *r.Threshold, *r.Paired)
	}
}

// A run has one goroutine, so this is the only test of the package that CI also gives to the race detector.
// Runs of the realistic fleet share its first state.
func TestWorkersDoNotChangeTheFigures(t *testing.T) {
	for match, runs := range map[string]int{"Recall 0.50": 16, "Time, second looks: stop 0.90, fixed delays": 2} {
		o := Options{Seed: 42, Runs: runs, Workers: 1, Match: match}
		one := measure(t, o)
		o.Workers = 4
		if four := measure(t, o); !reflect.DeepEqual(one, four) {
			t.Errorf("%s: one worker gives %v, and four %v", match, *one[0].Paired, *four[0].Paired)
		}
	}
}

func TestAnEqualModelShipsWithinAShift(t *testing.T) {
	results := measure(t, Options{Seed: 42, Runs: 1, Workers: 1, Match: "Real rollout, second looks: references, equal"})
	if r := results[len(results)-1]; r.Figure != minutesToPass.name || r.Paired == nil || *r.Paired > 480 {
		t.Errorf("got %+v", r)
	}
}
