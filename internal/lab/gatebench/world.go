package gatebench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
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
	// skew is how far the clocks of a line's nodes differ.
	skew = time.Second
)

// plant is what a site agent holds.
type plant struct {
	lines []*line
	watch gate.Watch
	wire  gate.Tripwire
	// tripped says that the tripwire has returned the plant to shadow for this wave.
	tripped bool
}

// line is a stream of parts. Only those that are defective or rejected are drawn one by one.
type line struct {
	id    fleet.LineID
	plant *plant
	// next is the position of the next such part.
	next    int64
	windows gate.Windows
	// reported is what HQ last heard. It also keeps the shorter windows from before they lengthened.
	reported, shorter []health.Tally
	// waiting holds the labels, so many in all, that have yet to enter the tallies ten at a time.
	waiting []label
	labels  int64
}

// label is a label on its way, or with audits above zero, that many on good parts that both versions passed.
type label struct {
	line      *line
	period    gate.Period
	part      gate.Part
	at        time.Time
	defective bool
	audits    int64
}

// world is one run of a scenario.
type world struct {
	*scenario
	random *rand.Rand
	plants []*plant
	now    int
	// pending holds the labels due at each step, in a ring.
	pending [][]label
	// drifted and surging say which spell the fleet is in until spellEnds.
	drifted, surging bool
	spellEnds        int

	wave      int
	shadow    bool
	threshold thresholdGate
	// defects counts the labelled defects so far, and lost the defects that only the incumbent rejected. Those in
	// shipped left the station.
	defects, lost, shipped int
	// proof says that a plant's watch has called for a rollback.
	proof bool
}

func newWorld(s *scenario, random *rand.Rand) *world {
	longest := max(s.labels.rejects.delay, s.labels.reinspect.delay, s.labels.passes.delay)
	w := &world{scenario: s, random: random, pending: make([][]label, longest/s.step+1), surging: random.IntN(2) == 0}
	for range plants {
		w.plants = append(w.plants, &plant{})
	}
	return w
}

// widen gives the candidate to the first lines of the first plants.
func (w *world) widen(plants, lines int) {
	for i, p := range w.plants[:plants] {
		p.tripped = false
		for len(p.lines) < lines {
			l := &line{id: lineID(i, len(p.lines)), plant: p}
			l.next = int64(w.now*partsPerSecond) + w.skip(w.defectRate+2*w.falseRejects)
			p.lines = append(p.lines, l)
		}
	}
}

func plantID(p int) string { return fmt.Sprintf("p%02d", p+1) }

func lineID(p, l int) fleet.LineID { return fleet.LineID(fmt.Sprintf("%s/l%02d", plantID(p), l+1)) }

// skip draws how many parts pass before the next one with the given chance.
func (w *world) skip(chance float64) int64 {
	return int64(w.random.ExpFloat64() / -math.Log1p(-chance))
}

// advance runs every line for one step, and delivers the labels that fall due.
func (w *world) advance() {
	if w.now >= w.spellEnds {
		w.spellEnds = w.now + 10*minute + w.random.IntN(30*minute)
		w.drifted, w.surging = w.random.IntN(3) == 0, !w.surging
	}
	for _, p := range w.plants {
		for _, l := range p.lines {
			w.produce(l)
		}
	}
	due := &w.pending[w.now/w.step%len(w.pending)]
	for _, l := range *due {
		w.deliver(l)
	}
	*due = (*due)[:0]
	w.now += w.step
	for _, p := range w.plants {
		w.proof = w.proof || len(p.lines) > 0 && p.watch.Loss() != nil
	}
}

// recalls returns the two versions' recall on the line at present.
func (w *world) recalls(l *line) (candidate, incumbent float64) {
	if w.drifts && w.drifted {
		return driftedRecall, driftedRecall
	}
	if w.now < w.soundUntil || w.only != "" && !w.only.Covers(string(l.id)) {
		return incumbentRecall, incumbentRecall
	}
	return w.recall, incumbentRecall
}

func (w *world) produce(l *line) {
	runs := w.defectRate / float64(w.runLength)
	if w.surges && w.surging {
		runs *= 4
	}
	byCandidate := w.falseRejects
	if w.recall == 0 {
		byCandidate = 0
	}
	rejects := w.falseRejects + byCandidate*(1-w.falseRejects)
	candidate, incumbent := w.recalls(l)
	quiet := int64(w.step * partsPerSecond)
	for end := int64((w.now + w.step) * partsPerSecond); l.next < end; l.next += 1 + w.skip(runs+rejects) {
		draw := w.random.Float64() * (runs + rejects)
		part, parts := gate.Part{Position: l.next, Candidate: gate.Reject, Incumbent: gate.Pass}, 1
		switch {
		case draw < runs*w.hard:
			part.Candidate, parts = gate.Pass, w.runLength
		case draw < runs:
			part.Candidate, part.Incumbent, parts = w.opinion(candidate/(1-w.hard)), w.opinion(incumbent/(1-w.hard)), w.runLength
		case draw < runs+w.falseRejects:
			part.Candidate, part.Incumbent = w.opinion(byCandidate), gate.Reject
		}
		for range parts {
			w.judge(l, part, draw < runs)
			l.next = part.Position
			part.Position += w.runStride
			quiet--
		}
	}
	l.windows.At(w.period()).Counts.Neither.Judged += quiet
	agreed := gate.Part{Candidate: gate.Pass, Incumbent: gate.Pass}
	l.plant.watch.Judge(l.id, agreed, timeOf(int64(w.now*partsPerSecond)), quiet/2)
	l.plant.watch.Judge(l.id, agreed, timeOf(int64((w.now+w.step)*partsPerSecond)-1), quiet-quiet/2)
	if audits := int64(float64(quiet)*w.labels.passes.share + w.random.Float64()); audits > 0 {
		w.send(label{line: l, period: w.period(), audits: audits}, w.labels.passes)
	}
}

func (w *world) period() gate.Period {
	return gate.Period{Wave: w.wave, Window: gate.WindowOf(time.Unix(int64(w.now), 0))}
}

func timeOf(position int64) time.Time { return time.UnixMilli(position * 1000 / partsPerSecond) }

// arrival returns a part's place in the order that the site agent sees: the line's nodes take parts in turn, and each
// hands in its share of a batch at once.
func (w *world) arrival(position int64) int64 {
	within := position % w.batch
	return position - within + within%nodesPerLine*(w.batch/nodesPerLine) + within/nodesPerLine
}

func (w *world) opinion(rejects float64) gate.Opinion {
	if w.random.Float64() < rejects {
		return gate.Reject
	}
	return gate.Pass
}

func (w *world) judge(l *line, part gate.Part, defective bool) {
	// The node's clock is off by its share of the skew.
	at := timeOf(part.Position).Add(time.Duration(part.Position%nodesPerLine) * skew / nodesPerLine)
	part.Position = w.arrival(part.Position)
	shadow := w.shadow || l.plant.tripped
	lost := defective && part.Candidate == gate.Pass && part.Incumbent == gate.Reject
	if w.shed > 0 && w.random.Float64() < w.shed {
		part.Incumbent = gate.NoOpinion
	}
	verdict, second := part.Candidate, part.Incumbent
	if shadow {
		verdict, second = second, verdict
	}
	reinspect := gate.Reinspect(verdict, second)
	if lost && verdict == gate.Pass && (!reinspect || !w.diverts) {
		w.shipped++
	}
	if lost {
		w.lost++
	}
	l.windows.At(w.period()).Judge(part)
	l.plant.watch.Judge(l.id, part, at, 1)
	if !shadow && l.plant.wire.Judge(l.id, part) != nil {
		l.plant.tripped, l.plant.wire = true, gate.Tripwire{}
	}
	by := w.labels.passes
	if verdict == gate.Reject {
		by = w.labels.rejects
	} else if reinspect {
		by = w.labels.reinspect
	}
	if w.random.Float64() < by.share {
		w.send(label{line: l, period: w.period(), part: part, at: at, defective: defective}, by)
	}
}

func (w *world) send(l label, by labelling) {
	due := &w.pending[(w.now+by.delay)/w.step%len(w.pending)]
	*due = append(*due, l)
}

func (w *world) deliver(l label) {
	if l.line.take(l); l.audits > 0 {
		return
	}
	l.line.plant.watch.Label(l.line.id, l.part, l.at, l.defective)
	if l.defective {
		w.defects++
		w.threshold.observe(l.part.Candidate == gate.Reject, w.defects, w.lost)
	}
}

// take holds labels back as a site agent does.
func (l *line) take(next label) {
	const step = 10
	l.waiting = append(l.waiting, next)
	if l.labels += max(1, next.audits); l.labels < step {
		return
	}
	for _, each := range l.waiting {
		counter := l.windows.At(each.period)
		counter.Label(each.part, each.defective)
		counter.Counts.Neither.Labelled += each.audits
	}
	l.waiting, l.labels = l.waiting[:0], 0
}
