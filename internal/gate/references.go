package gate

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const (
	// referenceDrops times max_recall_drop is the loss that a line's references must rule out.
	referenceDrops = 1.5
	// grossReferenceLoss is the loss that collected catches must show. An equal candidate misses some of those, and gets no
	// credit for the defects that the baseline missed, since they were never collected. An earlier version's catches flatter
	// the baseline too, as far as the two share their misses, and no count shows how far that is.
	grossReferenceLoss = 0.1
	// ampleReferences is the number of defects on which an equal candidate all but always passes.
	ampleReferences = 1500
	// fewestFailures is how many images a candidate must fail on for a doubt. So many misses are one too, if they are the whole set.
	fewestFailures = 3
)

// Origin is how an image came into a reference set, as seen from one candidate.
type Origin uint8

// The origins, as in health.ReferenceCounts. An image that only a candidate caught would favour this one, and counts nowhere.
const (
	CaughtByCandidate Origin = iota
	Imported
	CaughtEarlier
	CaughtByBaseline
)

// Reference is an image of a line's set, with what the versions have said of it so far.
type Reference struct {
	Origin    Origin
	Defective bool
	Class     string
	// Candidate and Baseline are NoOpinion until that version has scored the image.
	Candidate, Baseline Opinion
	// Failed says that the candidate was asked and could not score it.
	Failed bool
}

// ReferenceTest tries a candidate on one line's set. Count every image into it, and set FalseRejects and Uses. The images
// must be scored in an order that does not depend on what they show, such as that of their hashes.
type ReferenceTest struct {
	health.ReferenceCounts
	// Class is set by Judge to a class of which the images show a loss.
	Class string
	// wrong bounds the share of good parts that get a first label of defective. Zero stands for mostWrong.
	wrong float64
	// classes has the defects of each class that neither version had a part in choosing. It stays in the plant.
	classes map[string]*health.ReferenceCounts
}

// Count adds n like images.
func (t *ReferenceTest) Count(r Reference, n int64) {
	switch {
	case r.Origin == CaughtByCandidate:
		return
	case r.Baseline == NoOpinion || r.Candidate == NoOpinion && !r.Failed:
		t.Left += n
		return
	case r.Failed:
		t.Failed += n
		return
	}
	r.count(&t.ReferenceCounts, n)
	if r.Defective && r.Class != "" && r.Origin != CaughtByBaseline {
		if t.classes == nil {
			t.classes = map[string]*health.ReferenceCounts{}
		}
		if t.classes[r.Class] == nil {
			t.classes[r.Class] = &health.ReferenceCounts{}
		}
		r.count(t.classes[r.Class], n)
	}
}

func (r Reference) count(c *health.ReferenceCounts, n int64) {
	group := [...]*health.ReferenceGroup{Imported: &c.Imported, CaughtEarlier: &c.Earlier, CaughtByBaseline: &c.Baseline}[r.Origin]
	opinions := &group.Good
	if r.Defective {
		opinions = &group.Defective
	}
	opinions.Count(r.Candidate == Reject, r.Baseline == Reject, n)
}

// Judge returns what the images say so far. It may be called after every image. No outcome withdraws the version: images
// can be of another product or light, and a version's catches show its successor's losses but never its gains.
func (t *ReferenceTest) Judge(c plan.Criteria) health.ReferenceOutcome {
	t.Class = ""
	if c.MaxRecallDrop == nil {
		return health.ReferencesTooFew
	}
	imported, earlier, own := t.weigh(t.Imported, false), t.weigh(t.Earlier, true), t.weigh(t.Baseline, true)
	fair, allowed := imported.plus(earlier), AllowedLoss(c)
	if imported.loses(lineLevel.tolerated+allowed, lineLevel.proof) {
		return health.ReferencesLoss
	}
	// Earlier catches of which the baseline misses none are as good as its own, as after a release that kept the weights.
	likeOwn := t.Earlier.Defective.OnlyCandidate+t.Earlier.Defective.Neither == 0
	gross := func(odds float64) bool {
		return earlier.loses(grossReferenceLoss+allowed, odds) || own.loses(grossReferenceLoss+allowed, odds)
	}
	suspect := gross(lineLevel.proof) || !likeOwn && fair.loses(lineLevel.tolerated+allowed, lineLevel.proof)
	for _, name := range slices.Sorted(maps.Keys(t.classes)) {
		counts := t.classes[name]
		masters := t.weigh(counts.Imported, false)
		if masters.loses(lineClassLevel.tolerated+allowed, lineClassLevel.proof) {
			return health.ReferencesLoss
		}
		class := masters.plus(t.weigh(counts.Earlier, false))
		// Any of the wrongly labelled images may name this class.
		class.allowance = earlier.allowance
		if class.loses(lineClassLevel.tolerated+allowed, lineClassLevel.proof) {
			suspect, t.Class = true, name
		}
	}
	switch {
	case t.Left > 0:
		return health.ReferencesScoring
	case TooManyUnreadable(&t.ReferenceCounts), imported.losesMost(), suspect:
		return health.ReferencesDoubt
	case t.passes(c, imported, fair, fair.plus(own)):
		return health.ReferencesPassed
	case imported.doubts(), !likeOwn && fair.doubts(), gross(suspicion),
		t.Failed >= fewestFailures && 10*t.Failed > t.Scored():
		return health.ReferencesDoubt
	}
	return health.ReferencesTooFew
}

// TooManyUnreadable reports whether over a tenth of a set is left out. A fault may be the cause, and must not switch the test off.
func TooManyUnreadable(c *health.ReferenceCounts) bool { return 9*c.Unreadable > c.Scored()+c.Left }

// passes reports whether the samples rule out a loss. Each holds the one before it and images of a worse kind, which
// could drown what that one shows, so they share the stake.
func (t *ReferenceTest) passes(c plan.Criteria, samples ...referenceSample) bool {
	samples = slices.Compact(slices.DeleteFunc(samples, func(s referenceSample) bool { return s.base() <= 0 }))
	var sum float64
	for _, s := range samples {
		b := balance{against: s.against + float64(t.Failed), favour: s.favour, even: max(0, s.sure-s.against-s.favour), allowance: s.hidden}
		sum += math.Exp(b.below(referenceDrops**c.MaxRecallDrop)) / float64(len(samples))
	}
	// Each candidate that is tried on the same images is one more chance for a marginal one.
	return math.Log(sum) >= passThreshold(c)+math.Log1p(float64(max(0, t.Uses)))
}

// referenceSample is the defects among some references.
type referenceSample struct {
	balance
	// sure is how many of them are defects even if many labels were wrong, and hidden how many losses such labels could hide.
	sure, hidden float64
}

// weigh returns a group's defects. Some collected ones are false rejects with a wrong label, and the versions differ on
// those as they do on the group's good images.
func (t *ReferenceTest) weigh(g health.ReferenceGroup, collected bool) referenceSample {
	d := g.Defective
	s := referenceSample{balance: balance{against: float64(d.OnlyBaseline), favour: float64(d.OnlyCandidate), even: float64(d.Both)}}
	s.sure = s.base()
	if !collected {
		return s
	}
	wrong := float64(d.Total()) * min(1, cmp.Or(t.wrong, mostWrong)*float64(t.FalseRejects)/100)
	goods := float64(g.Good.Total()) + 1
	fewer := float64(g.Good.OnlyBaseline-g.Good.OnlyCandidate) / goods
	doubt := 2 * math.Sqrt(float64(g.Good.OnlyBaseline+g.Good.OnlyCandidate)+1) / goods
	s.allowance = wrong * max(0, min(1, fewer+doubt))
	s.hidden = min(s.favour, wrong*max(0, doubt-fewer))
	s.sure = max(0, s.base()-wrong)
	return s
}

// catches returns all collected defects.
func (t *ReferenceTest) catches() referenceSample {
	return t.weigh(t.Earlier, true).plus(t.weigh(t.Baseline, true))
}

func (s referenceSample) plus(other referenceSample) referenceSample {
	s.balance = s.balance.plus(other.balance, 1)
	s.sure += other.sure
	s.hidden += other.hidden
	return s
}

func (s referenceSample) loses(share, threshold float64) bool {
	return s.above(share) >= threshold
}

// doubts reports whether a sample that has not passed suggests any loss at all. A small one often fails to pass, on every
// line and in every rollout, so at odds of 20 to 1 most rollouts would need a person.
func (s referenceSample) doubts() bool {
	if s.sure >= ampleReferences {
		return s.loses(0, math.Log(200))
	}
	return s.loses(0, math.Log(1000))
}

// losesMost reports a gross loss, also on images that are too few for a bet to show it.
func (s referenceSample) losesMost() bool {
	net := s.against - s.favour
	return net >= 8 && 2*net > s.base() || net >= 3 && net == s.base()
}
