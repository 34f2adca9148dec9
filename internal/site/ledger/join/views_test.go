package join

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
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

// The first camera's views all go to the incumbent's half.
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

func TestOneIDThatKeepsComingDoesNotHideAFastCounter(t *testing.T) {
	c := newCounted()
	for range 50 {
		c.judge(t, -1, start)
	}
	var use Use
	for n := range 500 {
		use = c.judge(t, n%100, start.Add(time.Hour+time.Duration(n)*500*time.Millisecond))
	}
	if use != Overrun {
		t.Errorf("in its fifth lap, an id has the use %d", use)
	}
}

func TestAFirstTrayThroughFourCamerasTakesItsLabels(t *testing.T) {
	c := newCounted()
	for camera := range 4 {
		for id := range 100 {
			c.judge(t, id, start.Add(time.Duration(camera)*time.Minute))
		}
	}
	placed, err := c.Place(part.Label{Part: "99", Line: "l01"})
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, placed.Doubt == 0, "the label has the doubt %d", placed.Doubt)
}

// A reference that was collected on the label's word must not keep it.
func TestALabelThatIsTakenBackLeavesItsFindingDisputed(t *testing.T) {
	c := newCounted()
	var findings []part.Finding
	c.Changed = func(change Change) {
		if f, news := change.Finding(); news && f.Judged.Equal(start) {
			findings = append(findings, f)
		}
	}
	c.judge(t, 1, start)
	next := start.Add(time.Hour)
	if err := c.Label(part.Label{Part: "1", Line: "l01", Defective: true, Received: next.UnixMilli()}); err != nil {
		t.Fatal(err)
	}
	c.judge(t, 1, next)
	if len(findings) != 2 || !findings[1].Disputed || findings[1].Labels <= findings[0].Labels {
		t.Errorf("the first part has the findings %+v", findings)
	}
}
