package join

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
)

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

// An agent stores a label so while a node of the line is silent.
func TestALabelOutlastsAPartThatGetsItsIDLater(t *testing.T) {
	c := newCounted()
	c.judge(t, 1, start)
	taken := start.Add(time.Hour).UnixMilli()
	if err := c.Label(part.Label{Part: "1", Line: "l01", Received: taken, Clocks: [2]int64{OnlyPart, taken}}); err != nil {
		t.Fatal(err)
	}
	c.judge(t, 1, start.Add(24*time.Hour))
	if c.waiting != 0 {
		t.Error("the first part has lost its label")
	}
}

// The label is taken at minute 100. Each part's wave is the minute of its first view, by the nodes' clocks.
func TestALabelForAnIDsOnlyPartHasOneFateInAnyOrder(t *testing.T) {
	minute := func(n int) time.Time { return start.Add(time.Duration(n) * time.Minute) }
	for name, c := range map[string]struct {
		parts    [][]int
		nodes    int64
		received int
		want     []int
	}{
		"later parts":                     {[][]int{{20, 21}, {102, 104}, {2000}}, minute(100).UnixMilli(), 100, []int{20}},
		"no node was heard":               {[][]int{{20}, {102}, {2000}}, 0, 100, []int{20}},
		"a silent node had a second":      {[][]int{{20}, {99}, {2000}, {3000}}, minute(100).UnixMilli(), 100, nil},
		"a silent node had the first":     {[][]int{{1}, {50}, {2000}, {3000}}, minute(100).UnixMilli(), 100, nil},
		"a second was between two views":  {[][]int{{20}, {98, 105}, {2000}}, minute(100).UnixMilli(), 100, nil},
		"the first's record is lost":      {[][]int{{200}, {2000}}, minute(100).UnixMilli(), 100, nil},
		"the node that was heard is slow": {[][]int{{20}, {90}, {2000}}, minute(40).UnixMilli(), 100, nil},
		"the agent is slow":               {[][]int{{20}, {90}, {2000}}, minute(100).UnixMilli(), 40, nil},
	} {
		events := []func(*counted) error{func(line *counted) error {
			return line.Label(part.Label{Part: "1", Line: "l01", Received: minute(c.received).UnixMilli(), Clocks: [2]int64{OnlyPart, c.nodes}})
		}}
		for _, views := range c.parts {
			for _, at := range views {
				r := paired("1", minute(at), false, false)
				r.Wave = views[0]
				events = append(events, func(line *counted) error { _, err := line.Judge(&r, 0); return err })
			}
		}
		for _, order := range orders(len(events)) {
			line := newCounted()
			for _, i := range order {
				if err := events[i](line); err != nil {
					t.Fatal(err)
				}
			}
			var labelled []int
			for o := range line.parts {
				if o.Label != 0 {
					labelled = append(labelled, o.Wave)
				}
			}
			if !slices.Equal(labelled, c.want) || line.waiting != 1-len(c.want) || len(line.parts) != len(c.parts) {
				t.Fatalf("%s, in the order %v: %v have the label, and %d wait", name, order, labelled, line.waiting)
			}
		}
	}
}

// The label is taken at minute 100, while the node that has judged a second part at minute 90 is silent, and an hour fast.
func TestAFastNodesSecondPartLeavesALabelToNeither(t *testing.T) {
	minute := func(n int) time.Time { return start.Add(time.Duration(n) * time.Minute) }
	judge := func(at int, ahead time.Duration) func(*counted) error {
		r := paired("1", minute(at).Add(ahead), false, false)
		return func(line *counted) error { _, err := line.Judge(&r, -ahead); return err }
	}
	events := []func(*counted) error{judge(20, 0), judge(90, time.Hour), judge(120, 0), func(line *counted) error {
		taken := minute(100).UnixMilli()
		return line.Label(part.Label{Part: "1", Line: "l01", Received: taken, Clocks: [2]int64{OnlyPart, taken}})
	}}
	for _, order := range orders(len(events)) {
		line := newCounted()
		for _, i := range order {
			if err := events[i](line); err != nil {
				t.Fatal(err)
			}
		}
		if line.waiting != 1 {
			t.Fatalf("in the order %v a part has the label", order)
		}
	}
}

// The label is taken at minute 100, when a node that has judged neither part was last heard with a clock an hour fast.
func TestALabelOutlastsALaterPartAlthoughANodesClockIsWrong(t *testing.T) {
	c, taken := newCounted(), start.Add(100*time.Minute)
	c.judge(t, 1, start)
	label := part.Label{Part: "1", Line: "l01", Received: taken.UnixMilli(), Clocks: [2]int64{OnlyPart, taken.Add(time.Hour).UnixMilli()}}
	if err := c.Label(label); err != nil {
		t.Fatal(err)
	}
	c.judge(t, 1, taken.Add(30*time.Minute))
	knownissue.Expect(t, c.waiting == 0, "the first part has lost its label")
}

// The label is taken at minute 100 by an agent with the right time. This one is an hour slow.
func TestALabelOutlastsALaterPartAlthoughTheOtherAgentIsSlow(t *testing.T) {
	c, taken := newCounted(), start.Add(100*time.Minute)
	judge := func(at time.Time) {
		r := paired("1", at, false, false)
		if _, err := c.Judge(&r, -time.Hour); err != nil {
			t.Fatal(err)
		}
	}
	judge(start)
	if err := c.Label(part.Label{Part: "1", Line: "l01", Received: taken.UnixMilli(), Clocks: [2]int64{OnlyPart, taken.UnixMilli()}}); err != nil {
		t.Fatal(err)
	}
	judge(taken.Add(30 * time.Minute))
	knownissue.Expect(t, c.waiting == 0, "the first part has lost its label")
}

// orders returns every order of the numbers below n.
func orders(n int) (all [][]int) {
	if n == 0 {
		return [][]int{nil}
	}
	for _, order := range orders(n - 1) {
		for i := range n {
			all = append(all, slices.Insert(slices.Clone(order), i, n-1))
		}
	}
	return all
}

// Every id rests for an hour between its parts, so no new one comes that could teach the line its new number of views.
func TestALineOfCarriersTakesItsLabelsAfterGainingCameras(t *testing.T) {
	c, last := newCounted(), start
	for lap, cameras := range []int{1, 4, 4} {
		for id := range 45 {
			last = start.Add(time.Duration(lap)*time.Hour + time.Duration(id)*5*time.Second)
			for camera := range cameras {
				c.judge(t, id, last.Add(time.Duration(camera)*800*time.Millisecond))
			}
		}
	}
	placed, err := c.Place(part.Label{Part: "44", Line: "l01", Judged: last})
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, placed.Doubt == 0, "the label has the doubt %d", placed.Doubt)
}

// The references tell a later finding from an earlier one by its count, and a lab may send one correction every day.
func TestAFindingCountsMoreLabelsThanItsPartKeeps(t *testing.T) {
	for _, waited := range []int{0, maxLabels + 2} {
		c := newCounted()
		var last part.Finding
		c.Changed = func(change Change) {
			if f, news := change.Finding(); news {
				last = f
			}
		}
		for n := range 3 * maxLabels {
			if n == waited {
				c.judge(t, 1, start)
			}
			l := part.Label{Part: "1", Line: "l01", Judged: start, Correction: true, Defective: n%2 == 0, Received: start.UnixMilli() + int64(n)}
			if err := c.Label(l); err != nil {
				t.Fatal(err)
			}
			if n >= waited && (last.Labels != n+1 || last.Defective != l.Defective) {
				t.Fatalf("label %d, of which %d came before the record, gives %+v", n+1, waited, last)
			}
		}
	}
}
