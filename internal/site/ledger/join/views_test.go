package join

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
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

func (c *counted) labels() (n int) {
	for o, parts := range c.parts {
		if o.Label != 0 {
			n += parts
		}
	}
	return n
}

func TestAFirstTrayThroughFourCamerasTakesItsLabels(t *testing.T) {
	c := newCounted()
	for camera := range 4 {
		for id := range 100 {
			c.judge(t, id, minute(camera))
		}
	}
	if placed := c.take(t, part.Label{Part: "99"}, minute(5)); placed.LabelDoubt != NoRest {
		t.Errorf("a bare id has the doubt %d, although a counter gives the same records", placed.LabelDoubt)
	}
	for id := range 100 {
		c.take(t, part.Label{Part: fmt.Sprint(id), Judged: minute(id % 4)}, minute(5))
	}
	if n := c.labels(); n != 100 {
		t.Errorf("%d of 100 labels with their verdicts' times count", n)
	}
}

// The first lap's part was rejected. Until the counter is found out, the second lap passes for another view of it.
func TestAnExactLabelStaysWithItsVerdictWhenACounterIsFoundOut(t *testing.T) {
	c := newCounted()
	for lap := range 4 {
		r := paired("1", minute(4*lap), lap == 0, lap == 0)
		r.Wave = lap
		c.verdict(t, r, r.Time, 0)
		if lap == 1 {
			c.take(t, part.Label{Part: "1", Judged: r.Time}, r.Time)
		}
	}
	if len(c.parts) != 4 || !slices.Equal(c.labelled(), []int{1}) {
		t.Errorf("the gate has %+v", c.parts)
	}
}

func TestAChallengePartCountsInNoRate(t *testing.T) {
	c := newCounted()
	c.judge(t, 1, start)
	c.take(t, part.Label{Part: "1", Defective: true}, start)
	if placed := c.take(t, part.Label{Part: "1", Defective: true, Challenge: true, Judged: start}, start); !placed.New || placed.Contradicted {
		t.Errorf("got %+v", placed)
	}
	if c.judge(t, 1, minute(1)); len(c.parts) != 0 {
		t.Errorf("the gate has %+v", c.parts)
	}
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
	if placed := c.take(t, part.Label{Part: "44", Judged: last.Add(time.Minute)}, last); placed.LabelDoubt != 0 || placed.Part.Views != 4 || c.labels() != 1 {
		t.Errorf("the label has the doubt %d and a part with %d views, and %d count", placed.LabelDoubt, placed.Part.Views, c.labels())
	}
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
			l := part.Label{Part: "1", Judged: start, Correction: true, Defective: n%2 == 0}
			c.take(t, l, start)
			if n >= waited && (last.Labels != n+1 || last.Defective != l.Defective) {
				t.Fatalf("label %d, of which %d came before the record, gives %+v", n+1, waited, last)
			}
		}
	}
}

func TestAKeyThatIsUsedForAnotherResultIsNoLateCopy(t *testing.T) {
	c := newCounted()
	c.judge(t, 1, start)
	correct := func(key uint64, defective bool) {
		c.store(t, c.place(t, part.Entry{Label: part.Label{Part: "1", Line: "l01", Correction: true, Defective: defective}, Sending: key}).Entry)
	}
	for n := range uint64(2 * maxLabels) {
		correct(2*n+1, false)
	}
	correct(1, true)
	if got, _, _ := c.byWave[1].found(); got != gate.Defective {
		t.Errorf("got %v", got)
	}
}

// The agent's clock was 11 minutes fast at the first part, and has long been right when the id comes again.
func TestAnIDHasRestedByItsNodesUptimeWhateverTheAgentsClockShowed(t *testing.T) {
	c := newCounted()
	c.judgeAt(t, 0, 0, 0, 11*time.Minute)
	c.take(t, part.Label{Part: "1"}, start)
	c.judgeAt(t, 11, 11, 0, 0)
	if placed := c.take(t, part.Label{Part: "1", Judged: minute(11), Defective: true}, minute(12)); placed.Contradicted || len(c.labelled()) != 2 {
		t.Errorf("the second part's label gets %+v", placed)
	}
}

// One node's clock is as far behind the other's as the agent's has just been set back. Neither run has been heard.
func TestAStepThatEqualsANodesErrorSplitsNoPart(t *testing.T) {
	const step = -15 * time.Minute
	c := newCounted()
	c.Stepped = step
	c.judgeAt(t, 0, 0, step, step)
	r := paired("1", start, false, false)
	c.Block = part.Header{Boot: nodesRun + 2, Sealed: r.Time, Uptime: time.Minute}
	if use, err := c.Judge(&r, step); use != View || err != nil {
		t.Errorf("the second view has the use %d: %v", use, err)
	}
}
