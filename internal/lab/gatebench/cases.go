package gatebench

import (
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// labelling is the share of one kind of part that gets a label, and how many seconds later.
type labelling struct {
	share float64
	delay int
}

// habits is how a plant labels the parts that its stations reject, those that carry reinspect, and the other passes.
type habits struct{ rejects, reinspect, passes labelling }

// driftedRecall is both versions' recall in a spell of other steel.
const driftedRecall = 0.92

// scenario is what happens on the lines.
type scenario struct {
	// steered says that an operator gives commands at random during the rollout.
	steered bool
	// calibrated says that the versions err as often, and as differently, as real ones.
	calibrated bool
	trial      func(*world) trial
	criteria   plan.Criteria
	// recall is the candidate's, on the lines in only if that is set, and after soundUntil. At zero it passes every part.
	recall     float64
	only       fleet.Scope
	soundUntil int
	// falseRejects is each version's rate.
	defectRate, falseRejects float64
	// hard is the share of defects that both versions miss for one reason. Otherwise they err independently, which gives
	// the most noise.
	hard float64
	// Defects come runLength at a time, runStride places apart, and get the same verdicts.
	runLength int
	runStride int64
	// Spells last 10 to 40 minutes. With drifts, one in three lowers both versions' recall. With surges, every other
	// one has four times the defects.
	drifts, surges bool
	labels         habits
	// followsMarks says that a run goes on after the promotion, for as long as the version serves where it is worse.
	followsMarks bool
	// diverts says that the stations hold back the parts that carry reinspect.
	diverts bool
	// shed is the share of the rejected and defective parts that get no second opinion, in a wave without shadow.
	shed float64
	// step is the time between two looks at the gate. That grows to a twentieth of the wave's age, but in a timed case only after a day.
	step  int
	timed bool

	// realistic marks the fleet whose lines and labs differ. The fields below are only for that.
	realistic                        bool
	baselineRecall, candidateRejects float64
	// nested says that one version rejects all that the other does, and blind that the candidate misses one class.
	nested, blind, rejectsDrift bool
	// wrong is the share of wrong labels. With shifts, each shift of each lab has its own share up to that. With leans,
	// it is half of that where the verdict is right, and three times as much where the verdict is wrong.
	wrong         float64
	shifts, leans bool
	// looks says that labs give second looks, and rests that lines are idle at night and at the weekend.
	looks, smallLabs, rests bool
	// oneSlot splits every line. With uneven, the half that keeps the baseline gets 20% more of the defects.
	oneSlot, uneven bool
	firstRollout    bool
	// fixedDelays makes every label take just its lab's mean delay.
	fixedDelays bool
	// goodsLate is how much later than its defects a lab sends the parts that it finds good.
	goodsLate int
	// fallenRejects is the share of its false rejects that the candidate keeps where it is worse, if that is set.
	fallenRejects *float64
	// references is the origin of every line's reference set, and the zero value is none. On stale ones the candidate is as
	// good as the baseline, whatever it does with live parts.
	references      gate.Origin
	staleReferences bool
	// badCanary puts the first canary line in the place of only.
	badCanary bool
	// patience is how long a wave may take before it counts as needing a person.
	patience int
	// lastPlants runs only so many, and endsWhenHeld no further than the hold. Both save time where one line is bad.
	// HQ does not judge a single plant, whose loss it would take for the fleet's.
	lastPlants   int
	endsWhenHeld bool
	// everyStep looks at a sound version after each step, so that no brief alarm is missed.
	everyStep bool
	// nodes is how many each line deals its parts to, or zero if the case does not tell them apart. With variants, the last has
	// one of its own. With onlyLastNode, the candidate is worse only there.
	nodes                  int
	variants, onlyLastNode bool
	// mixed is the fleet of five kinds.
	mixed bool
	// outlastsPause lets a paused rollout run on, for a figure that asks whether it is rolled back later.
	outlastsPause bool
}

// change makes a scenario differ from the usual one.
type change func(*scenario)

// usual returns the scenario in which each line has three defects a minute, and every part that a version rejects is
// labelled two minutes later.
func usual(trial func(*world) trial, recall float64, changes ...change) *scenario {
	all := labelling{1, 2 * minute}
	s := &scenario{
		trial: trial, recall: recall, defectRate: 0.00125, falseRejects: 0.0025, runLength: 1, runStride: 1, criteria: plan.DefaultCriteria(),
		labels: habits{all, all, labelling{0.02, 2 * minute}}, step: 30,
	}
	for _, c := range changes {
		c(s)
	}
	return s
}

func drifting(s *scenario) { s.drifts = true }

func surging(s *scenario) {
	s.surges = true
	s.labels.rejects.delay, s.labels.reinspect.delay, s.labels.passes.delay = 20*minute, 20*minute, 20*minute
}

// biased labels nine rejects in ten within a minute, and one pass in ten, reinspect or not, after ten minutes.
func biased(s *scenario) {
	audit := labelling{0.1, 10 * minute}
	s.labels, s.defectRate = habits{labelling{0.9, minute}, audit, audit}, 0.005
}

// sparse is biased with so few disagreements that many windows have none.
func sparse(s *scenario) {
	biased(s)
	s.defectRate, s.falseRejects, s.step = 0.001, 0, 2*minute
}

// slow gives a line six labels in ten minutes, an hour late: three defects, three false rejects and no audits.
func slow(s *scenario) {
	late := labelling{1, hour}
	s.labels, s.defectRate, s.falseRejects, s.step = habits{rejects: late, reinspect: late}, 0.000125, 0.0000625, 5*minute
}

// slowAndBiased labels only half of the parts that carry reinspect, and those later still.
func slowAndBiased(s *scenario) {
	slow(s)
	s.labels.reinspect = labelling{0.5, 2 * hour}
}

// slowAndSurging is slowAndBiased with jumps in the defect rate, which are then shorter than a window.
func slowAndSurging(s *scenario) {
	slowAndBiased(s)
	s.surges, s.defectRate = true, s.defectRate/2
}

func diverting(s *scenario) { s.diverts = true }

func pressed(s *scenario) { s.shed = 0.1 }

func inRuns(length int, stride int64) change {
	return func(s *scenario) { s.runLength, s.runStride = length, stride }
}

func onlyIn(scope fleet.Scope) change { return func(s *scenario) { s.only = scope } }

func afterSixHours(s *scenario) { s.soundUntil = 6 * hour }

func unlabelled(s *scenario) {
	s.labels, s.defectRate, s.falseRejects, s.step = habits{}, 0.02, 0.01, 1
}

// row is one figure to report. A negative target is none.
type row struct {
	name     string
	scenario *scenario
	figure   figure
	target   float64
}

const noTarget = -1

// uniformRows returns the cases of the fleet whose lines are alike, and whose labels are right.
func uniformRows() []row {
	six := wave{canaries: 3, lines: 2}
	waves := []wave{{0, 3, 2, true}, six, {1, 3, 2, false}, {6, 3, 2, false}, {plants, 3, 2, false}}
	promoted := afterPromotion(wave{canaries: 1, lines: 6}, day)
	rollout := through(waves, 1, len(waves))
	canary := through(waves[1:], 1, 1)
	lastWave := through(waves, len(waves), len(waves))
	steady, bad, slight := usual(rollout, 0.98), usual(canary, 0.90, everyFiveSeconds), usual(canary, 0.975)
	slowly := usual(canary, 0.98, slow, timed)
	return []row{
		{"Equal model, whole rollout: steady", steady, rolledBack, 1},
		{"Equal model, whole rollout: drifting", usual(rollout, 0.98, drifting), rolledBack, 1},
		{"Equal model, whole rollout: biased labels", usual(rollout, 0.98, biased), rolledBack, 1},
		{"Equal model, whole rollout: runs of 5", usual(rollout, 0.98, inRuns(5, 1)), rolledBack, 1},
		{"Equal model, whole rollout: steady", steady, tripped, noTarget},
		{"Equal model: runs of 20, every 4th part", usual(canary, 0.98, inRuns(20, 4), fourfold), rolledBack, noTarget},
		{"Equal model: runs of 100, every 4th part", usual(canary, 0.98, inRuns(100, 4), fourfold), rolledBack, noTarget},
		{"Equal model: defect rate changes fourfold", usual(canary, 0.98, surging), rolledBack, noTarget},
		{"Recall 0.96", usual(canary, 0.96), passed, 5},
		{"Recall 0.96: defect rate changes fourfold", usual(canary, 0.96, surging), passed, 5},
		{"Recall 0.96: biased labels", usual(canary, 0.96, biased), passed, 5},
		{"Recall 0.96: biased labels, few disagreements", usual(canary, 0.96, sparse), passed, 5},
		{"Recall 0.96: runs of 5", usual(canary, 0.96, inRuns(5, 1)), passed, 5},
		{"Recall 0.95", usual(canary, 0.95), passed, 0.5},
		{"One line of 6 at 0.90", usual(canary, 0.90, onlyIn("p02/l01"), timed), passed, 0.5},
		{"One line of 6 at 0.90: half the misses shared", usual(canary, 0.90, onlyIn("p02/l01"), timed, sharedMisses), passed, 0.5},
		{"One plant of 18 at 0.90", usual(lastWave, 0.90, onlyIn("p24")), passed, 0.5},
		{"One line of 6 at 0.95", usual(canary, 0.95, onlyIn("p02/l01")), passed, noTarget},
		{"Recall 0.975", slight, rolledBack, noTarget},
		{"Recall 0.95", usual(canary, 0.95, timed), labelsToStop, noTarget},
		{"Recall 0.90", bad, labelsToStop, 200},
		{"Recall 0.90: half the misses shared", usual(canary, 0.90, everyFiveSeconds, sharedMisses), labelsToStop, 200},
		{"Recall 0.50", usual(canary, 0.50, everyFiveSeconds), labelsToStop, 25},
		{"Equal model", usual(canary, 0.98, timed), labelsToPass, 1000},
		{"Equal model: half the misses shared", usual(canary, 0.98, timed, sharedMisses), labelsToPass, 1000},
		{"Slow labels: equal model", slowly, labelsToPass, noTarget},
		{"Slow labels: equal model", slowly, rolledBack, noTarget},
		{"Slow labels: recall 0.96", usual(canary, 0.96, slow), passed, 5},
		{"Slow labels: recall 0.96, biased", usual(canary, 0.96, slowAndBiased), passed, 5},
		{"Slow labels: recall 0.96, biased, fourfold", usual(canary, 0.96, slowAndSurging), passed, 5},
		{"Slow labels: equal model, biased, fourfold", usual(canary, 0.98, slowAndSurging), rolledBack, 1},
		{"Slow labels: recall 0.90", usual(canary, 0.90, slow, timed), labelsToStop, noTarget},
		{"Passes everything, no labels", usual(untilTripped(six), 0, unlabelled), slowestTrip, 30},
		{"Passes everything, no labels, a lone line", usual(untilTripped(wave{canaries: 1, lines: 1}), 0, unlabelled), slowestTrip, noTarget},
		{"Recall 0.90, shadow first", usual(rollout, 0.90), escaped, 0},
		{"Recall 0.90, no shadow, reinspect honoured", usual(canary, 0.90, everyFiveSeconds, diverting), escaped, 0},
		{"Recall 0.90, no shadow, reinspect honoured, 10% scored once", usual(canary, 0.90, everyFiveSeconds, diverting, pressed), escaped, noTarget},
		{"Recall 0.90, no shadow, reinspect ignored", bad, escaped, noTarget},
		{"After promotion, a day: equal model, runs of 5", usual(promoted, 0.98, inRuns(5, 1), atRest), watchAlarms, noTarget},
		{"After promotion, a day: equal model, runs of 20", usual(promoted, 0.98, inRuns(20, 4), fourfold, atRest), watchAlarms, noTarget},
		{"After promotion, a day: equal model, biased labels", usual(promoted, 0.98, sparse, atRest), watchAlarms, noTarget},
		{"After promotion: falls to 0.90", usual(promoted, 0.90, afterSixHours, atRest), labelsToAlarm, noTarget},
		{"After promotion: falls to 0.50", usual(promoted, 0.50, afterSixHours, fourfold, atRest), labelsToAlarm, noTarget},
	}
}

func everyFiveSeconds(s *scenario) { s.timed, s.step = true, 5 }

func sharedMisses(s *scenario) { s.hard = (1 - baselineRecall) / 2 }

func fourfold(s *scenario) { s.defectRate *= 4 }

func atRest(s *scenario) { s.step = minute }

func timed(s *scenario) { s.timed = true }
