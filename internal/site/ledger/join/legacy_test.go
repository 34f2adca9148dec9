package join

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// The label was taken at minute 100. The migration reads the labels, then the records, and then binds.
func TestALabelOfRelease3IsBoundToThePartThatItFitted(t *testing.T) {
	at := func(n int) int64 { return minute(n).UnixMilli() }
	for name, c := range map[string]struct {
		parts    []int
		judged   time.Time
		clocks   [2]int64
		received int
		want     []int
	}{
		"its verdict's time":              {[]int{20, 50}, minute(20), [2]int64{}, 100, []int{20}},
		"a time near that":                {[]int{20, 50}, minute(45), [2]int64{}, 100, []int{50}},
		"a time near none":                {[]int{20, 50}, minute(35), [2]int64{}, 100, nil},
		"no time, and one part":           {[]int{20}, time.Time{}, [2]int64{at(100), at(100)}, 100, []int{20}},
		"mistyped":                        {[]int{200}, time.Time{}, [2]int64{at(100), at(100)}, 100, nil},
		"from a slow agent of release 2":  {[]int{200}, time.Time{}, [2]int64{}, 100, []int{200}},
		"ahead of its record":             {[]int{20, 99, 200}, time.Time{}, [2]int64{at(100), at(100)}, 40, []int{99}},
		"its only part, and later ones":   {[]int{20, 102, 2000}, time.Time{}, [2]int64{onlyPart, at(100)}, 100, []int{20}},
		"no node was heard":               {[]int{20, 102, 2000}, time.Time{}, [2]int64{onlyPart, 0}, 100, []int{20}},
		"a silent node had a second":      {[]int{20, 99, 2000}, time.Time{}, [2]int64{onlyPart, at(100)}, 100, nil},
		"the first's record is lost":      {[]int{200, 2000}, time.Time{}, [2]int64{onlyPart, at(100)}, 100, nil},
		"the node that was heard is slow": {[]int{20, 90, 2000}, time.Time{}, [2]int64{onlyPart, at(40)}, 100, nil},
		"the agent was slow":              {[]int{20, 90, 2000}, time.Time{}, [2]int64{onlyPart, at(100)}, 40, nil},
	} {
		for _, order := range orders(len(c.parts)) {
			line := newCounted()
			line.store(t, part.Entry{Label: part.Label{Part: "1", Line: "l01", Judged: c.judged, Received: at(c.received)}, Clocks: c.clocks})
			for _, i := range order {
				line.judgeAt(t, c.parts[i], c.parts[i], 0, 0)
			}
			if line.bind(t); !slices.Equal(line.labelled(), c.want) || line.waiting != 1-len(c.want) {
				t.Errorf("%s, in the order %v: %v have the label, and %d wait", name, order, line.labelled(), line.waiting)
			}
		}
	}
}

func TestALabelOfRelease3MovesToItsOwnPartOnceThatHasCome(t *testing.T) {
	c := newCounted()
	c.store(t, part.Entry{Label: part.Label{Part: "1", Line: "l01", Received: minute(100).UnixMilli()}})
	for _, at := range []int{20, 99} {
		c.judgeAt(t, at, at, 0, 0)
		c.bind(t)
	}
	if got := c.labelled(); !slices.Equal(got, []int{99}) {
		t.Errorf("%v have the label", got)
	}
}

func TestLabelsOfRelease3StandInTheOrderThatItGaveThem(t *testing.T) {
	label := func(received int64, defective, correction bool, sending uint64) part.Entry {
		return part.Entry{Label: part.Label{Part: "1", Line: "l01", Judged: start, Received: received, Defective: defective, Correction: correction}, Sending: sending}
	}
	for name, c := range map[string]struct {
		labels []part.Entry
		want   gate.Label
	}{
		"the first":           {[]part.Entry{label(1, false, false, 0), label(2, true, false, 0)}, gate.Good},
		"a tie":               {[]part.Entry{label(1, false, false, 0), label(1, true, false, 0)}, gate.Defective},
		"the last correction": {[]part.Entry{label(3, true, false, 0), label(1, true, true, 0), label(2, false, true, 0)}, gate.Good},
		"a late copy":         {[]part.Entry{label(1, true, true, 7), label(2, false, true, 9), label(3, true, true, 7)}, gate.Good},
	} {
		for _, order := range orders(len(c.labels)) {
			line := newCounted()
			line.judge(t, 1, start)
			for _, i := range order {
				line.store(t, c.labels[i])
			}
			if got, _, _ := line.byWave[1].found(); got != c.want {
				t.Errorf("%s, in the order %v: got %v", name, order, got)
			}
		}
	}
}

// The other agent runs release 3, and so do the nodes. They pass entries on without their new fields.
func TestCorrectionsOfTwoReleasesFollowEachOtherWhateverTheCopies(t *testing.T) {
	taker := newCounted()
	taker.judge(t, 1, start)
	monday := part.Entry{Label: part.Label{Part: "1", Line: "l01", Judged: start, Correction: true, Received: minute(500).UnixMilli()}}
	taker.store(t, monday)
	tuesday := taker.take(t, part.Label{Part: "1", Correction: true, Defective: true}, minute(5)).Entry // by a slow clock
	wednesday := monday
	wednesday.Received = tuesday.Received + 1
	for want, entries := range map[gate.Label][]part.Entry{
		gate.Defective: {monday, tuesday, stripped(tuesday)},
		gate.Good:      {monday, tuesday, stripped(tuesday), wednesday},
	} {
		for _, order := range orders(len(entries)) {
			c := newCounted()
			c.judge(t, 1, start)
			for _, i := range order {
				c.store(t, entries[i])
			}
			if got, _, _ := c.byWave[1].found(); got != want || len(c.byWave[1].labels) != len(entries)-1 {
				t.Errorf("in the order %v the part has %+v", order, c.byWave[1].labels)
			}
		}
	}
}

func TestACorrectionOutcountsALabelThatRelease3CountedTwice(t *testing.T) {
	c := newCounted()
	undated := part.Entry{Label: part.Label{Part: "1", Line: "l01", Received: start.UnixMilli()}}
	dated := undated
	dated.Judged = start
	c.store(t, undated)
	c.store(t, dated)
	c.judge(t, 1, start)
	c.bind(t)
	c.take(t, part.Label{Part: "1", Correction: true, Defective: true}, start)
	if f, _ := c.byWave[1].finding("1"); f.Labels <= 2 || !f.Defective {
		t.Errorf("got %+v", f)
	}
}

// Both agents are upgraded, and the node that holds the second copy is not.
func TestACorrectionReplacesOneThatItKnewOnlyFromAStrippedCopy(t *testing.T) {
	first, second := newCounted(), newCounted()
	second.origin = 3
	first.judge(t, 1, start)
	second.judge(t, 1, start)
	monday := first.take(t, part.Label{Part: "1", Correction: true}, minute(1)).Entry
	second.store(t, stripped(monday))
	first.store(t, second.take(t, part.Label{Part: "1", Correction: true, Defective: true}, minute(2)).Entry)
	second.store(t, monday)
	for i, c := range []*counted{first, second} {
		if got, _, _ := c.byWave[1].found(); got != gate.Defective {
			t.Errorf("agent %d has %v", i, got)
		}
	}
}
