package gate

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/knownissue"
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
	work(1, lot{20000, cleanPass}, lot{100, caughtDefect}, lot{100, lostDefect})
	l.Follow(0, func(fleet.LineID) LineTerms { return LineTerms{Has: true, Complete: died} })
	tally := VersionTally("p01", "v2", l.Watch)
	noticed := l.Loss() != nil || len(tally.Labelled) == 0 || len(tally.Unclear) > 0

	l.Follow(0, func(fleet.LineID) LineTerms { return LineTerms{Has: true, Complete: l.next.At} })
	if l.Loss() == nil {
		t.Fatal("the loss is not found once the node is in maintenance")
	}
	knownissue.Expect(t, noticed, "3,000 of 6,000 labelled defects are lost, no loss is found, and %v counts as watched", tally.Labelled)
}
