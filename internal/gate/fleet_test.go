package gate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// plants is a fleet of one line in each plant, after a sound day.
type plants []*line

func newPlants(n int) (all plants) {
	for i := range n {
		all = append(all, newLine(&Watch{}, fleet.LineID(fmt.Sprintf("p%02d/l01", i+1))))
	}
	all.run(144, soundShift...)
	return all
}

func (all plants) run(shifts int, lots ...lot) {
	for _, l := range all {
		for range shifts {
			l.shift(lots...)
		}
		l.Age(l.next.At)
	}
}

func (all plants) fleet(holds ...plan.HoldRecord) *Fleet {
	f := &Fleet{Holds: holds}
	for _, l := range all {
		f.Plants = append(f.Plants, l.tallies(isPromoted))
	}
	return f
}

// hold has the fleet obey a hold.
func (all plants) hold() plan.HoldRecord {
	for _, l := range all {
		l.next.Epoch, l.next.Shadow = 20, true
	}
	return plan.HoldRecord{Hold: plan.Hold{Scope: fleet.Everything}, Began: 20}
}

var slightLoss = append([]lot{{5, lostDefect}}, soundShift...)

func TestHQHoldsAndWithdrawsOnALossThatNoPlantCanSee(t *testing.T) {
	all := newPlants(12)
	if v := all.fleet().Judge(); v.Withdraw != nil || len(v.Holds) > 0 {
		t.Fatalf("a sound day gives %+v", v)
	}
	all.run(1, slightLoss...)
	if v, own := all.fleet().Judge(), all[0].verdict(isPromoted); v.Withdraw != nil || len(v.Holds) != 1 || len(own.Holds) > 0 {
		t.Fatalf("HQ says %+v, and a plant %+v", v, own)
	}
	h := all.hold()
	if v := all.fleet(h).Judge(); v.Withdraw != nil || len(v.Lifts) > 0 {
		t.Fatalf("the parts before the hold give %+v", v)
	}
	all.run(2, slightLoss...)
	c := all.fleet(h).Judge().Withdraw
	if c == nil || !strings.Contains(c.Reason, "of 1608 labelled defects it missed 144") {
		t.Fatalf("got %+v", c)
	}
	if whole := c.Withdrawal(0).Evidence.Whole; whole.LabelledDefects != 1608 || !whole.Tests[0].Fail.Proven() {
		t.Errorf("the evidence is %+v", whole)
	}
	if v := with(*all.fleet(h), func(f *Fleet) { f.AllowedLoss = 0.1 }); v.Judge().Withdraw != nil {
		t.Error("a loss that the file allows has withdrawn it")
	}
}

func TestALiftedHoldDoesNotRingAgainOnTheSameParts(t *testing.T) {
	all := newPlants(12)
	all.run(1, slightLoss...)
	h := all.hold()
	all.run(2, soundShift...)
	if v := all.fleet(h).Judge(); len(v.Lifts) != 1 {
		t.Fatalf("got %+v", v)
	}
	f := all.fleet()
	h.Ended = 21
	if f.Lifted = append(f.Lifted, h); len(f.Judge().Holds) > 0 {
		t.Error("it is held again")
	}
}

// The new version's false rejects fall by a third everywhere, which without labels looks like a loss.
func TestDriftingFalseRejectsHoldTheFleetOnlyOnce(t *testing.T) {
	all := newPlants(24)
	all.run(3, append([]lot{{20, droppedReject}}, soundShift...)...)
	f := all.fleet()
	if v := f.Judge(); len(v.Holds) != 1 || v.Holds[0].Ground != plan.GroundSurge {
		t.Fatalf("at first: %+v", v)
	}
	f.Lifted = []plan.HoldRecord{{Hold: plan.Hold{Scope: fleet.Everything}, Began: 1, Ended: 2}}
	if v := f.Judge(); len(v.Holds) > 0 {
		t.Errorf("after a lift: %+v", v)
	}
}

// One plant is cut off, and returns with its chance losses after the others' chance gains.
func TestABacklogIsJudgedWithTheOtherPlantsHours(t *testing.T) {
	all := newPlants(2)
	all[:1].run(6, lot{60, caughtDefect}, lot{5, gainedDefect})
	all[1:].run(6, lot{60, caughtDefect}, lot{5, lostDefect})
	if c := all.fleet().Judge().Withdraw; c != nil {
		t.Error(c.Reason)
	}
}

// Of 200 lost defects 30 get their second look some minutes late, and so do 30 of the gained ones, if there are any.
func TestLateSecondLooksAreNoNewLossAtHQ(t *testing.T) {
	for name, c := range map[string]struct {
		allowed float64
		lots    []lot
		looks   []Observation
	}{
		"a loss that the file allows": {0.28, []lot{{1800, caughtDefect}}, []Observation{lostDefect}},
		"equal, the lost ones first":  {0, []lot{{170, confirmed(gainedDefect)}, {30, gainedDefect}}, []Observation{lostDefect, gainedDefect}},
		"equal, the lost ones last":   {0, []lot{{170, confirmed(gainedDefect)}, {30, gainedDefect}}, []Observation{gainedDefect, lostDefect}},
	} {
		l := newLine(&Watch{}, "p01/l01")
		began := l.next.At
		l.shift(append(c.lots, lot{170, confirmed(lostDefect)}, lot{30, lostDefect})...)
		l.next.At = began
		for _, part := range c.looks {
			l.UpdateMany(new(l.placed(part)), new(l.placed(confirmed(part))), 30)
			f := plants{l}.fleet()
			if f.AllowedLoss = c.allowed; f.Judge().Withdraw != nil {
				t.Errorf("%s: %s", name, f.Judge().Withdraw.Reason)
			}
		}
	}
}

func TestThePlantsThatStandStillDoNotDrownTheFleetsAlarm(t *testing.T) {
	all, idle := newPlants(12), newPlants(4)
	for _, l := range idle {
		l.Age(l.next.At.Add(200 * time.Hour))
	}
	all.run(1, slightLoss...)
	if v := append(all, idle...).fleet().Judge(); len(v.Holds) != 1 {
		t.Errorf("HQ says %+v", v)
	}
}

func TestAClockThatIsSetAheadJoinsNoStretchThatIsStillRunning(t *testing.T) {
	for _, ahead := range []time.Duration{5 * time.Hour, 200 * time.Hour} {
		l := newLine(&Watch{}, "p01/l01")
		plants{l}.run(2, soundShift...)
		l.tallies(isPromoted)
		l.next.At, l.next.Behind = l.next.At.Add(ahead), ahead
		for range 3 {
			data, err := l.MarshalBinary()
			if err := errors.Join(err, l.UnmarshalBinary(data)); err != nil {
				t.Fatal(err)
			}
			l.Age(l.next.At)
			l.shift(soundShift...)
		}
		coarse := func(t health.Tally) bool { return t.Stretch.Minutes > stretchMinutes }
		if slices.ContainsFunc(l.tallies(isPromoted), coarse) {
			t.Errorf("%s ahead, new parts have joined an hour or a day", ahead)
		}
		if (plants{l}).run(60, soundShift...); !slices.ContainsFunc(l.tallies(isPromoted), coarse) {
			t.Errorf("%s ahead, the hours that are over stay apart", ahead)
		}
	}
}

func TestHQsFleetTestActsOnNoLossOfOneNode(t *testing.T) {
	on := func(node fleet.NodeID) plan.Suspect { return plan.Suspect{Line: node.Line(), Node: node} }
	for name, c := range map[string]struct {
		bad      int
		suspects plan.Suspects
		acts     bool
	}{
		"one node":              {1, plan.Suspects{on("p01/l01/n1")}, false},
		"no suspect":            {1, nil, true},
		"a variant":             {1, plan.Suspects{{Line: "p01/l01", Variant: "arm"}}, true},
		"two nodes of a plant":  {1, plan.Suspects{on("p01/l01/n1"), on("p01/l01/n2")}, true},
		"nodes of two plants":   {2, plan.Suspects{on("p01/l01/n1"), on("p02/l01/n1")}, true},
		"another plant as well": {2, plan.Suspects{on("p01/l01/n1")}, true},
	} {
		all := newPlants(12)
		all[:c.bad].run(1, append([]lot{{60, confirmed(lostDefect)}}, soundShift...)...)
		for _, l := range all[:c.bad] {
			l.next.Epoch, l.next.Shadow = 20, true
		}
		judge := func() Verdict {
			f := all.fleet()
			f.Suspects = c.suspects
			return f.Judge()
		}
		all[c.bad:].run(1, soundShift...)
		if v := judge(); (len(v.Holds) > 0) != c.acts {
			t.Errorf("%s: at first the verdict is %+v", name, v)
		}
		all[:c.bad].run(100, append([]lot{{60, confirmed(lostDefect)}}, soundShift...)...)
		if v := judge(); (v.Withdraw != nil) != c.acts {
			t.Errorf("%s: in the end the verdict is %+v", name, v)
		}
	}
}
