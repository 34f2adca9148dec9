package gate

import (
	"maps"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// poolStep is how often new gamblers join HQ's detectors.
const poolStep = time.Minute

// fleetDetectors runs the detector on the fleet's running totals. The zero value is ready.
type fleetDetectors struct {
	// Stepped has the fleet's detector under the name "", and one for each class, as they stood at steppedAt.
	// A step replaces both maps, so a copy of this value stays as it was.
	Stepped map[string]detector `json:"detectors,omitempty"`
	// Moved has each plant's standing at the last step in which its totals moved.
	Moved     map[fleet.Scope]standing `json:"moved,omitempty"`
	steppedAt time.Duration
	running   bool
}

// standing is by how many defects a plant's loss, and the fleet's, were over the tolerated one some time ago.
type standing struct {
	Own   float64       `json:"own"`
	Fleet float64       `json:"fleet"`
	Ago   time.Duration `json:"ago,omitempty"`
	// Total and Left are the plant's as of the last step.
	Total health.Balance `json:"total,omitzero"`
	Left  int64          `json:"left,omitempty"`
}

// lostLabels reports whether a plant or a line has taken its labels out of the totals since the last step. That is no
// news: its gains would cancel those that others have brought meanwhile, and its losses would hide theirs.
func (f *fleetDetectors) lostLabels(totals FleetTotals) bool {
	for plant, last := range f.Moved {
		if _, stays := totals.plants[plant]; !stays || totals.left[plant] != last.Left {
			return true
		}
	}
	return false
}

// excess returns by how many defects a loss is over the tolerated one.
func excess(b health.Balance, l level) float64 {
	return math.Round(100*(b.Against-b.UnsureAgainst-b.For+b.UnsureFor-b.Wrong-l.tolerated*b.Base)) / 100
}

// backlogs returns how much of the loss that plants bring after a silence the other plants made up for meanwhile, and the
// standings after the step. The detector has forgotten those gains, and must not judge the fleet on one plant's hours.
func (f *fleetDetectors) backlogs(totals FleetTotals, took time.Duration, l level) (madeUp float64, moved map[fleet.Scope]standing) {
	moved = make(map[fleet.Scope]standing, len(totals.plants))
	for _, plant := range slices.Sorted(maps.Keys(totals.plants)) {
		last, own := f.Moved[plant], excess(totals.plants[plant], l)
		if own == last.Own {
			last.Ago, last.Total, last.Left = last.Ago+took, totals.plants[plant], totals.left[plant]
			moved[plant] = last
			continue
		}
		if last.Ago >= windowLength {
			madeUp += max(0, min(own-last.Own, last.Fleet-excess(f.Stepped[""].Total, l)))
		}
		moved[plant] = standing{Total: totals.plants[plant], Left: totals.left[plant], Own: own, Fleet: excess(totals.classes[""], l)}
	}
	return madeUp, moved
}

// unearned returns by how much the allowances in some news have fallen beyond the losses that it takes back. They fall when
// second looks begin to count, a line is skipped, or an agent weighs its labels anew, and none of that is evidence.
func unearned(news health.Balance) health.Balance {
	return health.Balance{Wrong: max(0, -news.Wrong-takenBack(news)), Lean: max(0, -news.Lean)}
}

// unearnedByPlant sums that over the plants, or one's fall would cancel the allowances that the others' news needs.
func (f *fleetDetectors) unearnedByPlant(totals FleetTotals) (sum health.Balance) {
	for _, plant := range slices.Sorted(maps.Keys(f.Moved)) {
		news := totals.plants[plant]
		news.Add(new(f.Moved[plant].Total), -1)
		sum.Add(new(unearned(news)), 1)
	}
	return sum
}

// allowedLoss returns that of some defects which have come since the last step. A plant's allowance that has fallen, as when
// a file no longer applies, would cancel what the others' news needs. Such a step gets the largest.
func (f *fleetDetectors) allowedLoss(totals FleetTotals, news health.Balance) float64 {
	if !totals.byLine {
		return totals.AllowedLoss
	}
	for plant, last := range f.Moved {
		if totals.plants[plant].Allowed < last.Total.Allowed {
			return totals.AllowedLoss
		}
	}
	return pooledLoss(news, totals.AllowedLoss)
}

// finding is one of the fleet's detectors, with all that has come.
type finding struct {
	class string
	detector
}

func levelOf(class string) level {
	if class == "" {
		return fleetLevel
	}
	return fleetClassLevel
}

func (t FleetTotals) level(class string) level { return levelOf(class).allowing(t.AllowedLoss) }

// look returns the fleet's detector, and then those of the classes by name, after what totals have gained since the last step.
func (f *fleetDetectors) look(totals FleetTotals, now time.Duration) (findings []finding) {
	if !f.running {
		f.running, f.steppedAt = true, now
	}
	took := max(0, now-f.steppedAt)
	madeUp, moved := f.backlogs(totals, took, totals.level(""))
	for _, name := range slices.Sorted(maps.Keys(totals.classes)) {
		d, news := f.Stepped[name], totals.classes[name]
		news.Add(&d.Total, -1)
		if name == "" {
			news.Add(new(f.unearnedByPlant(totals)), 1)
		}
		news.Add(new(unearned(news)), 1)
		if name == "" {
			news.Wrong += madeUp
		}
		d.step(news, took, levelOf(name).allowing(f.allowedLoss(totals, news)))
		d.Total = totals.classes[name]
		findings = append(findings, finding{name, d})
	}
	if took >= poolStep {
		f.Stepped, f.Moved, f.steppedAt = map[string]detector{}, moved, now
		for _, found := range findings {
			f.Stepped[found.class] = found.detector
		}
	}
	return findings
}

// FleetWatch looks for a loss in all plants together, after a version's promotion. It sees one that is too small for any
// plant to prove alone. Its JSON is all that a new leader needs to go on with it, and a copy is not changed by later looks.
// The zero value is ready.
type FleetWatch struct {
	fleetDetectors
	// Soundest has each detector's total at the step at which the version looked best. A loss is reckoned from there.
	Soundest map[string]health.Balance `json:"soundest,omitempty"`
}

// FleetTotals is the running totals of all plants.
type FleetTotals struct {
	// AllowedLoss is the largest of the version's releases. byLine says that each balance's Allowed is to count instead.
	AllowedLoss float64
	byLine      bool
	// classes has Recall under the name "", and that of each class under its own. plants has each plant's share of the first.
	classes map[string]health.Balance
	plants  map[fleet.Scope]health.Balance
	// left has each plant's Tally.Left.
	left map[fleet.Scope]int64
}

// Class returns the fleet's Recall of one class, or of all defects if the name is empty.
func (t FleetTotals) Class(name string) health.Balance { return t.classes[name] }

// RecallByClass sums plants' tallies. It leaves out what is accepted.
func RecallByClass(tallies ...*health.Tally) FleetTotals {
	totals := FleetTotals{classes: map[string]health.Balance{"": {}}, plants: map[fleet.Scope]health.Balance{}, left: map[fleet.Scope]int64{}}
	for _, t := range tallies {
		totals.left[t.Scope] += t.Left
		add := func(name string, b *health.Balance, times float64) {
			sum := totals.classes[name]
			sum.Add(b, times)
			totals.classes[name] = sum
			if own := totals.plants[t.Scope]; name == "" {
				own.Add(b, times)
				totals.plants[t.Scope] = own
			}
		}
		add("", &t.Sums.Recall, 1)
		for _, c := range t.Classes {
			add(c.Class, &c.Recall, 1)
		}
		for _, c := range t.Accepted {
			add(c.Class, &c.Recall, -1)
		}
	}
	return totals
}

// PromotedTotals is RecallByClass for a version whose files may differ. allowed has the largest AllowedLoss in each plant.
// That stands for all of a plant's lines if its agent is of release 2, which names no run and counts no allowance.
func PromotedTotals(allowed map[fleet.PlantID]float64, tallies ...health.Tally) FleetTotals {
	var most float64
	for _, loss := range allowed {
		most = max(most, loss)
	}
	all := make([]*health.Tally, len(tallies))
	for i, t := range tallies {
		if all[i] = &t; t.Run != 0 {
			continue
		}
		own, known := allowed[fleet.PlantID(t.Scope)]
		if !known {
			own = most
		}
		t.Sums.Recall.Allowed = own * t.Sums.Recall.Base
		t.Classes, t.Accepted = allowing(own, t.Classes), allowing(own, t.Accepted)
	}
	totals := RecallByClass(all...)
	totals.AllowedLoss, totals.byLine = most, true
	return totals
}

func allowing(loss float64, classes []health.ClassSums) []health.ClassSums {
	classes = slices.Clone(classes)
	for i := range classes {
		classes[i].Recall.Allowed = loss * classes[i].Recall.Base
	}
	return classes
}

// Look takes the fleet's running totals, as RecallByClass gives them, and decides to wait or to roll back.
// The totals at its first look are those that the rollout has passed on, and count for nothing. Nor does a step in which
// a line has left.
// now may be on any clock that does not step.
func (w *FleetWatch) Look(totals FleetTotals, now time.Duration) Decision {
	if w.Stepped == nil || w.lostLabels(totals) {
		w.skipTo(totals)
	}
	findings := w.look(totals, now)
	w.noteSoundest(totals)
	for _, f := range findings {
		if f.Proven {
			return w.rollBack(f, totals.level(f.class))
		}
	}
	return Decision{Reason: "the labels prove no loss"}
}

// skipTo takes the totals as the last step's, and leaves the detectors' evidence as it is.
func (w *FleetWatch) skipTo(totals FleetTotals) {
	stepped, soundest := map[string]detector{}, map[string]health.Balance{}
	for name, total := range totals.classes {
		d := w.Stepped[name]
		since := w.sinceSoundest(name, d.Total)
		d.Total = total
		total.Add(&since, -1)
		stepped[name], soundest[name] = d, total
	}
	w.Stepped, w.Soundest = stepped, soundest
	_, w.Moved = w.backlogs(totals, 0, totals.level(""))
}

// sinceSoundest returns what has come since the version looked best.
func (w *FleetWatch) sinceSoundest(class string, total health.Balance) health.Balance {
	total.Add(new(w.Soundest[class]), -1)
	return total
}

func (w *FleetWatch) noteSoundest(totals FleetTotals) {
	soundest := map[string]health.Balance{}
	for name, d := range w.Stepped {
		soundest[name] = w.Soundest[name]
		if b := w.sinceSoundest(name, d.Total); b.Against-b.For-b.Wrong <= totals.level(name).tolerated*b.Base {
			soundest[name] = d.Total
		}
	}
	w.Soundest = soundest
}

func (w *FleetWatch) rollBack(f finding, l level) Decision {
	b := w.sinceSoundest(f.class, f.Total)
	whole := Finding{Rates: Rates{Scope: fleet.Everything, LabelledDefects: int64(math.Round(b.Base)), OfCaught: true}}
	whole.Candidate.Recall, whole.Incumbent.Recall = Share(b.Base-b.Against, b.Base), Share(b.Base-b.For, b.Base)
	test := Test{Criterion: RecallDrop, Harm: harm(b), Fail: Bet{Limit: l.tolerated, LnE: max(l.proof, f.blindEvidence()), Threshold: l.proof}}
	test.Pass = Bet{Limit: l.tolerated, Threshold: suspicion}
	var classes []Class
	if f.class != "" {
		test.Criterion = ClassDrop
		classes = []Class{{f.class, whole.LabelledDefects, int64(math.Round(b.Against)), int64(math.Round(b.For))}}
	}
	whole.Tests = []Test{test}
	return Decision{
		Outcome: RollBack, Ground: plan.GroundRecall, Evidence: Evidence{Whole: whole, Classes: classes},
		Reason: accuse(fleet.Everything, plan.GroundRecall, f.class, &health.Sums{Recall: b}),
	}
}

// Share returns the share that hits are of n, with its 95% interval, or nil if n is not above zero.
func Share(hits, n float64) *Interval { return wilson(hits, n) }
