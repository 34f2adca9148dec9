package gate

import (
	"math"

	"kestrel/internal/health"
)

// What the gate allows for in the labels.
const (
	// mostWrong is the largest share of wrong labels that it allows for where nothing measures that share.
	mostWrong = 0.06
	// mostWrongTwice is that share among the labels that a second look has confirmed.
	mostWrongTwice = mostWrong * mostWrong
	// mostWrongMeasured caps the measured share in a plant that sends no second looks. The measure is an upper bound,
	// and a loose one where the candidate rejects little that the incumbent passes.
	mostWrongMeasured = 0.2
	// mostLean is how much more often an inspector who has seen a reject may call a good part defective.
	mostLean = 0.04
	// fade halves what earlier windows say of a plant's labelling every half hour of production.
	fade = 0.7937
	// minuteOfParts is about how many parts a line judges in a minute. A run is set against at least so many, or one at
	// the start of a window would pass for chance.
	minuteOfParts = 2400
	// tiny is less than one label. Taking weighted labels out again can leave a rounding error.
	tiny = 1e-6
)

// habits is how a line has lately been labelled.
type habits struct {
	Judged, Labelled, Defective [kinds]float64
}

func (h *habits) learn(l *lineWindow) {
	for k := range l.Cells {
		c := &l.Cells[k]
		h.Judged[k] = fade*h.Judged[k] + float64(c.Judged)
		h.Labelled[k] = fade*h.Labelled[k] + c.labels()
		h.Defective[k] = fade*h.Defective[k] + c.labels()*c.Found.First/max(tiny, c.Labelled)
	}
}

// labels returns the number of equally weighted labels that the cell's are worth.
func (c *cell) labels() float64 {
	if c.Judged <= 0 || c.Labelled < tiny || c.Squares < tiny {
		return 0
	}
	return min(float64(c.Judged), c.Labelled*c.Labelled/c.Squares)
}

// scale turns one line's window into sums. Plants label some kinds of part far more often than others, so within each
// balance all kinds are weighted to one share labelled.
type scale struct {
	*lineWindow
	habits *habits
	// looks says that the plant gives second looks. Otherwise the few that there are may have been picked, and only
	// first labels count.
	looks bool
	// tilt is the plant's in the window.
	tilt tilt
	// views is how many views a part needs for a pass to be final. It is zero once no more records are awaited.
	views int
	// allowed is the AllowedLoss of the line's release.
	allowed float64
}

// tolerated returns the loss that the line's detector lets pass.
func (s *scale) tolerated() float64 { return lineLevel.allowing(s.allowed).tolerated }

// coverage returns the lowest share labelled among the kinds. An empty cell has its usual share: otherwise the windows
// in which the candidate happened to lose nothing would weigh more than the others.
func (s *scale) coverage(of ...kind) float64 {
	lowest := 1.0
	for _, k := range of {
		if c := &s.Cells[k]; c.Judged > 0 {
			lowest = min(lowest, c.labels()/float64(c.Judged))
		} else if s.habits.Judged[k] > tiny {
			lowest = min(lowest, s.habits.Labelled[k]/s.habits.Judged[k])
		}
	}
	return lowest
}

func (s *scale) judged(of ...kind) float64 {
	var n int64
	for _, k := range of {
		n += max(0, s.Cells[k].Judged)
	}
	return float64(n)
}

// sample is what labels would show of some parts.
type sample struct {
	defects, goods float64
	// unsure is those of the defects that wait for a second look, or for a further view.
	unsure               float64
	defectRuns, goodRuns float64
}

// found returns so many times the defects among the findings, and those of them that wait for a second look.
func (s *scale) found(f findings, times float64) (defects, unsure float64) {
	if !s.looks {
		return times * f.First, 0
	}
	return times * (f.First - f.Looked + f.Confirmed), times * (f.First - f.Looked)
}

// weight returns what one of the cell's labels counts for, if the given share of its parts is to count.
func (s *scale) weight(k kind, share float64) float64 {
	c := &s.Cells[k]
	if c.labels() == 0 {
		return 0
	}
	return share * float64(c.Judged) / c.Labelled
}

// sample returns what labelling the given share of the kinds' parts would show.
func (s *scale) sample(share float64, of ...kind) (sum sample) {
	for _, k := range of {
		c, weight := &s.Cells[k], s.weight(k, share)
		if weight == 0 {
			continue
		}
		defects, unsure := s.found(c.Found, weight)
		for views := 1; views < s.views; views++ {
			unsure = min(defects, unsure+weight*s.Missed[viewed{k, views}])
		}
		goods := weight*c.Labelled - defects
		// A run is as long as its labelled parts, and counts with their weight.
		extra := func(part float64, pairs int64) float64 {
			part /= c.Labelled
			density := part * float64(c.Judged) / max(minuteOfParts, float64(s.Parts))
			return share * float64(c.Judged) / c.labels() * (runLength(part*c.labels(), pairs, density) - 1)
		}
		sum.defects += defects
		sum.unsure += unsure
		sum.goods += goods
		sum.defectRuns += defects * extra(c.Found.First, c.DefectPairs)
		if !k.clean() {
			sum.goodRuns += goods * extra(c.Labelled-c.Found.First, c.GoodPairs)
		}
	}
	return sum
}

// onlyDefects reports whether labels on passed parts show that the plant is not labelling the parts it finds good.
func onlyDefects(labelled, defective float64) bool { return defective > 0.9*labelled }

// usable reports whether the window has labels that are a fair sample. A window's few audits cannot speak against it
// alone: leaving out just those that found a miss would hide every miss.
func (s *scale) usable() bool {
	const beyondChance = 10
	labelled := false
	for k := range kinds {
		c := &s.Cells[k]
		labelled = labelled || c.labels() > 0
		// Where most passes have a label, the plant has not picked among them.
		if k.clean() && 2*c.labels() < float64(c.Judged) && onlyDefects(c.Labelled, c.Found.First) &&
			(c.Found.First >= beyondChance || onlyDefects(s.habits.Labelled[k]+c.Labelled, s.habits.Defective[k]+c.Found.First)) {
			return false
		}
	}
	return labelled
}

// sums weighs the window, and adds its classes to those of the plant. It leaves Recall.Wrong to the caller.
func (s *scale) sums(classes map[string]health.Balance) (sums health.Sums) {
	if !s.usable() {
		return sums
	}
	if s.judged(both, onlyIncumbent, onlyCandidate, neither) > 0 {
		s.compare(&sums, classes)
		s.floors(&sums, []kind{both, onlyCandidate}, []kind{onlyIncumbent, neither})
	}
	if s.judged(rejected, passed) > 0 {
		s.floors(&sums, []kind{rejected}, []kind{passed})
		sums.Split = s.split()
	}
	return sums
}

// compare fills in the balances of the parts that both versions scored. Only the disagreements set the weights, since
// only they tell the versions apart.
func (s *scale) compare(sums *health.Sums, classes map[string]health.Balance) {
	shares := s.shares()
	share := shares.joint
	dropped, added, joint := s.sample(shares.dropped, onlyIncumbent), s.sample(shares.added, onlyCandidate), s.joint(share)
	defects := dropped.defects + added.defects + joint.defects
	sums.Recall = health.Balance{
		Against: dropped.defects, For: added.defects, Base: defects, UnsureAgainst: dropped.unsure, UnsureFor: added.unsure,
		Runs: dropped.defectRuns + added.defectRuns, BaseRuns: dropped.defectRuns + added.defectRuns + joint.defectRuns,
	}
	shares.doubt(&sums.Recall)
	if !s.looks && s.Shadowed > 0 {
		sums.Recall.Lean = mostLean * dropped.goods * float64(s.Shadowed) / max(1, s.judged(onlyIncumbent))
	}
	if b, ok := s.clearLoss(); ok && above(b, s.tolerated()).lnE() > above(sums.Recall, s.tolerated()).lnE() {
		sums.Recall = b
	}
	sums.Recall.Allowed = s.allowed * sums.Recall.Base
	sums.Rise = health.Balance{
		Against: added.goods, For: dropped.goods, Base: max(0, share*s.judged(both, onlyIncumbent, onlyCandidate, neither)-defects),
		Wrong: mostWrong * (added.defects - dropped.defects), Runs: added.goodRuns + dropped.goodRuns,
	}
	sums.GoodRejects = dropped.goods + added.goods + joint.goods

	for name, found := range s.Classes {
		var b health.Balance
		b.Against, b.UnsureAgainst = s.found(found[onlyIncumbent], s.weight(onlyIncumbent, shares.dropped))
		b.For, b.UnsureFor = s.found(found[onlyCandidate], s.weight(onlyCandidate, shares.added))
		shares.doubt(&b)
		caught, _ := s.found(found[both], s.weight(both, share))
		b.Base = b.Against + b.For + caught
		b.Allowed = s.allowed * b.Base
		// Runs are not followed by class. Any of a cell's runs may be this class's, if it has the defects for them there.
		own := func(runs, defects float64) float64 { return max(0, min(runs, defects*(defects-1))) }
		b.Runs = own(dropped.defectRuns, b.Against) + own(added.defectRuns, b.For)
		b.Add(new(classes[name]), 1)
		classes[name] = b
	}
}

// joint is the sample of the parts that both versions rejected. Where none has a label, they are taken to be as usual.
func (s *scale) joint(share float64) sample {
	joint := s.sample(share, both)
	if usual := s.habits.Labelled[both]; s.Cells[both].labels() == 0 && usual > tiny {
		all := share * s.judged(both)
		joint.defects = all * s.habits.Defective[both] / usual
		joint.goods = all - joint.defects
	}
	return joint
}

// clearLoss returns the balance of recall if every part that only the candidate rejected is a defect, unless a label says
// good. That needs no label on those parts, where the weights would leave next to nothing.
//
// Only windows with a loss count this way, so each must be proof by itself, in any of a week's windows. And since a lab
// may have sent its defects first, the labelled losses must also outnumber all of those parts, with no weights.
func (s *scale) clearLoss() (_ health.Balance, ok bool) {
	share := s.coverage(onlyIncumbent)
	// No lost defect adds as much as one to a bet's ln E.
	if s.Cells[onlyIncumbent].Found.First < windowProof || s.judged(onlyCandidate) == 0 || s.coverage(onlyCandidate) >= share {
		return health.Balance{}, false
	}
	dropped, seen := s.sample(share, onlyIncumbent), s.sample(s.coverage(onlyCandidate), onlyCandidate)
	wrong := mostWrongMeasured
	if s.looks {
		wrong = mostWrongTwice
	}
	against := func(gained float64) health.Balance {
		return health.Balance{
			Against: dropped.defects, UnsureAgainst: min(dropped.defects, dropped.unsure+wrong*dropped.goods),
			For: gained, SkewedFor: gained, Base: dropped.defects + gained + s.joint(share).defects,
			Runs: dropped.defectRuns * (1 + gained/max(1, dropped.defects)),
		}
	}
	most := s.judged(onlyCandidate) - seen.goods
	b := against(max(seen.defects, share*most))
	return b, above(b, s.tolerated()).reaches(windowProof) && above(against(most), 0).reaches(suspicion)
}

// floors adds to the balances of the candidate by itself, given the kinds that it rejects and passes.
func (s *scale) floors(sums *health.Sums, rejects, passes []kind) {
	share := s.coverage(rejects...)
	out := s.sample(share, rejects...)
	sums.Rejects.Add(&health.Balance{
		Against: out.goods, Base: max(0, share*(s.judged(rejects...)+s.judged(passes...))-out.defects),
		Wrong: mostWrong * out.defects, Runs: out.goodRuns,
	}, 1)

	if share = min(share, s.coverage(passes...)); share == 0 {
		return
	}
	caught, missed := s.sample(share, rejects...), s.sample(share, passes...)
	missed.unsure = 0
	for _, k := range passes {
		own := s.sample(share, k)
		b := health.Balance{Against: own.defects, UnsureAgainst: own.unsure}
		s.between(k, rejects[0], s.Cells[k].Found.First).doubt(&b)
		missed.unsure += b.UnsureAgainst
	}
	// Nearly all passes are good, so a small share of wrong labels on them can outnumber the true misses.
	wrong := mostWrong
	if s.looks {
		wrong = mostWrongTwice
	}
	sums.Misses.Add(&health.Balance{
		Against: missed.defects, Base: missed.defects + caught.defects, UnsureAgainst: missed.unsure,
		Wrong: wrong * missed.goods, Runs: missed.defectRuns, BaseRuns: missed.defectRuns + caught.defectRuns,
	}, 1)
}

// split compares the nodes that kept the incumbent with those that run the candidate alone, on equally many parts.
func (s *scale) split() health.Balance {
	kept, swapped := s.judged(keptRejected, keptPassed), s.judged(rejected, passed)
	parts := min(kept*s.coverage(keptRejected), swapped*s.coverage(rejected))
	if parts == 0 {
		return health.Balance{}
	}
	old, now := s.sample(parts/kept, keptRejected), s.sample(parts/swapped, rejected)
	b := health.Balance{
		Against: old.defects, For: now.defects, Base: old.defects - mostWrong*old.goods,
		Wrong: mostWrong * (old.goods - now.goods), Runs: old.defectRuns + now.defectRuns,
	}
	s.between(keptRejected, rejected, min(s.Cells[keptRejected].Found.First, s.Cells[rejected].Found.First)).doubt(&b)
	return b
}

// wrongLabels bounds the share of good parts that are labelled defective. Among the parts that only the candidate
// rejects, every labelled defect may be such a part.
type wrongLabels struct{ Defects, Goods float64 }

// share returns the bound, which is loose while few such parts have labels.
func (w *wrongLabels) share() float64 {
	return (w.Defects + 1 + 2*math.Sqrt(w.Defects+1)) / (w.Goods + 1)
}

// explain returns how many of a window's lost defects, net, wrong labels could be. A candidate that rejects fewer good
// parts seems to lose all those that are wrongly labelled.
func (w *wrongLabels) explain(recall, rise *health.Balance, looks bool, most float64) float64 {
	w.Defects = fade*w.Defects + recall.For
	w.Goods = fade*w.Goods + rise.Against
	share := w.share()
	fewer := rise.For - rise.Against
	if fewer > 0 {
		// The past says too little just after a careless shift has begun.
		share = min(most, max(share, recall.For/(rise.Against+1)))
	}
	switch {
	case looks:
		return fewer * min(share, mostWrongTwice)
	case 2*(recall.Against-recall.For) > recall.Base:
		// A version that goes blind rejects too little for a measure, and that must not excuse it.
		return fewer * min(share, mostWrong)
	}
	return fewer * min(share, mostWrongMeasured)
}
