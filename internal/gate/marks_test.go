package gate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// sampled returns a line whose version has a recall of 0.55, with a right label on every part. Its nodes mark one
// disagreement in so many. It has about 360 defects.
func sampled(seed uint64, oneIn int) *line {
	parts, marks := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	l := newLine(&Watch{}, "p01/l01")
	for range 7200 {
		o := Observation{Candidate: OpinionOf(parts.Float64() < 0.01), Incumbent: OpinionOf(parts.Float64() < 0.01), Label: Good}
		if parts.Float64() < 0.05 {
			o = Observation{Candidate: OpinionOf(parts.Float64() < 0.55), Incumbent: OpinionOf(parts.Float64() < 0.99), Label: Defective, Class: "crack", Views: 1}
		}
		if Reinspect(o.Candidate, o.Incumbent) {
			if o.Unmarked = marks.IntN(oneIn) > 0; !o.Unmarked {
				o.Weight = float64(oneIn)
			}
		}
		l.add(1, 0, o)
	}
	return l
}

func TestASampleOfMarksDoesNotSlowTheProofWhereEveryPartHasALabel(t *testing.T) {
	for seed := range uint64(10) {
		l := sampled(seed, 8)
		if saved, err := l.MarshalBinary(); err != nil || l.UnmarshalBinary(saved) != nil {
			t.Fatalf("cannot restore the watch: %v", err)
		}
		if len(l.Check(plan.Criteria{MinRecall: new(0.9)}, 1)) == 0 {
			t.Errorf("seed %d raises no alarm", seed)
		}
		if got, want := plantTally(t, l.Watch), plantTally(t, sampled(seed, 1).Watch); !reflect.DeepEqual(got, want) {
			t.Errorf("seed %d gives\n%+v\nand with every disagreement marked\n%+v", seed, got, want)
		}
	}
}

// 200 false rejects are all marked and labelled. Then come 1,000 lost defects, of which one in ten is marked.
func TestMarksStandForThePartsThatLackLabels(t *testing.T) {
	for _, unmarkedLabels := range []int{0, 1, 5, 9} {
		l := newLine(&Watch{}, "p01/l01")
		l.add(200, 0, droppedReject)
		for range 100 {
			l.add(1, 0, with(lostDefect, func(o *Observation) { o.Weight = 10 }))
			l.add(unmarkedLabels, 0, with(lostDefect, func(o *Observation) { o.Unmarked = true }))
			l.add(9-unmarkedLabels, 0, with(lostDefect, func(o *Observation) { o.Unmarked, o.Label = true, Unlabelled }))
		}
		sums := plantTally(t, l.Watch).Sums
		if ratio := sums.Recall.Against / sums.Rise.For; math.Abs(ratio-5) > 0.01 {
			t.Errorf("with labels on %d of nine unmarked parts, they count as %v and %v", unmarkedLabels, sums.Recall.Against, sums.Rise.For)
		}
	}
}

// In each plant twelve lost defects are marked and labelled, with uneven weights. That is too little for a plant's proof.
func TestHQPoolsLabelsOnASampleOfMarks(t *testing.T) {
	var hq FleetWatch
	hq.Look(RecallByClass(), 0)
	var tallies []*health.Tally
	for i, want := range []Outcome{Wait, Wait, RollBack} {
		plant := fleet.PlantID(fmt.Sprint("p0", i+1))
		l := newLine(&Watch{}, fleet.LineID(plant+"/l01"))
		for range 6 {
			l.add(1, 400, lostDefect)
			l.add(1, 400, with(lostDefect, func(o *Observation) { o.Weight = 8 }))
			l.add(7, 400, with(lostDefect, func(o *Observation) { o.Unmarked, o.Label = true, Unlabelled }))
		}
		tallies = append(tallies, new(VersionTally(plant, "v2", l.Watch)))
		if d := hq.Look(RecallByClass(tallies...), time.Duration(i+1)*poolStep); d.Outcome != want || l.Loss() != nil {
			t.Errorf("with %d plants: %s; the plant's alarm is %+v", i+1, d.Reason, l.Loss())
		}
	}
}
