package linewatch

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

var fleetLines = flag.Int("lines", 0, "simulate a month on so many lines of each kind, and print the false alarms and the times to notice")
var firstSeed = flag.Int("seed", 0, "the seed of the first of those lines")

const day = 24 * time.Hour

// kind is a kind of line. Its defect rate lies between 0.01% and 0.5%, and moves fourfold about once a spell.
type kind struct {
	name string
	// speed is in parts a second, and run the mean length of a run of defects.
	speed, run   float64
	falseRejects float64
	spell        time.Duration
	// bothDrift moves the false rejects with the defects.
	bothDrift bool
	// lots is the deviation of each shift's frames from the usual, and heavyTails draws it from Student's t with four degrees.
	lots       float64
	heavyTails bool
	// audits is the share of passed parts that get a label, and wrong the share of wrong labels.
	audits, wrong float64
	// weekdays has the line run two shifts on five days. All have three breaks a shift.
	weekdays bool
}

func kinds() []kind {
	like := func(name string, change func(*kind)) kind {
		k := kind{name: name, speed: 40, run: 20, falseRejects: 0.0025, spell: day, lots: 0.05, audits: 0.0002, wrong: 0.02}
		change(&k)
		return k
	}
	return []kind{
		like("usual", func(*kind) {}),
		like("single defects, second looks, 1% audits", func(k *kind) { k.run, k.wrong, k.audits, k.spell = 1, 0.0004, 0.01, time.Hour/2 }),
		like("few false rejects", func(k *kind) { k.falseRejects, k.wrong, k.spell = 0.0002, 0.0004, 3*day }),
		like("both rates drift for weeks", func(k *kind) { k.bothDrift, k.spell, k.run = true, 7*day, 1 }),
		like("lots vary 10%", func(k *kind) { k.lots = 0.1 }),
		like("lots vary 10%, heavy tails", func(k *kind) { k.lots, k.heavyTails = 0.1, true }),
		like("2 parts a second, weekdays", func(k *kind) { k.speed, k.weekdays = 2, true }),
		like("a part in 10 s, weekdays", func(k *kind) { k.speed, k.weekdays, k.falseRejects = 0.1, true, 0.01 }),
	}
}

// harm is a fault. The factors are on the contrast, on the odds that scores give, and on the false rejects.
type harm struct {
	name                                   string
	contrast, scores, falseRejects, recall float64
}

var harms = []harm{
	{"frames fade to 35%", 0.35, 1, 1, 0.02},
	{"scores collapse", 1, 0.001, 1, 0.02},
	{"rejects stop", 1, 1, 0, 0},
	{"half are rejected", 1, 1, 1e6, 0.98},
	{"only recall falls", 1, 1, 1, 0.02},
}

// simLine makes a line's counts for a step at a time, without its single parts.
type simLine struct {
	kind
	*rand.Rand
	track Track
	now   time.Duration
	harm  harm
	// defects is the line's middle rate, and drift the present factor on it.
	defects, drift float64
	// inRun is how many defects of a run are still to come, and caught whether the model sees them.
	inRun  float64
	caught bool
	// lot and release are the present shift's and week's factors on the frames' features, the scores and the false rejects.
	lot               [features + 1]float64
	scale, falseShare float64
	expected          [features + 1]Histogram
	version           plan.Version
	// unseen counts the parts since frames were last sent, which was at looked.
	unseen float64
	looked time.Duration
	lab    []dueLabel
	delay  time.Duration
	alarms []health.Sign
}

type dueLabel struct {
	Label
	due time.Duration
}

// Verdicts are counted as often as nodes do it. Frames and scores come only every lookEvery, which keeps a month short.
const simStep, lookEvery = CountEvery, longestGap

func newSimLine(k kind, seed int) *simLine {
	l := &simLine{kind: k, Rand: rand.New(rand.NewPCG(uint64(seed), 7)), drift: 0.5, harm: harm{"", 1, 1, 1, 0.98}}
	l.defects, l.delay = 0.0001*math.Pow(50, l.Float64()), time.Duration(float64(5*time.Minute)*math.Pow(48, l.Float64()))
	return l
}

func (l *simLine) poisson(mean float64) (n float64) {
	if mean > 50 {
		return max(0, math.Round(mean+math.Sqrt(mean)*l.NormFloat64()))
	}
	for t := l.ExpFloat64(); t < mean; t += l.ExpFloat64() {
		n++
	}
	return n
}

func (l *simLine) newLot() {
	for f := range l.lot {
		z := l.NormFloat64()
		if l.heavyTails {
			z /= math.Sqrt((l.ExpFloat64() + l.ExpFloat64()) / 2)
		}
		l.lot[f] = math.Exp(l.lots * z)
	}
	// Scores are far less steady than frames: a lot moves them by half of their own spread.
	l.lot[features] = math.Exp(0.5 * l.NormFloat64())
	l.expected = [features + 1]Histogram{}
}

// histogram has n values of a feature, or with f equal to features, n scores.
func (l *simLine) histogram(f Feature, n float64) (h Histogram) {
	middle, spread := 50*l.lot[f], 0.08
	switch f {
	case Contrast:
		middle *= l.harm.contrast
	case features:
		middle, spread = l.scale*l.lot[f]*l.harm.scores, 1
	default:
	}
	draw := func(h *Histogram, n int) {
		for range n {
			h.put(binOf(middle*math.Exp(spread*l.NormFloat64())), 1)
		}
	}
	const many = 100
	if n < many {
		draw(&h, int(n))
		return h
	}
	if l.expected[f] == nil {
		draw(&l.expected[f], int(n))
	}
	// A fast line sends the same sample all through a shift. The watch only adds and weighs them.
	return l.expected[f]
}

func (l *simLine) running() bool {
	inShift := l.now % (8 * time.Hour)
	onBreak := inShift > 2*time.Hour && inShift%(2*time.Hour) < 15*time.Minute
	return !onBreak && (!l.weekdays || l.now%(7*day) < 5*day && l.now%day < 16*time.Hour)
}

func (l *simLine) label(n, share float64, rejected, defective bool) {
	for range int(min(n, l.poisson(n*share))) {
		judged := time.Unix(0, 0).Add(l.now + time.Duration(l.Float64()*float64(simStep)))
		l.lab = append(l.lab, dueLabel{Label{judged, rejected, defective != (l.Float64() < l.wrong)}, l.now + l.delay})
	}
}

// produce returns how many of the parts are caught and missed defects.
func (l *simLine) produce(parts float64) (caught, missed float64) {
	for left := parts; left > 0; {
		if l.inRun == 0 {
			if left -= math.Floor(l.ExpFloat64() * l.run / (l.defects * l.drift)); left <= 0 {
				break
			}
			l.inRun, l.caught = math.Ceil(l.ExpFloat64()*(l.run-1)+1e-9), l.Float64() < l.harm.recall
		}
		n := min(left, l.inRun)
		left, l.inRun = left-n, l.inRun-n
		if l.caught {
			caught += n
		} else {
			missed += n
		}
	}
	return caught, missed
}

func (l *simLine) step() {
	if l.now%(7*day) == 0 {
		l.version = plan.Version(fmt.Sprint("v", int(l.now/(7*day))))
		l.scale, l.falseShare = 0.001*math.Exp(l.NormFloat64()), math.Pow(3, l.Float64()-0.5)
	}
	if l.now%(8*time.Hour) == 0 {
		l.newLot()
	}
	if l.Float64() < float64(simStep)/float64(l.spell) {
		l.drift = 1 / l.drift
	}
	wall := time.Unix(0, 0).Add(l.now)
	if parts := math.Floor(l.speed*simStep.Seconds() + l.Float64()); l.running() && parts > 0 {
		caught, missed := l.produce(parts)
		share := l.falseRejects * l.falseShare
		if l.bothDrift {
			share *= l.drift
		}
		good := parts - caught - missed
		refused := min(good, l.poisson(good*min(0.5, share*l.harm.falseRejects)))
		l.label(caught, 0.9, true, true)
		l.label(min(refused, 10), 0.9, true, false)
		l.label(missed, l.audits, false, true)
		l.label(good-refused, l.audits, false, false)
		verdicts := &VerdictCounts{Parts: parts, Rejects: caught + refused}
		counts := Counts{Verdicts: map[plan.Version]*VerdictCounts{l.version: verdicts}}
		if l.unseen += parts; l.now-l.looked >= lookEvery {
			counts.Frames = map[string]*FrameCounts{"": {}}
			for f := range features {
				counts.Frames[""].Passed[f] = l.histogram(f, l.unseen)
			}
			verdicts.Scores, l.unseen, l.looked = l.histogram(features, l.unseen), 0, l.now
		}
		l.track.Add(l.now+simStep, wall, counts)
	}
	for len(l.lab) > 0 && l.lab[0].due <= l.now {
		l.track.Label(l.now, l.lab[0].Label)
		l.lab = l.lab[1:]
	}
	l.track.WeighLabels(l.now, wall)
	l.now += simStep
}

// work runs a sound line. A person accepts each alarm that has stood for half an hour.
func (l *simLine) work(d time.Duration) {
	for until := l.now + d; l.now < until; {
		l.step()
		wall := time.Unix(0, 0).Add(l.now)
		for _, a := range l.track.Alarms() {
			if stood := wall.Sub(a.Since); stood == simStep {
				l.alarms = append(l.alarms, a.Sign)
			} else if stood > time.Hour/2 {
				l.track.Record(Entry{ID: wall.String(), Time: wall})
			}
		}
	}
}

// notice returns for how long the line runs with the fault before an alarm, and its sign.
func (l *simLine) notice(h harm, limit time.Duration) (took time.Duration, _ health.Sign) {
	l.harm, l.expected = h, [features + 1]Histogram{}
	for began := l.now; l.now-began < limit; {
		if l.running() {
			took += simStep
		}
		if l.step(); len(l.track.Alarms()) > 0 {
			return took, l.track.Alarms()[0].Sign
		}
	}
	return math.MaxInt64, ""
}

func TestSoundLinesOfEveryKindRaiseNoAlarmInADay(t *testing.T) {
	for i, k := range kinds() {
		l := newSimLine(k, i)
		if l.work(day); len(l.alarms) > 0 {
			t.Errorf("%s: %v", k.name, l.alarms)
		}
	}
}

func TestFaultsThatLeaveTheFramesAloneAreNamed(t *testing.T) {
	audited := kinds()[1]
	for i, want := range map[int]struct {
		sign   health.Sign
		within time.Duration
	}{
		1: {health.ScoresShifted, time.Minute},
		2: {health.RejectsFell, 15 * time.Minute},
		3: {health.RejectsSurged, 2 * time.Minute},
		4: {health.RecallFell, 6 * time.Hour},
	} {
		l := newSimLine(audited, 1)
		l.defects = 0.003
		l.work(12*time.Hour + time.Hour/2)
		if _, sign := l.notice(harms[i], want.within+l.delay*time.Duration(i/4)); sign != want.sign {
			t.Errorf("%s: the alarm is %q", harms[i].name, sign)
		}
		l.track.Record(Entry{ID: "1"})
		if _, sign := l.notice(harms[i], time.Hour); sign != "" {
			t.Errorf("%s: once that is accepted, the alarm is %q", harms[i].name, sign)
		}
	}
}

func TestRejectsThatInspectorsStopConfirmingAreNamedWithoutAudits(t *testing.T) {
	k := kinds()[1]
	k.audits, k.falseRejects = 0, 0.01
	l := newSimLine(k, 1)
	l.defects = 0.003
	l.work(12 * time.Hour)
	if _, sign := l.notice(harms[4], 12*time.Hour); sign != health.DefectsFell {
		t.Errorf("the alarm is %q", sign)
	}
}

func TestASurgeOfDefectsAtTheSameRecallIsNoFallInRecall(t *testing.T) {
	k := kinds()[1]
	k.audits, k.wrong, k.spell = 0.25, 0, 1000*day
	l := newSimLine(k, 1)
	l.defects = 0.01
	l.work(12 * time.Hour)
	l.defects *= 10
	if l.work(6 * time.Hour); len(l.alarms) > 0 {
		t.Errorf("the alarms were %v", l.alarms)
	}
}

// TestFleetFigures gives the manual's figures.
func TestFleetFigures(t *testing.T) {
	if *fleetLines == 0 {
		t.Skip("it takes minutes: give -lines")
	}
	for _, k := range kinds() {
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			signs, total := map[health.Sign]int{}, 0
			for seed := range *fleetLines {
				l := newSimLine(k, *firstSeed+seed)
				l.work(30 * day)
				for _, sign := range l.alarms {
					signs[sign]++
					total++
				}
			}
			t.Logf("%d false alarms, %.3f a line and month: %v", total, float64(total)/float64(*fleetLines), signs)
			const tries = 11
			for _, h := range harms {
				var times []time.Duration
				for seed := range tries {
					l := newSimLine(k, *firstSeed+seed)
					l.work(2*day + time.Hour)
					took, _ := l.notice(h, 2*day)
					times = append(times, took)
				}
				slices.SortFunc(times, cmp.Compare)
				t.Logf("%s: median %s, slowest %s", h.name, timeToNotice(times[tries/2]), timeToNotice(times[tries-1]))
			}
		})
	}
}

func timeToNotice(d time.Duration) string {
	if d == math.MaxInt64 {
		return "over 2 days"
	}
	return d.String()
}
