package gate

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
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

// Two lines go blind, ring their plant's hold and stand still. Of the sound ones, l03 has the labels, l04 makes a few more
// rejects, and l05 stands still but has never lost one.
func TestIdleLinesThatMayHaveRungAreNotFreedWithTheirPlant(t *testing.T) {
	for name, c := range map[string]struct {
		promoted, restart bool
		cut, pause        time.Duration
	}{
		"at once":                     {promoted: true},
		"half an hour later":          {promoted: true, pause: 30 * time.Minute},
		"HQ hears of it late":         {promoted: true, cut: 3 * time.Minute},
		"the same in a rollout":       {cut: 3 * time.Minute},
		"agents restart in a rollout": {restart: true},
	} {
		s := newSite(5)
		stage := func(r *Release) {
			if c.promoted {
				isPromoted(r)
			}
		}
		work := func(l *line, d time.Duration) {
			for end := l.next.At.Add(d); l.next.At.Before(end); {
				l.add(8, 2, caughtDefect)
				l.add(1, 2, droppedReject)
				l.add(1, 2, addedReject)
			}
		}
		s.lines[4].add(100, 2, caughtDefect)
		for _, l := range s.lines[:4] {
			l.next.Shadow = true
			work(l, time.Minute)
			l.next.Shadow, l.next.Wave, l.next.Epoch = false, 2, 8
			if c.promoted {
				l.next.Trial, l.next.Wave = promoted, 0
			}
			work(l, 105*time.Second)
		}
		for n := 0; len(s.verdict(stage).Holds) == 0; n++ {
			if n > 100 {
				t.Fatalf("%s: two blind lines ring no alarm", name)
			}
			for _, l := range s.lines[:2] {
				l.add(1, 2, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
			}
		}
		labelled, slow := s.lines[2], s.lines[3]
		labelled.next.Shadow, slow.next.Shadow = true, true
		work(labelled, c.cut)
		if data, err := s.MarshalBinary(); c.restart && (err != nil || s.UnmarshalBinary(data) != nil) {
			t.Fatalf("%s: the watch does not outlast a restart", name)
		}
		labelled.next.Epoch, slow.next.Epoch, labelled.next.At = 9, 9, labelled.next.At.Add(c.pause)
		s.Age(labelled.next.At)
		labelled.add(3000, 9, caughtDefect)
		slow.add(15, 100, with(caughtDefect, func(o *Observation) { o.Label = Unlabelled }))
		hold := plan.HoldRecord{Hold: plan.Hold{Scope: "p01"}, Ground: plan.GroundSurge, Began: 9}
		s.holds = []plan.HoldRecord{hold}
		s.obey(s.verdict(stage, func(r *Release) { r.Holds = s.holds }))
		if want := []string{"hold p01/l01", "hold p01/l02"}; !slices.Equal(s.story, want) {
			t.Errorf("%s: got %q, want %q", name, s.story, want)
		}
	}
}
