package join

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// A few ids come round every 27 minutes. Each part has up to three views, and may have a label and a correction.
func TestViewsAndLabelsFindTheirPartsInAnyOrder(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		c, want := newCounted(), map[gate.Observation]int{}
		var events []func() error
		for n := range rapid.IntRange(1, 12).Draw(t, "parts") {
			id, at := fmt.Sprint(n%3), start.Add(time.Duration(n/3)*27*time.Minute)
			slow := time.Duration(n%3) * 24 * time.Hour // the clock of the id's node
			var candidate, baseline bool
			for view := range rapid.IntRange(1, 3).Draw(t, "views") {
				r := paired(id+" \r"[:view], at.Add(time.Duration(view)*20*time.Second-slow), rapid.Bool().Draw(t, "candidate"), rapid.Bool().Draw(t, "baseline"))
				candidate, baseline = candidate || r.Reject, baseline || r.OtherReject
				events = append(events, func() error { _, err := c.Judge(&r, slow); return err })
			}
			o := gate.Observation{Line: c.ID, Wave: 1, Candidate: gate.OpinionOf(candidate), Baseline: gate.OpinionOf(baseline)}
			for i := range rapid.IntRange(0, 3).Draw(t, "labels") {
				off := time.Duration(rapid.IntRange(-9, 9).Draw(t, "minutes out")) * time.Minute
				l := part.Entry{Label: part.Label{Part: id, Line: "l01", Judged: at.Add(off - slow), Defective: rapid.Bool().Draw(t, "defective"), Correction: i > 0}, ID: c.nextID()}
				o.Label = gate.LabelOf(l.Defective)
				events = append(events, func() error { return c.Label(l) })
			}
			want[o]++
		}
		for _, event := range rapid.Permutation(events).Draw(t, "order") {
			if err := event(); err != nil {
				t.Fatal(err)
			}
			c.bind(test)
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
	placed := c.take(t, part.Label{Part: "NOREAD"}, start)
	all := gate.Observation{Line: c.ID, Wave: 1, Candidate: gate.Pass, Baseline: gate.Pass}
	if overruns != 200-maxViews || c.parts[all] != 200 || placed.LabelDoubt != NoRest {
		t.Errorf("%d overruns, the parts %v, and a label gets %+v", overruns, c.parts, placed)
	}
}

func FuzzDecode(f *testing.F) {
	c := newCounted()
	c.judge(f, 1, start)
	c.Behind = true
	c.take(f, part.Label{Part: "1", Defective: true, Class: "crack", By: "lab", Inspector: "ann"}, minute(30))
	c.take(f, part.Label{Part: "1", Judged: minute(90), Correction: true}, minute(95))
	c.judge(f, 1, minute(29))
	c.bind(f)
	for _, value := range c.Store.(memory) {
		f.Add(value)
	}
	f.Add([]byte{0xfe, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, value []byte) {
		v := c.open("1")
		once := v.decode(value).encode()
		if again := v.decode(once).encode(); !bytes.Equal(again, once) {
			t.Fatalf("%x becomes %x when it is saved again", once, again)
		}
	})
}

// A repeat is answered with a second copy of the entry, as the store has it.
func TestTheStoreKeepsAllOfAnEntry(t *testing.T) {
	want := part.Entry{
		Label: part.Label{
			Part: "1", Line: "l01", Defective: true, Class: "crack", Correction: true, SecondLook: true, Judged: start, Challenge: true,
			Model: "top", Inspector: "ann", By: "lab", Received: 5,
		},
		Sending: 1 << 63, Clocks: [2]int64{-1, 4}, ID: part.EntryID{Origin: 1<<64 - 1, Number: 9}, Match: part.Inferred,
		After: []part.EntryID{{Origin: 3, Number: 4}}, Taken: part.Moment{1<<32 - 1: -3, 5: 6}, Binds: &part.Original{ID: part.EntryID{Number: 5}, Judged: 8},
		Owners: []fleet.ModelName{"", "top"},
	}
	for _, fields := range []reflect.Value{reflect.ValueOf(want), reflect.ValueOf(want.Label)} {
		for field, value := range fields.Fields() {
			if value.IsZero() && field.Name != "Disputed" { // which is never stored
				t.Errorf("the test leaves %s out", field.Name)
			}
		}
	}
	if got := newCounted().open("1").decode((&slot{waiting: []part.Entry{want}}).encode()).waiting[0]; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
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
	c.take(t, part.Label{Part: "200", Defective: true}, now)
	if got := [...]int{lap(), lap(), lap()}; got != [...]int{0, 0, ids - lapped + 1} {
		t.Errorf("the next laps had %v overruns", got)
	}
	for o := range c.parts {
		if o.Label == gate.LabelOf(true) {
			t.Error("a label still counts for a part that stands for four")
		}
	}
	if placed := c.take(t, part.Label{Part: "0"}, now); placed.LabelDoubt != NoRest {
		t.Errorf("a label for an id that has not come since has the doubt %d", placed.LabelDoubt)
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
	for after, want := range map[time.Duration]LabelDoubt{0: 0, 4 * time.Minute: 0, 9 * time.Minute: BetweenParts, 15 * time.Minute: 0} {
		if placed := c.take(t, part.Label{Part: "1", Judged: start.Add(after)}, minute(20)); placed.LabelDoubt != want {
			t.Errorf("a label for %v after the first part has the doubt %d", after, placed.LabelDoubt)
		}
	}
}
