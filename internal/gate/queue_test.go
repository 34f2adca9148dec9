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
	lost := Observation{Candidate: Pass, Incumbent: Reject}
	gained := Observation{Candidate: Reject, Incumbent: Pass}
	joint := Observation{Candidate: Reject, Incumbent: Reject}
	suspect := Observation{Candidate: Pass, Incumbent: Reject, Label: Defective}
	add(30_000, lost)
	add(10_000, gained)
	add(40_000, joint)
	add(100, suspect)
	add(5000, Observation{Candidate: Pass, Incumbent: Pass})
	add(5000, Observation{Candidate: Reject, Incumbent: Reject, Label: Defective})
	add(5000, Observation{Candidate: Pass, Incumbent: Reject, Label: Defective, SecondLook: Good})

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
