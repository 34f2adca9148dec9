package gatebench

import (
	"fmt"

	"kestrel/internal/plan"
)

// realWorld returns the scenario of the realistic fleet, in which 2% of labels are wrong and every reject gets one.
func realWorld(trial func(*world) trial, recall float64, changes ...change) *scenario {
	all := labelling{share: 1}
	s := &scenario{
		trial: trial, realistic: true, criteria: plan.DefaultCriteria(), recall: recall, incumbentRecall: incumbentRecall,
		falseRejects: 0.0025, candidateRejects: 0.0025, wrong: 0.02, labels: habits{rejects: all, reinspect: all}, step: 2 * minute,
	}
	for _, c := range changes {
		c(s)
	}
	return s
}

func wrongLabels(share float64) change { return func(s *scenario) { s.wrong = share } }

func rejecting(share float64) change { return func(s *scenario) { s.candidateRejects = share } }

func secondLooks(s *scenario) { s.looks = true }

func noSecondLooks(*scenario) {}

func smallLabs(s *scenario) { s.smallLabs = true }

func firstRollout(s *scenario) { s.firstRollout = true }

func leaning(s *scenario) { s.leans = true }

func resting(s *scenario) { s.rests = true }

func byShift(s *scenario) { s.shifts, s.wrong = true, 0.05 }

func driftingRejects(s *scenario) { s.rejectsDrift = true }

// blindToOneClass has its recall on the other defects, and so still beats an incumbent that catches 93% of each class.
func blindToOneClass(s *scenario) { s.blind, s.incumbentRecall = true, 0.93 }

// stricter is the incumbent with a stricter threshold.
func stricter(s *scenario) { s.nested, s.candidateRejects = true, 0.005 }

func riseAllowed(s *scenario) { s.criteria.MaxFalseRejectRise = new(0.005) }

func oneSlot(s *scenario) {
	s.oneSlot, s.criteria.MinRecall, s.labels.passes, s.step = true, new(0.93), labelling{share: 0.02}, 5*minute
}

func unevenly(s *scenario) { s.uneven = true }

func allWeek(s *scenario) { s.promoted, s.step, s.lookEvery = true, 10*minute, day }

func turningBad(s *scenario) {
	s.promoted, s.soundUntil, s.timed, s.lookEvery = true, 6*hour, true, 6*hour
}

// realisticRows returns the cases of the realistic fleet, which goes through the default waves.
func realisticRows() []row {
	waves := []wave{{0, 3, 2, true}, {0, 3, 2, false}, {1, 3, 2, false}, {4, 3, 2, false}, {13, 3, 2, false}, {plants, 3, 2, false}}
	rollout, live := through(waves, 1, len(waves)), through(waves[1:], 1, len(waves)-1)
	fleetWeek := afterPromotion(waves[len(waves)-1], week)
	half := rejecting(0.00125)
	var rows []row
	for _, looks := range []struct {
		words string
		change
		// mustShip is the most runs in which a sound candidate may wait for a person.
		mustShip float64
	}{{"second looks", secondLooks, 1}, {"no second looks", noSecondLooks, noTarget}} {
		add := func(name string, s *scenario, targets ...target) {
			looks.change(s)
			kind := "Real rollout"
			if s.promoted {
				kind = "Real week"
			}
			for _, t := range targets {
				rows = append(rows, row{fmt.Sprintf("%s, %s: %s", kind, looks.words, name), s, t.figure, t.most})
			}
		}
		kept, ships, stopped := target{rolledBack, 1}, target{notShipped, looks.mustShip}, target{passed, 1}
		quick, timeToStop := target{minutesToPass, noTarget}, target{minutesToStop, noTarget}

		add("equal", realWorld(rollout, 0.98), kept, ships, quick)
		add("equal, a fleet's first rollout", realWorld(rollout, 0.98, firstRollout), kept, ships, quick)
		add("equal, small labs", realWorld(rollout, 0.98, smallLabs), kept, target{notShipped, noTarget}, quick)
		for _, wrong := range []float64{0.01, 0.02, 0.05} {
			add(fmt.Sprintf("half the false rejects, %g%% wrong", 100*wrong), realWorld(rollout, 0.98, half, wrongLabels(wrong)), kept, ships)
		}
		add("recall 0.96, more false rejects, 5% wrong", realWorld(rollout, 0.96, rejecting(0.003), wrongLabels(0.05)), stopped)
		add("one plant at 0.90, 5% wrong", realWorld(rollout, 0.90, onlyIn("p24"), wrongLabels(0.05)), stopped)
		add("better, but blind to one class", realWorld(rollout, 0.985, blindToOneClass), stopped)
		add("recall 0.995, 0.5% false rejects", realWorld(rollout, 0.995, rejecting(0.005)), kept, stopped)
		add("the same, allowed by the file", realWorld(rollout, 0.995, rejecting(0.005), riseAllowed), kept, ships)
		add("a stricter threshold, allowed by the file", realWorld(rollout, 0.99, stricter, riseAllowed), kept, ships)
		add("equal, false rejects drift", realWorld(rollout, 0.98, driftingRejects), target{falseAlarm, 1})
		add("equal, wrong labels vary by shift", realWorld(rollout, 0.98, byShift), target{falseAlarm, 1})
		add("equal, inspectors lean", realWorld(rollout, 0.98, leaning), kept, ships)
		add("equal, one slot, min_recall, 0.1% wrong", realWorld(live, 0.98, oneSlot, wrongLabels(0.001)), kept, target{notShipped, 1}, quick)
		add("equal, one slot, defects dealt unevenly", realWorld(live, 0.98, oneSlot, wrongLabels(0.001), unevenly), kept)
		add("one slot, one line blind", realWorld(live, 0, oneSlot, wrongLabels(0.001), onlyIn("p24/l25")), stopped)
		add("recall 0.90", realWorld(rollout, 0.90), stopped, timeToStop)
		add("one line of 600 at 0.90", realWorld(rollout, 0.90, onlyIn("p24/l25")), target{passed, noTarget})
		add("one line of 600 blind", realWorld(rollout, 0, onlyIn("p24/l25")), target{passed, noTarget})
		add("equal, drift, shifts and idle nights", realWorld(fleetWeek, 0.98, allWeek, driftingRejects, byShift, resting), kept)
		add("half the false rejects, wrong labels vary by shift", realWorld(fleetWeek, 0.98, allWeek, half, byShift), kept)
		add("the fleet falls to 0.50", realWorld(fleetWeek, 0.50, turningBad), timeToStop)
		add("the fleet falls to 0.90", realWorld(fleetWeek, 0.90, turningBad), timeToStop)
	}
	return rows
}

type target struct {
	figure figure
	most   float64
}
