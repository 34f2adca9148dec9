package gate

import (
	"math/rand/v2"
	"testing"
)

func TestQueueIsBlindToTheDirectionOfADisagreement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var waiting []Waiting[Observation]
	add := func(n int, o Observation) {
		for range n {
			waiting = append(waiting, Waiting[Observation]{o, o.Want(), random.Uint64()})
		}
	}
	lost := Observation{Candidate: Pass, Baseline: Reject}
	gained := Observation{Candidate: Reject, Baseline: Pass}
	joint := Observation{Candidate: Reject, Baseline: Reject}
	suspect := Observation{Candidate: Pass, Baseline: Reject, Label: Defective}
	add(30_000, lost)
	add(10_000, gained)
	add(40_000, joint)
	add(100, suspect)
	add(5000, Observation{Candidate: Pass, Baseline: Pass})
	add(5000, Observation{Candidate: Reject, Baseline: Reject, Label: Defective})
	add(5000, Observation{Candidate: Pass, Baseline: Reject, Label: Defective, SecondLook: Good})

	listed := map[Observation]int{}
	for i, w := range Queue(waiting, 10_100) {
		listed[w.Part]++
		if (i < 100) != (w.Part == suspect) {
			t.Fatalf("place %d has %+v: second looks must come first", i, w.Part)
		}
	}
	if len(listed) != 4 || listed[joint] != 1000 {
		t.Errorf("listed %v, want four kinds of part with 1,000 joint rejects", listed)
	}
	if share := float64(listed[lost]) / 9000; share < 0.73 || share > 0.77 {
		t.Errorf("%.3f of the listed disagreements go against the candidate, but 0.75 of all do", share)
	}
}

func TestASecondLookDoesNotTellTheFirstLabel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var waiting []Waiting[Observation]
	for i := range 2000 {
		o := Observation{Candidate: Pass, Baseline: Reject, Label: LabelOf(i%20 == 0)}
		waiting = append(waiting, Waiting[Observation]{o, o.Want(), random.Uint64()})
	}
	queue := Queue(waiting, len(waiting))
	defects := func(some []Waiting[Observation]) (n int64) {
		for _, w := range some {
			n += one(w.Part.Label == Defective)
		}
		return n
	}
	if first := defects(queue[:min(100, len(queue))]); len(queue) != 200 || defects(queue) != 100 || first < 35 || first > 65 {
		t.Errorf("%d parts are listed, with %d of the 100 defects, and %d among the first 100", len(queue), defects(queue), first)
	}
}
