package gatebench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// The simulated fleet. Times are in seconds.
const (
	plants         = 24
	linesPerPlant  = 25
	nodesPerLine   = 5
	partsPerSecond = 40
	baselineRecall = 0.98
	minute         = 60
	hour           = 60 * minute
	day            = 24 * hour
	week           = 7 * day
)

// plant is what a site agent holds, and how its lab works.
type plant struct {
	id    fleet.PlantID
	lines []*line
	watch gate.Watch
	// release is how the candidate stands in its plan, or nil if that lacks it.
	release *gate.Release
	// delay is the mean time that its lab takes over a label, and wrong is the share of wrong labels in the current shift.
	delay int
	wrong float64
	// disagreements and rejects are the shares of those parts that the lab has time for.
	disagreements, rejects float64
}

type line struct {
	id         fleet.LineID
	plant      *plant
	defectRate float64
	// first is the wave that brought the candidate, and shadow says that the baseline still gives the verdicts.
	first  int
	shadow bool
	// share is how many of its parts go to nodes that run the candidate, and loaded is when the first of those was ready.
	share      float64
	loaded     int
	references referenceSet
	machines   []gate.Machine
	// held says that a hold has returned it to the baseline.
	held bool
	// next is the position of the next part that is drawn by itself.
	next int64
}

// lot is some like parts on their way to an inspector.
type lot struct {
	line      *line
	part      gate.Observation
	n         int64
	defective bool
	class     string
	// machines are those that may have judged them, and hypotheses is set where the version has turned bad.
	machines   []gate.Machine
	hypotheses *hypotheses
}

// world is one run of a scenario.
type world struct {
	*scenario
	random *rand.Rand
	plants []*plant
	now    int
	// stride is how far the next advance goes. It is a whole number of steps.
	stride int
	// pending holds the lots that are inspected at each step, in a ring.
	pending [][]lot
	// late holds the parts whose records have yet to reach the agent.
	late []stretch
	// arrivals is where a line of the uniform fleet sorts its records.
	arrivals []arrival
	// drifted and surging say which spell the fleet is in until spellEnds. Spells have their own random numbers, so that
	// plants which run one after the other can share them.
	drifted, surging bool
	spellEnds        int
	spells           *rand.Rand

	// bad covers the lines on which the candidate has its own recall, if not all do.
	bad       fleet.Scope
	wave      int
	pool      gate.Pool
	threshold thresholdGate
	// hq is HQ's state, release the candidate's, and epoch that of the plants' plans.
	hq      *rollout.State
	release plan.Release
	epoch   plan.Epoch
	// alarmed says that an alarm has held some scope, and served that the candidate has given verdicts where it is worse.
	alarmed, served bool
	// capped says that a plant has let such a line cap its marks.
	capped   bool
	agedAt   int
	reported map[fleet.LineID]health.References
	// defects counts the labelled defects so far, and lost the defects that only the baseline rejected. Those in
	// shipped left the station.
	defects, lost, shipped int
	// oracle is its ln odds so far, and oracleAfter the time that it took to hold the version, or zero.
	oracle      float64
	oracleAfter int
}

func newWorld(s *scenario, random *rand.Rand) *world {
	longest := max(s.labels.rejects.delay, s.labels.reinspect.delay, s.labels.passes.delay) + longestDelay*slowestLab + hour + s.goodsLate
	w := &world{scenario: s, random: random, stride: s.step, pending: make([][]lot, longest/s.step+2), bad: s.only}
	w.beginSpells(random.Uint64())
	for i := range plants {
		p := &plant{id: plantID(i), wrong: s.wrong, disagreements: 1, rejects: 1}
		if s.realistic {
			p.delay = int(w.between(fastestLab, slowestLab))
			for l := range linesPerPlant {
				p.lines = append(p.lines, &line{id: lineID(i, l), plant: p, defectRate: w.between(fewestDefects, mostDefects), machines: s.machinesOf(lineID(i, l))})
			}
			w.rememberLabels(p)
		}
		w.plants = append(w.plants, p)
	}
	if s.lastPlants > 0 {
		w.plants = w.plants[plants-s.lastPlants:]
	}
	return w
}

// rememberLabels gives a plant two days on which its lab has labelled the baseline's rejects.
func (w *world) rememberLabels(p *plant) {
	good, caught := w.falseRejects, 1.0
	if w.calibrated {
		good, caught = rejectsScale*good, recallScale
	}
	for _, l := range p.lines {
		for _, ago := range [...]int{2 * day, day} {
			for label, share := range map[gate.Label]float64{gate.Good: good, gate.Defective: l.defectRate * caught} {
				part := gate.Observation{Line: l.id, Trial: gate.Trial{New: baseline}, At: clock(-ago), Candidate: gate.Reject, Label: label}
				p.watch.UpdateMany(&gate.Observation{}, &part, int64(share*hour*partsPerSecond))
			}
		}
	}
}

func (w *world) beginSpells(seed uint64) {
	w.spells, w.spellEnds = rand.New(rand.NewPCG(seed, 0)), 0
	w.surging = w.spells.IntN(2) == 0
}

// between draws a number whose logarithm is uniform.
func (w *world) between(low, high float64) float64 {
	return low * math.Pow(high/low, w.random.Float64())
}

// widen gives the candidate to the first lines of the uniform fleet's first plants, and begins a wave.
func (w *world) widen(this wave) {
	w.wave++
	for i, p := range w.plants {
		for len(p.lines) < this.linesIn(i) {
			l := &line{id: lineID(i, len(p.lines)), plant: p, first: w.wave, defectRate: w.defectRate}
			l.next = int64(w.now*partsPerSecond) + w.skip(l.defectRate+2*w.falseRejects)
			p.lines = append(p.lines, l)
		}
		for _, l := range p.lines {
			l.shadow = this.shadow
		}
	}
	w.epoch = 0 // so that the plants that have joined get their plans too
	w.sendPlans()
}

func plantID(p int) fleet.PlantID { return fleet.PlantID(fmt.Sprintf("p%02d", p+1)) }

func lineID(p, l int) fleet.LineID { return fleet.LineID(fmt.Sprintf("%s/l%02d", plantID(p), l+1)) }

// advance runs every line for one stride, and delivers the labels that fall due.
func (w *world) advance() {
	if w.now >= w.spellEnds {
		w.spellEnds = w.now + 10*minute + w.spells.IntN(30*minute)
		w.drifted, w.surging = w.spells.IntN(3) == 0, !w.surging
	}
	for _, p := range w.plants {
		if w.realistic {
			w.runPlant(p)
			continue
		}
		for _, l := range p.lines {
			w.produce(l)
		}
	}
	w.catchUp()
	for end := w.now + w.stride; w.now < end; w.now += w.step {
		due := &w.pending[w.now/w.step%len(w.pending)]
		for i := 0; i < len(*due); i++ { // a second look may fall due in the same step
			w.inspect((*due)[i])
		}
		*due = (*due)[:0]
	}
}

// worse reports whether the candidate has its own recall on the line at present.
func (w *world) worse(l *line) bool {
	if w.mixed && kindOf(l.id, nodesPerLine-1) != rareKind {
		return false
	}
	return w.now >= w.soundUntil && (w.bad == "" || w.bad.Covers(string(l.id)))
}

// observe returns a part that the line has judged at the given time.
func (w *world) observe(l *line, at time.Time, ours, theirs gate.Opinion) gate.Observation {
	o := gate.Observation{
		Line: l.id, Trial: gate.Trial{New: candidate, Old: baseline}, Epoch: w.epoch, Wave: w.wave, At: at,
		Shadow: l.shadow && w.wave > 0 || l.held, Candidate: ours, Baseline: theirs,
	}
	if w.wave > 0 {
		o.Rollout = w.release.Since
	}
	return o
}

// opinions returns the part's verdict and its second opinion.
func opinions(o *gate.Observation) (verdict, second gate.Opinion) {
	if o.Shadow {
		return o.Baseline, o.Candidate
	}
	return o.Candidate, o.Baseline
}
