package gatebench

import (
	"slices"
	"time"

	"kestrel/internal/gate"
)

// The realistic fleet. Its lines' defect rates and its labs' delays are spread evenly on a logarithmic scale.
const (
	fewestDefects, mostDefects = 0.0001, 0.005
	fastestLab, slowestLab     = 5 * minute, 4 * hour
	secondLookDelay            = 2 * minute
	shift                      = 8 * hour
	// smallLab is the labels that a small lab gives its plant in an hour.
	smallLab = 600
	// rareShare is the share of defects that are of the class which a blind candidate never catches.
	rareShare   = 0.05
	rare, other = "crack", "burr"
)

// drawDefectRates returns those of a plant's lines. The canaries come first: the default waves take the lines on which
// earlier rollouts found the most defects, which a fleet's first rollout cannot know.
func (w *world) drawDefectRates() []float64 {
	const canaries = 2
	rates := make([]float64, linesPerPlant)
	for i := range rates {
		rates[i] = w.between(fewestDefects, mostDefects)
	}
	for i := 0; i < canaries && !w.firstRollout; i++ {
		most := i + slices.Index(rates[i:], slices.Max(rates[i:]))
		rates[i], rates[most] = rates[most], rates[i]
	}
	return rates
}

// chances holds the share of parts that both versions reject, and that only one does.
type chances struct{ both, onlyIncumbent, onlyCandidate float64 }

// paired returns the chances of an error by each version, half of the smaller being shared. With nested, all of it is.
func paired(candidate, incumbent float64, nested bool) chances {
	shared := min(candidate, incumbent)
	if !nested {
		shared /= 2
		shared += (candidate - shared) * (incumbent - shared) / (1 - shared)
	}
	return chances{shared, incumbent - shared, candidate - shared}
}

// caught returns the chances of a defect, from the versions' recalls.
func caught(candidate, incumbent float64, nested bool) chances {
	missed := paired(1-candidate, 1-incumbent, nested)
	return chances{1 - missed.both - missed.onlyIncumbent - missed.onlyCandidate, missed.onlyCandidate, missed.onlyIncumbent}
}

// idle reports whether it is night or the weekend, for a fleet that rests then. Runs begin on a Monday morning.
func (w *world) idle() bool { return w.rests && (w.now%day >= 2*shift || w.now%week >= 5*day) }

// runPlant runs a plant of the realistic fleet for one step. It draws only how many parts of each kind there are.
func (w *world) runPlant(p *plant) {
	if w.shifts && (w.now+p.delay)%shift < w.step {
		p.wrong = w.wrong * w.random.Float64()
	}
	if w.idle() {
		return
	}
	rejects := w.candidateRejects
	if w.rejectsDrift {
		rejects *= 1 + 0.2*float64(w.spellEnds%3-1)
	}
	good := paired(rejects, w.falseRejects, w.nested)
	if w.smallLabs {
		w.ration(p, good)
	}
	for _, l := range p.lines {
		recall := w.incumbentRecall
		if w.worse(l) {
			recall = w.recall
		}
		parts := int64(w.step * partsPerSecond)
		defects := w.binomial(parts, l.defectRate)
		var blindTo int64
		if w.blind {
			blindTo = w.binomial(defects, rareShare)
		}
		class := other
		if w.blind && w.random.Float64() < rareShare {
			class = rare // what an inspector names if a good part is taken for defective
		}
		var judged [3][3]int64
		w.deal(lot{line: l, n: parts - defects, class: class}, good, &judged)
		w.deal(lot{line: l, n: defects - blindTo, defective: true, class: other}, caught(recall, w.incumbentRecall, w.nested), &judged)
		w.deal(lot{line: l, n: blindTo, defective: true, class: rare}, chances{onlyIncumbent: w.incumbentRecall}, &judged)
		if !w.promoted && !w.oneSlot {
			w.tripWire(l, judged)
		}
	}
}

// ration shares out a small lab's labels as gate.Queue does: nine in ten go to disagreements, while those last.
func (w *world) ration(p *plant, good chances) {
	var disagreements, rejects float64
	for _, l := range p.lines {
		defects := caught(w.incumbentRecall, w.incumbentRecall, w.nested)
		if w.worse(l) {
			defects = caught(w.recall, w.incumbentRecall, w.nested)
		}
		disagreements += hour * partsPerSecond * (good.onlyIncumbent + good.onlyCandidate + l.defectRate*(defects.onlyIncumbent+defects.onlyCandidate))
		rejects += hour * partsPerSecond * (good.both + l.defectRate*defects.both)
	}
	const firstLooks = 0.95 * smallLab
	p.disagreements = min(1, 0.9*firstLooks/max(1, disagreements))
	p.rejects = min(1, (firstLooks-p.disagreements*disagreements)/max(1, rejects))
}

// deal judges a lot's parts, and adds them to judged by the candidate's opinion and the incumbent's.
func (w *world) deal(l lot, c chances, judged *[3][3]int64) {
	left, share := l.n, 1.0
	for _, kind := range [...]struct {
		candidate, incumbent gate.Opinion
		chance               float64
	}{{gate.Pass, gate.Reject, c.onlyIncumbent}, {gate.Reject, gate.Pass, c.onlyCandidate}, {gate.Reject, gate.Reject, c.both}, {gate.Pass, gate.Pass, 1}} {
		l.n = w.binomial(left, kind.chance/max(share, kind.chance, 1e-12))
		left, share = left-l.n, share-kind.chance
		l.part = w.observe(l.line, time.Unix(int64(w.now), 0), kind.candidate, kind.incumbent)
		judged[kind.candidate][kind.incumbent] += l.n
		if w.oneSlot {
			w.halve(l)
		} else {
			w.record(l)
		}
	}
}

// halve deals a lot to the two halves of a line whose nodes have one slot.
func (w *world) halve(swapped lot) {
	kept := swapped
	if !kept.part.Shadow {
		kept.n = w.binomial(kept.n, w.keptShare(kept.defective))
	}
	swapped.n -= kept.n
	swapped.part.Incumbent = gate.NoOpinion
	kept.part.Candidate, kept.part.Shadow = gate.NoOpinion, true
	w.record(swapped)
	w.record(kept)
}

func (w *world) keptShare(defective bool) float64 {
	if defective && w.uneven {
		return 1.2 / 2.2
	}
	return 0.5
}

func (w *world) record(l lot) {
	if l.n > 0 {
		l.line.plant.watch.UpdateMany(&gate.Observation{}, &l.part, l.n)
		w.send(l)
	}
}

// tripWire shows the tripwire a step's parts in a random order.
func (w *world) tripWire(l *line, judged [3][3]int64) {
	wire := &l.plant.watch.Tripwire
	part := w.observe(l, time.Time{}, gate.Pass, gate.Pass)
	agreed := part
	lost, gained, both := &judged[gate.Pass][gate.Reject], &judged[gate.Reject][gate.Pass], &judged[gate.Reject][gate.Reject]
	between := judged[gate.Pass][gate.Pass] / max(1, *gained)
	for *lost+*gained+*both > 0 {
		switch draw := w.random.Int64N(*lost + *gained + *both); {
		case draw < *lost:
			part.Candidate, part.Incumbent = gate.Pass, gate.Reject
		case draw < *lost+*gained:
			part.Candidate, part.Incumbent = gate.Reject, gate.Pass
			wire.Judge(&agreed, between) // they matter only just before an extra reject
		default:
			part.Candidate, part.Incumbent = gate.Reject, gate.Reject
		}
		judged[part.Candidate][part.Incumbent]--
		wire.Judge(&part, 1)
	}
}
