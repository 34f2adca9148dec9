package join

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

var start = time.Date(2026, 3, 2, 6, 0, 0, 0, time.UTC)

type memory map[string][]byte

func (m memory) Get(key string) ([]byte, error) { return m[key], nil }
func (m memory) Put(key string, value []byte)   { m[key] = value }

// counted is a line with the gate's view of its parts, which it keeps from the changes alone.
type counted struct {
	*Line
	parts   map[gate.Observation]int
	waiting int
}

func newCounted() *counted {
	c := &counted{parts: map[gate.Observation]int{}}
	add := func(p Part, n int) {
		o := p.Observation("p01/l01")
		o.At, o.Views = time.Time{}, 0
		if c.parts[o] += n; c.parts[o] == 0 || !p.Exists() {
			delete(c.parts, o)
		}
	}
	c.Line = &Line{
		ID: "p01/l01", Store: memory{}, Laps: &Laps{}, Waiting: func(_ time.Time, n int) { c.waiting += n },
		Changed: func(change Change) { add(change.Before, -1); add(change.After, 1) },
	}
	return c
}

func paired(id string, at time.Time, candidate, incumbent bool) part.Record {
	return part.Record{ID: id, Time: at, Epoch: 5, Version: "v2", Reject: candidate, Other: "v1", OtherReject: incumbent, Candidate: part.VerdictSide, Rollout: 5, Wave: 1}
}

// A few ids come round every 27 minutes. Each part has up to three views, and may have a label and a correction.
func TestViewsAndLabelsFindTheirPartsInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, want := newCounted(), map[gate.Observation]int{}
		var events []func() error
		for n := range rapid.IntRange(1, 12).Draw(t, "parts") {
			id, at := fmt.Sprint(n%3), start.Add(time.Duration(n/3)*27*time.Minute)
			slow := time.Duration(n%3) * 24 * time.Hour // the clock of the id's node
			var candidate, incumbent bool
			for view := range rapid.IntRange(1, 3).Draw(t, "views") {
				r := paired(id+" \r"[:view], at.Add(time.Duration(view)*20*time.Second-slow), rapid.Bool().Draw(t, "candidate"), rapid.Bool().Draw(t, "incumbent"))
				candidate, incumbent = candidate || r.Reject, incumbent || r.OtherReject
				events = append(events, func() error { _, err := c.Judge(&r, slow); return err })
			}
			o := gate.Observation{Line: c.ID, Wave: 1, Candidate: gate.OpinionOf(candidate), Incumbent: gate.OpinionOf(incumbent)}
			for i := range rapid.IntRange(0, 3).Draw(t, "labels") {
				off := time.Duration(rapid.IntRange(-9, 9).Draw(t, "minutes out")) * time.Minute
				l := part.Label{Part: id, Line: "l01", Judged: at.Add(off - slow), Defective: rapid.Bool().Draw(t, "defective"), Correction: i > 0, Received: int64(i)}
				o.Label = gate.LabelOf(l.Defective)
				events = append(events, func() error { return c.Label(l) })
			}
			want[o]++
		}
		for _, event := range rapid.Permutation(events).Draw(t, "order") {
			if err := event(); err != nil {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(c.parts, want) || c.waiting != 0 {
			t.Fatalf("got %v with %d labels waiting, want %v", c.parts, c.waiting, want)
		}
	})
}

func TestAStationThatSendsOneIDStillHasItsPartsCounted(t *testing.T) {
	c, overruns := newCounted(), 0
	for n := range 200 {
		r := paired("NOREAD", start.Add(time.Duration(n)*25*time.Millisecond), false, false)
		if use, _ := c.Judge(&r, 0); use == Overrun {
			overruns++
		}
	}
	placed, _ := c.Place(part.Label{Part: "NOREAD", Line: "l01"})
	all := gate.Observation{Line: c.ID, Wave: 1, Candidate: gate.Pass, Incumbent: gate.Pass}
	if overruns != 200-maxViews || c.parts[all] != overruns+1 || placed.Doubt != NoRest {
		t.Errorf("%d overruns, the parts %v, and a label gets %+v", overruns, c.parts, placed)
	}
}

func FuzzDecode(f *testing.F) {
	r := paired("A", start, true, false)
	p := partOf(&r, time.Hour)
	p.lapped, p.otherJudged = true, 9
	p.labels = []label{{judged: 7, defective: true, class: "crack", sending: 1 << 63, clocks: [2]int64{3, 4}}}
	f.Add((&entry{parts: []Part{p}, waiting: p.labels, reused: true}).encode())
	f.Add([]byte{0xfe, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, value []byte) {
		e, err := decode(value)
		if again, _ := decode(e.encode()); err == nil && !reflect.DeepEqual(again, e) {
			t.Fatalf("%+v becomes %+v when it is saved again", e, again)
		}
	})
}

// judge gives the line a verdict, and returns its use of the id.
func (c *counted) judge(t *testing.T, id int, at time.Time) Use {
	r := paired(fmt.Sprint(id), at, false, false)
	use, err := c.Judge(&r, 0)
	if err != nil {
		t.Fatal(err)
	}
	return use
}

func TestAFastCounterIsFoundOutWithinFourLapsAndStaysKnown(t *testing.T) {
	const ids, pace = 256, 25 * time.Millisecond
	c, now := newCounted(), start
	lap := func() (overruns int) {
		for id := range ids {
			now = now.Add(pace)
			if c.judge(t, id, now) == Overrun {
				overruns++
			}
		}
		return overruns
	}
	lap()
	if err := c.Label(part.Label{Part: "200", Line: "l01", Defective: true}); err != nil {
		t.Fatal(err)
	}
	if got := [...]int{lap(), lap(), lap()}; got != [...]int{0, 0, ids - lapped + 1} {
		t.Errorf("the next laps had %v overruns", got)
	}
	for o := range c.parts {
		if o.Label == gate.LabelOf(true) {
			t.Error("a label still counts for a part that stands for four")
		}
	}
	if placed, _ := c.Place(part.Label{Part: "0", Line: "l01"}); placed.Doubt != NoRest {
		t.Errorf("a label for an id that has not come since has the doubt %d", placed.Doubt)
	}
	now = now.Add(8 * time.Hour)
	if first, second := lap(), lap(); first != 0 || second != ids {
		t.Errorf("the next shift's laps had %d and %d overruns", first, second)
	}
	if c.judge(t, 1e6, now); c.judge(t, 1e6, now) != View {
		t.Error("longer ids do not end the doubt")
	}
}

func TestManyCamerasAreNotTakenForACounter(t *testing.T) {
	const cameras, parts, pace = 8, 1000, 100 * time.Millisecond
	// The cameras stand 100 parts apart, and the line runs empty.
	c := newCounted()
	for tick := range parts + 100*cameras {
		for camera := range cameras {
			if id := tick - 100*camera; id >= 0 && id < parts && c.judge(t, id, start.Add(time.Duration(tick)*pace)) == Overrun {
				t.Fatalf("camera %d overran the id %d", camera, id)
			}
		}
	}
	// They stand together, and each has a node that ships all of its records at once.
	c = newCounted()
	for camera := range cameras {
		for id := range parts {
			if c.judge(t, id, start.Add(time.Duration(id)*pace)) == Overrun {
				t.Fatalf("the backlog of camera %d overran the id %d", camera, id)
			}
		}
	}
}

func TestAStepBackByOneLapMergesNoParts(t *testing.T) {
	const lap = 27 * time.Minute
	c := newCounted()
	c.judge(t, 1, start)
	c.Stepped = -lap
	r := paired("1", start.Add(lap), false, false)
	if use, _ := c.Judge(&r, -lap); use != ReusedID {
		t.Errorf("the next lap's verdict has the use %d", use)
	}
}

func TestATimeBetweenTwoPartsNamesNeither(t *testing.T) {
	c := newCounted()
	c.judge(t, 1, start)
	c.judge(t, 1, start.Add(15*time.Minute))
	for after, want := range map[time.Duration]Doubt{0: 0, 4 * time.Minute: 0, 9 * time.Minute: BetweenParts, 15 * time.Minute: 0} {
		if placed, _ := c.Place(part.Label{Part: "1", Line: "l01", Judged: start.Add(after)}); placed.Doubt != want {
			t.Errorf("a label for %v after the first part has the doubt %d", after, placed.Doubt)
		}
	}
}
