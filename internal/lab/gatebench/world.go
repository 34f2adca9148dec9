package gatebench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

// The simulated fleet. Times are in seconds.
const (
	plants          = 24
	linesPerPlant   = 25
	nodesPerLine    = 4
	partsPerSecond  = 40
	incumbentRecall = 0.98
	minute          = 60
	hour            = 60 * minute
	day             = 24 * hour
	week            = 7 * day
)

// plant is what a site agent holds, and how its lab works.
type plant struct {
	id    fleet.PlantID
	lines []*line
	watch gate.Watch
	// tripped says that the tripwire has returned the plant to shadow for this wave.
	tripped     bool
	defectRates []float64
	// delay is added to that of every label, and wrong is the share of wrong labels in the current shift.
	delay int
	wrong float64
	// disagreements and rejects are the shares of those parts that the lab has time for.
	disagreements, rejects float64
}

type line struct {
	id         fleet.LineID
	plant      *plant
	defectRate float64
	first      int
	// tripped says that the line's own tripwire has returned it to shadow for this wave.
	tripped bool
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
}

// world is one run of a scenario.
type world struct {
	*scenario
	random *rand.Rand
	plants []*plant
	now    int
	// pending holds the lots that are inspected at each step, in a ring.
	pending [][]lot
	// drifted and surging say which spell the fleet is in until spellEnds.
	drifted, surging bool
	spellEnds        int

	wave      int
	shadow    bool
	pool      gate.Pool
	threshold thresholdGate
	// defects counts the labelled defects so far, and lost the defects that only the incumbent rejected. Those in
	// shipped left the station.
	defects, lost, shipped int
}

func newWorld(s *scenario, random *rand.Rand) *world {
	longest := max(s.labels.rejects.delay, s.labels.reinspect.delay, s.labels.passes.delay) + max(slowestLab, secondLookDelay)
	w := &world{scenario: s, random: random, pending: make([][]lot, longest/s.step+2), surging: random.IntN(2) == 0}
	for i := range plants {
		p := &plant{id: plantID(i), wrong: s.wrong, disagreements: 1, rejects: 1}
		if s.realistic {
			p.delay, p.defectRates = int(w.between(fastestLab, slowestLab)), w.drawDefectRates()
		}
		w.plants = append(w.plants, p)
	}
	return w
}

// between draws a number whose logarithm is uniform.
func (w *world) between(low, high float64) float64 {
	return low * math.Pow(high/low, w.random.Float64())
}

// widen gives the candidate to the first lines of the first plants, and begins a wave.
func (w *world) widen(this wave) {
	w.wave, w.shadow = w.wave+1, this.shadow
	for i, p := range w.plants {
		for len(p.lines) < this.linesIn(i) {
			l := &line{id: lineID(i, len(p.lines)), plant: p, first: w.wave, defectRate: w.defectRate}
			if w.realistic {
				l.defectRate = p.defectRates[len(p.lines)]
			}
			l.next = int64(w.now*partsPerSecond) + w.skip(l.defectRate+2*w.falseRejects)
			p.lines = append(p.lines, l)
		}
		p.tripped = false
		for _, l := range p.lines {
			l.tripped = false
		}
	}
}

func plantID(p int) fleet.PlantID { return fleet.PlantID(fmt.Sprintf("p%02d", p+1)) }

func lineID(p, l int) fleet.LineID { return fleet.LineID(fmt.Sprintf("%s/l%02d", plantID(p), l+1)) }

// advance runs every line for one step, and delivers the labels that fall due.
func (w *world) advance() {
	if w.now >= w.spellEnds {
		w.spellEnds = w.now + 10*minute + w.random.IntN(30*minute)
		w.drifted, w.surging = w.random.IntN(3) == 0, !w.surging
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
	due := &w.pending[w.now/w.step%len(w.pending)]
	for i := 0; i < len(*due); i++ { // a second look may fall due in the same step
		w.inspect((*due)[i])
	}
	*due = (*due)[:0]
	w.now += w.step
}

// worse reports whether the candidate has its own recall on the line at present.
func (w *world) worse(l *line) bool {
	return w.now >= w.soundUntil && (w.only == "" || w.only.Covers(string(l.id)))
}

// observe returns a part that the line has judged at the given time.
func (w *world) observe(l *line, at time.Time, candidate, incumbent gate.Opinion) gate.Observation {
	return gate.Observation{
		Line: l.id, Wave: w.wave, At: at, Shadow: w.shadow || l.tripped || l.plant.tripped, Candidate: candidate, Incumbent: incumbent,
	}
}

// opinions returns the part's verdict and its second opinion.
func opinions(o *gate.Observation) (verdict, second gate.Opinion) {
	if o.Shadow {
		return o.Incumbent, o.Candidate
	}
	return o.Candidate, o.Incumbent
}

// send gives the lab its share of a lot that has just been judged.
func (w *world) send(l lot) {
	verdict, second := opinions(&l.part)
	by := w.labels.passes
	if verdict == gate.Reject {
		by = w.labels.rejects
	} else if gate.Reinspect(verdict, second) {
		by = w.labels.reinspect
	}
	switch l.part.Want() {
	case gate.WantDisagreement:
		by.share *= l.line.plant.disagreements
	case gate.WantReject:
		by.share *= l.line.plant.rejects
	case gate.WantNothing, gate.WantSecondLook:
	}
	l.n = w.binomial(l.n, by.share)
	w.schedule(l, by.delay+l.line.plant.delay)
}

func (w *world) schedule(l lot, delay int) {
	if l.n > 0 {
		due := &w.pending[(w.now+delay)/w.step%len(w.pending)]
		*due = append(*due, l)
	}
}

// inspect gives a lot its labels, or its second looks if it has those already.
func (w *world) inspect(l lot) {
	first := l.part.Label == gate.Unlabelled
	wrong := l.line.plant.wrong
	if verdict, _ := opinions(&l.part); first && w.leans {
		wrong /= 2
		if (verdict == gate.Reject) != l.defective {
			wrong *= 3
		}
	}
	mistaken := w.binomial(l.n, wrong)
	w.label(l, l.n-mistaken, l.defective)
	w.label(l, mistaken, !l.defective)
}

// label finds n of the lot's parts defective or good.
func (w *world) label(l lot, n int64, defective bool) {
	if n == 0 {
		return
	}
	before := l.part
	if before.Label != gate.Unlabelled {
		l.part.SecondLook = gate.LabelOf(defective)
		l.line.plant.watch.UpdateMany(&before, &l.part, n)
		return
	}
	l.part.Label = gate.LabelOf(defective)
	if defective && w.blind {
		l.part.Class = l.class
	}
	if n == 1 && !w.realistic {
		l.line.plant.watch.Update(before, l.part)
	} else {
		l.line.plant.watch.UpdateMany(&before, &l.part, n)
	}
	if defective {
		w.defects += int(n)
	}
	if defective && !w.realistic {
		w.threshold.observe(l.part.Candidate == gate.Reject, w.defects, w.lost)
	}
	if w.looks && l.part.Want() == gate.WantSecondLook {
		l.n = n
		w.schedule(l, secondLookDelay)
	}
}
