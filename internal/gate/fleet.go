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
	// A step replaces the map, so a copy of this value stays as it was.
	Stepped   map[string]detector `json:"detectors,omitempty"`
	steppedAt time.Duration
	running   bool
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

// look returns the fleet's detector, and then those of the classes by name, after what totals have gained since the last step.
func (f *fleetDetectors) look(totals map[string]health.Balance, now time.Duration) (findings []finding) {
	if !f.running {
		f.running, f.steppedAt = true, now
	}
	took := max(0, now-f.steppedAt)
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		d, news := f.Stepped[name], totals[name]
		news.Add(&d.Total, -1)
		d.step(news, took, levelOf(name))
		findings = append(findings, finding{name, d})
	}
	if took >= poolStep {
		f.Stepped, f.steppedAt = map[string]detector{}, now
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

// RecallByClass sums the tallies' Recall under the name "", and that of each class under its own. It leaves out what is accepted.
func RecallByClass(tallies ...*health.Tally) map[string]health.Balance {
	totals := map[string]health.Balance{"": {}}
	add := func(name string, b health.Balance) {
		b.Add(new(totals[name]), 1)
		totals[name] = b
	}
	for _, t := range tallies {
		add("", t.Sums.Recall)
		for _, c := range t.Classes {
			add(c.Class, c.Recall)
		}
		for _, c := range t.Accepted {
			rest := totals[c.Class]
			rest.Add(&c.Recall, -1)
			totals[c.Class] = rest
		}
	}
	return totals
}

// Look takes the fleet's running totals, as RecallByClass gives them, and decides to wait or to roll back.
// The totals at its first look are those that the rollout has passed on, and count for nothing.
// now may be on any clock that does not step.
func (w *FleetWatch) Look(totals map[string]health.Balance, now time.Duration) Decision {
	if w.Stepped == nil {
		w.Stepped, w.Soundest = map[string]detector{}, totals
		for name, b := range totals {
			w.Stepped[name] = detector{Total: b}
		}
	}
	findings := w.look(totals, now)
	w.noteSoundest()
	for _, f := range findings {
		if f.Proven {
			return w.rollBack(f)
		}
	}
	return Decision{Reason: "the labels prove no loss"}
}

// sinceSoundest returns what has come since the version looked best.
func (w *FleetWatch) sinceSoundest(class string, total health.Balance) health.Balance {
	total.Add(new(w.Soundest[class]), -1)
	return total
}

func (w *FleetWatch) noteSoundest() {
	soundest := map[string]health.Balance{}
	for name, d := range w.Stepped {
		soundest[name] = w.Soundest[name]
		if b := w.sinceSoundest(name, d.Total); b.Against-b.For-b.Wrong <= levelOf(name).tolerated*b.Base {
			soundest[name] = d.Total
		}
	}
	w.Soundest = soundest
}

func (w *FleetWatch) rollBack(f finding) Decision {
	b, l := w.sinceSoundest(f.class, f.Total), levelOf(f.class)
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
