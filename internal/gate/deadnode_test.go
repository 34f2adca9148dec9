package gate

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
)

// The line has two cameras, and the second sends its frames to one node only.
func TestALineThatADeadNodeBlindsIsNotCalledWatched(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.next.Wave = 0
	work := func(views int, lots ...lot) {
		for range 30 {
			for _, each := range lots {
				each.like.Views = views
				l.UpdateMany(&Observation{}, new(l.placed(each.like)), each.n)
			}
			l.next.At = l.next.At.Add(windowLength)
		}
	}
	work(2, lot{20000, cleanPass}, lot{200, caughtDefect})
	died := l.next.At
	l.Follow(0, func(fleet.LineID) LineTerms { return LineTerms{Has: true, Complete: died} })
	if tally := VersionTally("p01", "v2", l.Watch); len(tally.Unclear) > 0 {
		t.Fatalf("before the node died: %+v", tally)
	}
	work(1, lot{20000, cleanPass}, lot{100, caughtDefect}, lot{100, lostDefect})
	if tally := VersionTally("p01", "v2", l.Watch); l.Loss() != nil || !slices.Contains(tally.Unclear, "p01/l01") {
		t.Errorf("3,000 of 6,000 labelled defects lack a view and seem lost: the alarm is %+v, and HQ gets %+v", l.Loss(), tally)
	}

	l.Follow(0, func(fleet.LineID) LineTerms { return LineTerms{Has: true, Complete: l.next.At} })
	if l.Loss() == nil {
		t.Fatal("the loss is not found once the node is in maintenance")
	}
}
