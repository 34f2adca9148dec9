package gate

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// The version gains defects on both lines. l02 leaves in the minute in which l01's labels come, which alone may decide.
func TestALineThatLeavesTakesNoOtherLinesGainsWithIt(t *testing.T) {
	for name, look := range map[string]func() func(*Watch, time.Duration) Decision{
		"skipped in a rollout": func() func(*Watch, time.Duration) Decision {
			var pool Pool
			in := Input{Criteria: plan.DefaultCriteria(), Wave: 1, Waves: []Wave{{}}, Lines: []Line{{ID: "p01/l01", First: 1}}}
			return func(w *Watch, now time.Duration) Decision {
				for _, tally := range w.Tallies(7, in.Criteria) {
					pool.Take(&tally)
				}
				return pool.Decide(in, now)
			}
		},
		"retired after a promotion": func() func(*Watch, time.Duration) Decision {
			var watch FleetWatch
			return func(w *Watch, now time.Duration) Decision {
				return watch.Look(RecallByClass(new(VersionTally("p01", "v2", w))), now)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var w Watch
			decide, stays := look(), newLine(&w, "p01/l01")
			// batch labels so many lost and gained defects of a line, with as many that both versions caught.
			batch := func(l *line, lost, gained int) {
				for range 10 {
					l.add(gained/10, 400, gainedDefect)
					l.add(lost/10, 400, lostDefect)
					l.add(20, 400, caughtDefect)
				}
			}
			batch(newLine(&w, "p01/l02"), 0, 200)
			decide(&w, 0)
			decide(&w, poolStep)

			w.Follow(0, func(id fleet.LineID) LineTerms { return LineTerms{Has: id == "p01/l01"} })
			batch(stays, 100, 200)
			for _, now := range []time.Duration{2 * poolStep, 3 * poolStep} {
				if d := decide(&w, now); d.Outcome != Wait {
					t.Fatalf("%v: %s", d.Outcome, d.Reason)
				}
			}
			batch(stays, 400, 0)
			if d := decide(&w, 4*poolStep); d.Outcome != RollBack {
				t.Errorf("a later loss goes unseen: %s", d.Reason)
			}
		})
	}
}

func TestOnlyALineWithLabelsIsReportedToHaveLeft(t *testing.T) {
	var w Watch
	newLine(&w, "p01/l01").add(health.Batch, 400, caughtDefect)
	newLine(&w, "p01/l02").add(health.Batch, 400, caughtDefect)
	newLine(&w, "p01/l03").quiet(100)
	w.Follow(0, func(id fleet.LineID) LineTerms { return LineTerms{Has: id == "p01/l01"} })
	if left := VersionTally("p01", "v2", &w).Left; left != 1 {
		t.Errorf("got %d", left)
	}
}

// Only the file of p01/l01 allowed a loss. One line has cracks, and gains as many other defects as it loses of them.
func TestAPlantsTestsAllowEachLineItsOwnLoss(t *testing.T) {
	const lost = 7
	for name, c := range map[string]struct {
		crackOn fleet.LineID
		proven  bool
	}{"on the lenient line": {"p01/l01", false}, "on the other": {"p01/l02", true}} {
		var w Watch
		for _, id := range []fleet.LineID{"p01/l01", "p01/l02"} {
			l, crack := newLine(&w, id), func(o *Observation) { o.Class = "crack" }
			for range 20 {
				if l.work(1, 0, lost); id == c.crackOn {
					l.add(lost, 400, with(lostDefect, crack))
					l.add(20-lost, 400, with(caughtDefect, crack))
				}
			}
		}
		w.Follow(0.28, func(id fleet.LineID) LineTerms {
			return LineTerms{Has: true, AllowedLoss: 0.28 * float64(one(id == "p01/l01"))}
		})
		if alarm := w.Loss(); (alarm != nil) != c.proven || c.proven && alarm.Class != "crack" {
			t.Errorf("a loss of 35%% of the cracks %s gives %+v", name, alarm)
		}
	}
}
