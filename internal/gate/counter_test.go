package gate

import (
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/health"
)

func TestCounterSortsParts(t *testing.T) {
	var c Counter
	for i, p := range []Part{
		{Candidate: Reject, Incumbent: Reject}, {Candidate: Pass, Incumbent: Reject, Late: true}, {Candidate: Reject, Incumbent: Pass},
		{Candidate: Pass, Incumbent: Pass}, {Candidate: Reject}, {Candidate: Pass},
		{Incumbent: Pass, Failed: true}, {Incumbent: Reject, Late: true},
	} {
		p.Position = int64(i)
		c.Judge(p)
		c.Label(p, i < 2)
	}
	defect, good := cellOf(1, 1, 1), cellOf(1, 1, 0)
	want := health.Counts{
		Both: defect, OnlyIncumbent: defect, OnlyCandidate: good, Neither: good, Rejected: good, Passed: good,
		Late: 1, Errors: 1, LatePairs: 1,
	}
	if c.Counts != want {
		t.Errorf("got  %+v\nwant %+v", c.Counts, want)
	}
}

// Two agents get the labels in different orders, and must count the same runs.
func TestRunsDoNotDependOnTheOrderOfLabels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var positions []int64
		var at, length, want int64
		for _, step := range rapid.SliceOf(rapid.Int64Range(1, 2*gap)).Draw(t, "steps") {
			if at += step; step > gap {
				length = 0
			}
			positions, want, length = append(positions, at), want+length, length+1
		}
		var c Counter
		for _, at := range rapid.Permutation(positions).Draw(t, "order") {
			c.Label(Part{Position: at, Candidate: Pass, Incumbent: Reject}, true)
		}
		if got := c.Counts.OnlyIncumbent.DefectPairs; got != want {
			t.Fatalf("%d pairs, want %d", got, want)
		}
	})
}
