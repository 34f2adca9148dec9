package join

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

func TestAPartThatAnotherCameraRejectsIsNoMiss(t *testing.T) {
	passed := paired("A", start, false, false)
	for name, rejected := range map[string]part.Record{
		"a node that is not in shadow":       {ID: "A", Time: start, Epoch: 5, Version: "v1", Reject: true, Rollout: 5, Wave: 1},
		"a one-slot node, after a promotion": {ID: "A", Time: start, Epoch: 5, Version: "v2", Reject: true},
	} {
		for _, views := range [][]part.Record{{passed, rejected}, {rejected, passed}} {
			c := newCounted()
			for _, view := range views {
				if _, err := c.Judge(&view, 0); err != nil {
					t.Fatal(err)
				}
			}
			for o := range c.parts {
				if o.Candidate == gate.Pass {
					t.Errorf("%s: the part counts as %+v", name, o)
				}
			}
		}
	}
}

// The first camera's views all go to the baseline's half.
func TestBothHalvesOfASplitLineGetTheirShareOfGoodParts(t *testing.T) {
	c := newCounted()
	for n := range 1000 {
		first := part.Record{ID: fmt.Sprint("A-", n), Time: start, Epoch: 5, Version: "v1", Rollout: 5, Wave: 1}
		second := first
		second.Time, second.Version, second.Candidate = start.Add(time.Second), "v2", part.VerdictSide
		for _, view := range []part.Record{first, second} {
			if _, err := c.Judge(&view, 0); err != nil {
				t.Fatal(err)
			}
		}
	}
	if n := c.parts[gate.Observation{Line: c.ID, Wave: 1, Candidate: gate.Pass}]; n < 450 || n > 550 {
		t.Errorf("the candidate's half has %d of 1000 parts", n)
	}
}

func TestVersionsAreComparedOnlyOnViewsThatBothSaw(t *testing.T) {
	alone := func(reject bool) part.Record { r := paired("A", start, reject, false); r.Skipped = true; return r }
	kept := func(reject bool) part.Record {
		return part.Record{ID: "A", Time: start, Epoch: 5, Version: "v1", Reject: reject, Rollout: 5, Wave: 1}
	}
	for name, test := range map[string]struct {
		views               [2]part.Record
		candidate, baseline gate.Opinion
	}{
		"one view is not compared":  {[2]part.Record{alone(true), paired("A", start, false, true)}, gate.Pass, gate.Reject},
		"only that one is rejected": {[2]part.Record{alone(true), paired("A", start, false, false)}, gate.Reject, gate.NoOpinion},
		"no view is":                {[2]part.Record{alone(true), alone(false)}, gate.Reject, gate.NoOpinion},
		"the baseline's node":       {[2]part.Record{alone(false), kept(true)}, gate.NoOpinion, gate.Reject},
		"the candidate's node":      {[2]part.Record{alone(true), kept(false)}, gate.Reject, gate.NoOpinion},
	} {
		for first := range 2 {
			c := newCounted()
			for i := range 2 {
				if _, err := c.Judge(&test.views[(first+i)%2], 0); err != nil {
					t.Fatal(err)
				}
			}
			if want := (gate.Observation{Line: c.ID, Wave: 1, Candidate: test.candidate, Baseline: test.baseline}); len(c.parts) != 1 || c.parts[want] != 1 {
				t.Errorf("%s: got %v", name, c.parts)
			}
		}
	}
}

func TestAPartWithAnUntrustedViewIsNoEvidence(t *testing.T) {
	sound, untrusted := paired("A", start, false, true), paired("A", start, false, true)
	untrusted.Untrusted = true
	for _, views := range [][]part.Record{{untrusted}, {sound, untrusted}, {untrusted, sound}} {
		c := newCounted()
		for _, view := range views {
			if _, err := c.Judge(&view, 0); err != nil {
				t.Fatal(err)
			}
		}
		for o, n := range c.parts {
			if n != 0 && o != (gate.Observation{Line: o.Line}) {
				t.Errorf("with %d views, the part counts as %+v", len(views), o)
			}
		}
	}
}

func TestAPartIsOverTheCapOnlyIfNoViewOfItWasMarked(t *testing.T) {
	passed, marked := paired("A", start, false, false), paired("A", start, false, true)
	unmarked := marked
	unmarked.OverCap = true
	for _, c := range []struct {
		views []part.Record
		want  bool
	}{
		{[]part.Record{passed, unmarked}, true}, {[]part.Record{unmarked, passed, unmarked}, true},
		{[]part.Record{marked, unmarked}, false}, {[]part.Record{unmarked, passed, marked}, false}, {[]part.Record{passed, marked, unmarked}, false},
	} {
		merged := judgementOf(&c.views[0])
		for _, view := range c.views[1:] {
			merged = merged.with(judgementOf(&view), "A")
		}
		if stored := (&reader{buf: merged.encode(nil)}).judgement(); stored.overCap != c.want {
			t.Errorf("the views %+v are stored as %+v", c.views, stored)
		}
		counted := newCounted()
		for _, view := range c.views {
			if _, err := counted.Judge(&view, 0); err != nil {
				t.Fatal(err)
			}
		}
		for o, n := range counted.parts {
			if n > 0 && o.OverCap != c.want {
				t.Errorf("the views %+v count as %+v", c.views, o)
			}
		}
	}
}
