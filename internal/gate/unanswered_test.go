package gate

import (
	"slices"
	"testing"
)

func TestOtherLinesLabelsGiveNoBlindLineItsVersionBack(t *testing.T) {
	unlabelled := func(like Observation) Observation { return with(like, func(o *Observation) { o.Label = Unlabelled }) }
	fewerRejects := []lot{{60, caughtDefect}, {90, droppedReject}, {24000, cleanPass}}
	for name, c := range map[string]struct {
		silent, labelled []lot
		want             []string
	}{
		"two lines pass everything": {
			[]lot{{120, unlabelled(lostDefect)}, {24000, cleanPass}}, soundShift,
			[]string{"hold p01", "hold p01/l01", "hold p01/l02", "lift p01"},
		},
		"all three drop their false rejects, and say so": {fewerRejects, fewerRejects, []string{"hold p01", "lift p01"}},
		"all three drop their false rejects": {
			[]lot{{60, unlabelled(caughtDefect)}, {90, unlabelled(droppedReject)}, {24000, cleanPass}}, fewerRejects,
			[]string{"hold p01", "lift p01"},
		},
	} {
		s := newSite(3)
		s.run(144, 0)
		for range 12 {
			for i, l := range s.lines {
				l.next.Epoch, l.next.Shadow = s.epoch, (&Release{Holds: s.holds}).heldAt(l.next.Line, s.epoch)
				l.shift([][]lot{c.silent, c.silent, c.labelled}[i]...)
			}
			s.obey(s.verdict(isPromoted, func(r *Release) { r.Holds, r.Lifted = s.holds, s.lifted }))
		}
		if !slices.Equal(s.story, c.want) {
			t.Errorf("%s: got %q, want %q", name, s.story, c.want)
		}
	}
}
