package gate

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyLabelsThatCountMakeALineWatched(t *testing.T) {
	unmarked := with(lostDefect, func(o *Observation) { o.Label = Unlabelled })
	for name, c := range map[string]struct {
		other   lot
		watched bool
	}{"all rejects": {lot{20, droppedReject}, true}, "no reinspect part": {lot{20, unmarked}, false}} {
		l := newLine(&Watch{}, "p01/l01")
		if l.shift(lot{50, caughtDefect}, lot{24000, cleanPass}, c.other); labelled(l.slices(&Release{Version: promoted.New}, LineTerms{ID: "p01/l01", Baseline: promoted.Old})) != c.watched {
			t.Errorf("%s: the line is watched: %t", name, !c.watched)
		}
	}
}

func TestFalseRejectsExcuseNoBlindVersion(t *testing.T) {
	for name, c := range map[string]struct {
		after  []lot
		within time.Duration
	}{
		"blind":                         {[]lot{{36, lostDefect}, {240, droppedReject}}, time.Hour},
		"nearly blind":                  {[]lot{{34, lostDefect}, {2, caughtDefect}, {228, droppedReject}, {12, jointReject}}, time.Hour},
		"blind, with few defects":       {[]lot{{12, lostDefect}, {1000, droppedReject}}, 8 * time.Hour},
		"half blind, with second looks": {[]lot{{6, confirmed(lostDefect)}, {6, caughtDefect}, {120, droppedReject}, {120, jointReject}}, 2 * time.Hour},
	} {
		s := newSite(1)
		s.run(6, 1, lot{12, caughtDefect}, lot{240, jointReject}, lot{24000, cleanPass})
		s.run(int(c.within/spell), 1, append(c.after, lot{24000, cleanPass})...)
		if len(s.holds) == 0 && !slices.Contains(s.story, "withdraw p01") {
			t.Errorf("%s: the version serves after %s, with the story %q", name, c.within, s.story)
		}
	}
}

// Defects are rare, and the version sheds false rejects as it goes blind, so wrong labels could explain much of its loss.
func TestAPlantThatGoesBlindAndShedsFalseRejectsWithdrawsWithinAnHour(t *testing.T) {
	for name, c := range map[string]struct{ before, after []lot }{
		"0.04% defects": {[]lot{{9, caughtDefect}, {60, jointReject}}, []lot{{9, lostDefect}, {60, droppedReject}}},
		"0.15% defects": {[]lot{{35, caughtDefect}, {240, jointReject}}, []lot{{35, lostDefect}, {240, droppedReject}}},
		"second looks":  {[]lot{{12, caughtDefect}, {240, jointReject}}, []lot{{12, confirmed(lostDefect)}, {240, droppedReject}}},
		"half blind": {
			[]lot{{7, caughtDefect}, {240, jointReject}}, []lot{{3, confirmed(lostDefect)}, {4, caughtDefect}, {120, droppedReject}, {120, jointReject}},
		},
	} {
		s := newSite(10)
		s.run(6, 10, append(c.before, lot{24000, cleanPass})...)
		if s.run(6, 10, append(c.after, lot{24000, cleanPass})...); !slices.Contains(s.story, "withdraw p01") {
			t.Errorf("%s: the story is %q", name, s.story)
		}
	}
}

// The version has half the false rejects, so nearly all disagreements were lost parts already.
func TestALineWithFewerFalseRejectsIsHeldOnceItPassesEveryPart(t *testing.T) {
	s := newSite(8)
	s.run(144, 1, lot{3, caughtDefect}, lot{120, jointReject}, lot{120, droppedReject}, lot{24000, cleanPass})
	if s.run(6, 1, lot{3, lostDefect}, lot{240, droppedReject}, lot{24000, cleanPass}); len(s.holds) == 0 {
		t.Errorf("it serves on after an hour, with the story %q", s.story)
	}
}
