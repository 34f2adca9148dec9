package gatebench

import (
	"fmt"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// realWorld returns the scenario of the realistic fleet, in which 2% of labels are wrong and every reject gets one.
func realWorld(trial func(*world) trial, recall float64, changes ...change) *scenario {
	all := labelling{share: 1}
	s := &scenario{
		trial: trial, realistic: true, criteria: plan.DefaultCriteria(), recall: recall, baselineRecall: baselineRecall,
		falseRejects: 0.0025, candidateRejects: 0.0025, wrong: 0.02, labels: habits{rejects: all, reinspect: all}, step: 2 * minute, patience: day,
	}
	for _, c := range changes {
		c(s)
	}
	return s
}

func wrongLabels(share float64) change { return func(s *scenario) { s.wrong = share } }

func rejecting(share float64) change { return func(s *scenario) { s.candidateRejects = share } }

func smallLabs(s *scenario) { s.smallLabs = true }

func firstRollout(s *scenario) { s.firstRollout = true }

func leaning(s *scenario) { s.leans = true }

func resting(s *scenario) { s.rests = true }

func byShift(s *scenario) { s.shifts, s.wrong = true, 0.05 }

func driftingRejects(s *scenario) { s.rejectsDrift = true }

// blindToOneClass has its recall on the other defects, and so still beats a baseline that catches 93% of each class.
func blindToOneClass(s *scenario) { s.blind, s.baselineRecall = true, 0.93 }

// stricter is the baseline with a stricter threshold.
func stricter(s *scenario) { s.nested, s.candidateRejects = true, 0.005 }

func riseAllowed(s *scenario) { s.criteria.MaxFalseRejectRise = new(0.005) }

func oneSlot(s *scenario) {
	s.oneSlot, s.step = true, 5*minute
	s.patience = week
}

func audited(s *scenario) { s.criteria.MinRecall, s.labels.passes = new(0.93), labelling{share: 0.02} }

func unevenly(s *scenario) { s.uneven = true }

func allWeek(s *scenario) { s.step = longStride }

func turningBad(s *scenario) { s.soundUntil, s.step = 6*hour, 10 }

func everyHalfMinute(s *scenario) { s.timed, s.step = true, 30 }

func fixedDelays(s *scenario) { s.fixedDelays = true }

func goodsAnHourLate(s *scenario) { s.goodsLate = hour }

// keepingRejects is a version whose scores fall, so that it rejects fewer good parts too.
func keepingRejects(share float64) change { return func(s *scenario) { s.fallenRejects = &share } }

func withReferences(origin gate.Origin) change { return func(s *scenario) { s.references = origin } }

// halfOfReinspect is a plant whose stations hold back only half of the parts that carry reinspect.
func halfOfReinspect(s *scenario) { s.labels.reinspect.share = 0.5 }

func followingMarks(s *scenario) { s.followsMarks = true }

func withNodes(n int) change { return func(s *scenario) { s.nodes = n } }

func withVariants(s *scenario) { s.variants = true }

func onLastNode(s *scenario) { s.onlyLastNode = true }

func alone(s *scenario) { s.lastPlants = 1 }

func closely(s *scenario) { s.everyStep, s.step = true, 4*minute }

func untilHeld(s *scenario) { s.endsWhenHeld = true }

func stale(s *scenario) { s.staleReferences = true }

func badCanary(s *scenario) { s.badCanary = true }

func steered(s *scenario) { s.steered = true }

type target struct {
	figure figure
	most   float64
}

// realisticRows returns the cases of the realistic fleet, with second looks and without.
func realisticRows() (rows []row) {
	for _, looks := range []bool{true, false} {
		t := table{looks: looks}
		t.wrongDecisions()
		t.times()
		t.mixedKinds()
		rows = append(rows, t.rows...)
	}
	return rows
}

// table collects the rows of a fleet that gives second looks, or of one that does not.
type table struct {
	looks bool
	rows  []row
}

func (t *table) add(kind, name string, s *scenario, targets ...target) {
	words := "no second looks"
	if s.looks = t.looks; t.looks {
		words = "second looks"
	}
	for _, target := range targets {
		s.outlastsPause = s.outlastsPause || target.figure.name == rolledBack.name
		t.rows = append(t.rows, row{fmt.Sprintf("%s, %s: %s", kind, words, name), s, target.figure, target.most})
	}
}

// withLooks returns a target that holds only for a fleet that gives second looks.
func (t *table) withLooks(f figure, most float64) target {
	if !t.looks {
		most = noTarget
	}
	return target{f, most}
}

var fleetWeek, fleetDay = afterPromotion(wave{}, week), afterPromotion(wave{}, 6*hour+day)

func (t *table) wrongDecisions() {
	kept, ships, stopped := target{rolledBack, 1}, t.withLooks(notShipped, 1), target{passed, 1}
	rarelyHeld := target{falselyHeld, 0.5}
	half, imported := rejecting(0.00125), withReferences(gate.Imported)
	add := func(name string, recall float64, changes []change, targets ...target) {
		t.add("Real rollout", name, realWorld(wholeRollout, recall, changes...), targets...)
	}
	inAShift, inADay := target{minutesToPass, shift / minute}, t.withLooks(minutesToPass, day/minute)
	add("equal", 0.98, nil, kept, ships, inAShift)
	add("equal, fixed delays", 0.98, []change{fixedDelays}, kept, ships, inAShift)
	add("half the false rejects, good parts an hour late", 0.98, []change{half, goodsAnHourLate}, kept, ships)
	add("recall 0.96, more false rejects, good parts an hour late", 0.96, []change{rejecting(0.003), goodsAnHourLate}, stopped)
	add("equal, a fleet's first rollout", 0.98, []change{firstRollout}, kept, ships)
	for _, wrong := range []float64{0.01, 0.02, 0.05} {
		add(fmt.Sprintf("half the false rejects, %g%% wrong", 100*wrong), 0.98, []change{half, wrongLabels(wrong)}, kept, ships, inADay)
	}
	add("recall 0.96, more false rejects, 5% wrong", 0.96, []change{rejecting(0.003), wrongLabels(0.05)}, stopped)
	add("one plant at 0.90, 5% wrong", 0.90, []change{onlyIn("p24"), wrongLabels(0.05)}, stopped, target{served, noTarget})
	add("better, but blind to one class", 0.985, []change{blindToOneClass}, stopped)
	add("recall 0.995, 0.5% false rejects", 0.995, []change{rejecting(0.005)}, kept, stopped)
	add("the same, allowed by the file", 0.995, []change{rejecting(0.005), riseAllowed}, kept, ships)
	add("a stricter threshold, allowed by the file", 0.99, []change{stricter, riseAllowed}, kept, ships)
	add("equal, false rejects drift", 0.98, []change{driftingRejects}, target{falseAlarm, 1})
	add("equal, wrong labels vary by shift", 0.98, []change{byShift}, target{falseAlarm, 1})
	add("equal, inspectors lean", 0.98, []change{leaning}, kept, ships)
	add("equal, small labs, half of reinspect labelled", 0.98, []change{smallLabs, halfOfReinspect}, kept, ships, inADay)
	add("equal, small labs", 0.98, []change{smallLabs}, kept, ships, inADay)
	add("recall 0.96, small labs, half of reinspect labelled", 0.96, []change{smallLabs, halfOfReinspect}, stopped)
	add("equal, one slot, 0.1% wrong", 0.98, []change{oneSlot, wrongLabels(0.001)}, kept, target{notShipped, 1}, target{minutesToPass, noTarget})
	add("equal, one slot, min_recall, 0.1% wrong", 0.98, []change{oneSlot, audited, wrongLabels(0.001)}, kept, target{notShipped, 1}, target{minutesToPass, noTarget})
	add("equal, one slot, defects dealt unevenly", 0.98, []change{oneSlot, wrongLabels(0.001), unevenly}, kept)
	add("one slot, one line blind", 0, []change{oneSlot, wrongLabels(0.001), onlyIn("p24/l25")}, stopped)
	add("one line of 600 at 0.90", 0.90, []change{onlyIn("p24/l25"), followingMarks}, target{passed, noTarget}, target{capped, 1})
	add("one line of 600 at 0.50", 0.50, []change{onlyIn("p24/l25")}, target{passed, noTarget})
	add("one line of 600 blind", 0, []change{onlyIn("p24/l25")}, stopped, target{served, 1})
	add("one line of 600 blind, fixed delays", 0, []change{onlyIn("p24/l25"), fixedDelays}, stopped, target{served, 1})
	add("one canary line at 0.95", 0.95, []change{badCanary}, target{passed, noTarget})

	add("references, equal", 0.98, []change{imported}, kept, ships, inAShift)
	add("references, one line of 600 at 0.90", 0.90, []change{imported, onlyIn("p24/l25")}, target{served, 0})
	add("references, one canary line at 0.95", 0.95, []change{imported, badCanary}, stopped)
	add("references, stale, recall 0.90", 0.90, []change{imported, stale}, target{served, 1})
	add("references, stale, one plant at 0.90", 0.90, []change{imported, stale, onlyIn("p24")}, target{served, 1})
	add("references, stale, one line blind", 0, []change{imported, stale, onlyIn("p24/l25")}, target{served, 1})
	add("references, half the false rejects", 0.98, []change{imported, half}, kept, ships)
	for _, set := range []struct {
		words  string
		origin gate.Origin
	}{{"the baseline's catches", gate.CaughtByBaseline}, {"an earlier version's catches", gate.CaughtEarlier}} {
		collected := withReferences(set.origin)
		add(set.words+", equal", 0.98, []change{collected}, kept, ships)
		add(set.words+", half the false rejects, 5% wrong", 0.98, []change{collected, half, wrongLabels(0.05)}, kept, ships)
		add(set.words+", one line of 600 at 0.90", 0.90, []change{collected, onlyIn("p24/l25")}, target{served, noTarget})
	}

	t.add("Real week", "equal, drift, shifts and idle nights", realWorld(fleetWeek, 0.98, allWeek, driftingRejects, byShift, resting), kept, rarelyHeld)
	t.add("Real week", "half the false rejects, wrong labels vary by shift", realWorld(fleetWeek, 0.98, allWeek, half, byShift), kept, rarelyHeld)
	t.add("Real week", "no false rejects, 5% wrong", realWorld(fleetWeek, 0.98, allWeek, rejecting(0), wrongLabels(0.05)), kept, rarelyHeld)
}

func (t *table) times() {
	imported := withReferences(gate.Imported)
	stop := func(name string, most float64, changes ...change) {
		t.add("Time", name, realWorld(wholeRollout, 0.90, append([]change{everyHalfMinute}, changes...)...), t.withLooks(minutesToStop, most))
	}
	stop("stop 0.90", 15)
	stop("stop 0.90 in one plant", 80, onlyIn("p24"))
	// References keep it from serving, and only labels withdraw it.
	t.add("Time", "stop 0.90 in one plant, references", realWorld(wholeRollout, 0.90, everyHalfMinute, onlyIn("p24"), imported), target{served, 0}, t.withLooks(minutesToStop, 80))
	stop("stop 0.90, fixed delays", noTarget, fixedDelays)

	fall := func(name string, most float64, changes ...change) {
		t.add("Time", name, realWorld(fleetDay, 0.90, append(changes, turningBad)...), t.withLooks(minutesToStop, most), target{minutesToHold, noTarget})
	}
	fall("the fleet falls to 0.90", 17)
	fall("the fleet falls to 0.90, small labs", 45, smallLabs)
	fall("the fleet falls to 0.90, and to half the false rejects", 17, keepingRejects(0.5))
}

// holdRows returns the times to hold and to withdraw after a promotion, and to ship, for four kinds of lab.
func holdRows() (rows []row) {
	const none = noTarget
	plain := func(marked float64) change {
		return func(s *scenario) {
			s.labels = habits{labelling{share: 0.9}, labelling{share: marked}, labelling{share: 0.0002}}
		}
	}
	oneLine := func(s *scenario) { s.only, s.lastPlants, s.endsWhenHeld = "p24/l25", 4, !s.looks }
	onePlant, passesAll := onlyIn("p24"), keepingRejects(0)
	for _, lab := range []struct {
		words  string
		habits change
		// promised says that the targets hold for it.
		promised bool
	}{
		{"second looks", func(s *scenario) { s.looks = true }, true}, {"plain lab, half of the marks", plain(0.5), true},
		{"plain lab, all marks", plain(1), true}, {"plain lab, no marks", plain(0.0002), false},
	} {
		add := func(name string, trial func(*world) trial, recall float64, changes []change, targets ...target) {
			s := realWorld(trial, recall, append([]change{lab.habits, withNodes(nodesPerLine)}, changes...)...)
			for _, t := range targets {
				if !lab.promised {
					t.most = none
				}
				rows = append(rows, row{"Holds, " + lab.words + ": " + name, s, t.figure, t.most})
			}
		}
		// either chooses the target for this lab.
		either := func(withLooks, without float64) float64 {
			if realWorld(nil, 0, lab.habits).looks {
				return withLooks
			}
			return without
		}
		fall := func(name string, recall, hold, withdraw float64, changes ...change) {
			add(name, fleetDay, recall, append(changes, turningBad), target{minutesToHold, hold}, target{minutesToWithdraw, withdraw}, target{neverHeld, none})
		}
		// These end at the hold, and leave out the sound plants, so that hundreds of runs take minutes.
		timeToHold := func(name string, recall, most float64, changes ...change) {
			add("time to hold "+name, fleetDay, recall, append(changes, turningBad, untilHeld), target{minutesToHold, either(most, none)}, target{oracleToHold, none}, target{neverHeld, none})
		}
		timeToHold("the fleet at 0.90", 0.90, 3)
		timeToHold("a plant at 0.90", 0.90, 12, onePlant, alone)
		timeToHold("a line at 0.90", 0.90, 80, oneLine, alone)
		timeToHold("one node of six at 0.50", 0.50, 60, oneLine, alone, withNodes(6), onLastNode)
		timeToHold("a variant on one node in six at 0.50", 0.50, none, onePlant, alone, withNodes(6), onLastNode, withVariants)
		soundShift := afterPromotion(wave{}, shift)
		add("one plant's sound shift", soundShift, 0.98, []change{alone, closely}, target{rolledBack, 1}, target{tripped, none}, target{falselyHeld, 0.5})
		add("one plant's shift of drift, where inspectors lean", soundShift, 0.98, []change{alone, closely, driftingRejects, leaning},
			target{rolledBack, 1}, target{tripped, none}, target{falselyHeld, none})
		fall("the fleet falls to 0.90", 0.90, 7, either(13, 15))
		fall("the fleet falls to 0.50", 0.50, 1, 5)
		fall("the fleet passes everything", 0, 1, 4, passesAll)
		fall("a plant falls to 0.90", 0.90, either(25, 50), either(60, 150), onePlant)
		fall("a plant falls to 0.50", 0.50, either(8, 10), either(20, 30), onePlant)
		fall("a plant passes everything", 0, 1, 10, onePlant, passesAll)
		fall("a line passes everything", 0, 8, either(70, none), oneLine, passesAll)
		fall("a line goes blind", 0, either(25, 60), either(80, none), oneLine)
		fall("a line falls to 0.90", 0.90, either(240, 1440), either(720, none), oneLine)
		fall("the fleet goes blind to a class", 0.98, none, none, func(s *scenario) { s.blind = true })
		fall("good parts an hour late, as the fleet falls to 0.90", 0.90, none, none, goodsAnHourLate)
		ships := []target{{minutesToPass, none}, {minutesToLastLine, either(200, 350)}, {rolledBack, 1}}
		add("ship an equal model", wholeRollout, 0.98, []change{everyHalfMinute}, ships...)
		add("ship one with half the false rejects", wholeRollout, 0.98, []change{everyHalfMinute, rejecting(0.00125)}, ships...)
		add("keep a sound model", wholeRollout, 0.98, nil, target{rolledBack, 1}, target{notShipped, 1})
		add("keep one with half the false rejects, where inspectors lean", wholeRollout, 0.98, []change{leaning, rejecting(0.00125)}, target{rolledBack, 1})
		add("stop recall 0.90", wholeRollout, 0.90, []change{everyHalfMinute}, target{minutesToWithdraw, none}, target{served, 1})
		add("stop recall 0.96", wholeRollout, 0.96, nil, target{passed, 5})
		add("stop a model that is blind on one line", wholeRollout, 0, []change{onlyIn("p24/l25")}, target{passed, 1}, target{served, 1})
		add("steered, sound", wholeRollout, 0.98, []change{steered}, target{rolledBack, 1}, target{notShipped, none})
		add("steered, one line blind", wholeRollout, 0, []change{steered, onlyIn("p24/l25")}, target{passed, 1}, target{served, 1})
		add("a sound week", fleetWeek, 0.98, []change{allWeek}, target{rolledBack, 1}, target{falselyHeld, 0.5})
		add("a week of drift, where inspectors lean", fleetWeek, 0.98, []change{allWeek, driftingRejects, leaning}, target{rolledBack, 1}, target{falselyHeld, none})
		add("the same, where they lean by up to five points", fleetWeek, 0.98, []change{allWeek, driftingRejects, leaning, byShift}, target{rolledBack, none})
	}
	return rows
}
