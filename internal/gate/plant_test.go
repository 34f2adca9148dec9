package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// site is a plant with a promoted version, and an HQ that records and lifts its holds at once.
type site struct {
	Watch
	lines         []*line
	holds, lifted []plan.HoldRecord
	// cut keeps HQ from hearing of holds.
	cut   bool
	epoch plan.Epoch
	// story has each hold, lift and withdrawal.
	story []string
}

func newSite(lines int) *site {
	s := &site{epoch: 9}
	for i := range lines {
		s.lines = append(s.lines, newLine(&s.Watch, fleet.LineID(fmt.Sprintf("p01/l%02d", i+1))))
	}
	return s
}

var soundShift = []lot{{60, caughtDefect}, {1, lostDefect}, {1, gainedDefect}, {30, jointReject}, {30, droppedReject}, {30, addedReject}, {24000, cleanPass}}

// run works so many times ten minutes, with the given lots on the first bad lines and sound ones on the others.
func (s *site) run(shifts, bad int, lots ...lot) {
	for range shifts {
		if slices.ContainsFunc(s.story, func(event string) bool { return event[0] == 'w' }) {
			return
		}
		for i, l := range s.lines {
			l.next.Epoch = s.epoch
			l.next.Shadow = slices.ContainsFunc(s.holds, func(h plan.HoldRecord) bool { return h.Scope.Covers(string(l.next.Line)) })
			if i < bad {
				l.shift(lots...)
			} else {
				l.shift(soundShift...)
			}
		}
		s.obey(s.verdict(isPromoted, func(r *Release) { r.Holds, r.Lifted = s.holds, s.lifted }))
	}
}

func (s *site) obey(v Verdict) {
	if v.Withdraw != nil {
		s.story = append(s.story, fmt.Sprint("withdraw ", v.Withdraw.Scope, v.Withdraw.Class))
		return
	}
	for _, c := range v.Holds {
		h := plan.HoldRecord{Hold: plan.Hold{Scope: c.Scope, Class: c.Class}, Ground: c.Ground}
		if !s.cut {
			s.epoch++
			h.Began = s.epoch
		}
		s.holds, s.story = append(s.holds, h), append(s.story, fmt.Sprint("hold ", c.Scope, c.Class))
	}
	for _, h := range v.Lifts {
		i := slices.IndexFunc(s.holds, func(standing plan.HoldRecord) bool { return standing.Hold == h })
		s.epoch++
		s.holds[i].Ended = s.epoch
		s.lifted, s.story = append(s.lifted, s.holds[i]), append(s.story, fmt.Sprint("lift ", h.Scope, h.Class))
		s.holds = slices.Delete(s.holds, i, i+1)
	}
}

func TestAnyEvidenceHoldsAndOnlyLaterLabelsDecide(t *testing.T) {
	unlabelled := func(o Observation) Observation { o.Label = Unlabelled; return o }
	crack := func(o Observation) Observation { o.Class = "crack"; return o }
	losing := func(lost Observation) []lot { return append([]lot{{20, lost}}, soundShift...) }
	cured := []lot{{60, caughtDefect}, {1, lostDefect}, {1, gainedDefect}, {60, droppedReject}, {24000, cleanPass}}
	for name, tc := range map[string]struct {
		lines, bad int
		lots       []lot
		// heals says that the loss ends after ten minutes.
		cut, heals bool
		want       []string
	}{
		"a sound version":                            {lines: 8},
		"a plant loses":                              {lines: 8, bad: 8, lots: losing(lostDefect), want: []string{"hold p01", "withdraw p01"}},
		"it is cut off":                              {lines: 8, bad: 8, lots: losing(lostDefect), cut: true, want: []string{"hold p01", "withdraw p01"}},
		"the loss passes":                            {lines: 8, bad: 8, lots: losing(lostDefect), heals: true, want: []string{"hold p01", "lift p01"}},
		"only a plan lifts":                          {lines: 8, bad: 8, lots: losing(lostDefect), heals: true, cut: true, want: []string{"hold p01"}},
		"one line loses, by single labels":           {lines: 40, bad: 1, lots: losing(lostDefect), want: []string{"hold p01/l01"}},
		"the only line does":                         {lines: 1, bad: 1, lots: losing(lostDefect), want: []string{"hold p01", "withdraw p01"}},
		"one line loses, by second looks":            {lines: 40, bad: 1, lots: losing(confirmed(lostDefect)), want: []string{"hold p01/l01", "withdraw p01/l01"}},
		"a line passes all, and nothing is labelled": {lines: 8, bad: 1, lots: []lot{{120, unlabelled(lostDefect)}, {24000, cleanPass}}, want: []string{"hold p01/l01"}},
		"a line's false rejects end":                 {lines: 8, bad: 1, lots: cured, want: []string{"hold p01/l01", "lift p01/l01"}},
		"a rare class is lost":                       {lines: 20, bad: 20, lots: append([]lot{{1, crack(lostDefect)}}, soundShift[0], soundShift[2], soundShift[6]), want: []string{"hold p01crack", "withdraw p01crack"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(tc.lines)
			s.run(144, 0)
			s.cut = tc.cut
			if s.run(1, tc.bad, tc.lots...); tc.heals {
				tc.bad = 0
			}
			if s.run(12, tc.bad, tc.lots...); !slices.Equal(s.story, tc.want) {
				t.Errorf("got %q, want %q", s.story, tc.want)
			}
		})
	}
}

// Two of three lines stand still from the hold on, and are sound when they work again.
func TestASoundLinesLabelsFreeNoIdleLineThatRangItsPlantsHold(t *testing.T) {
	blind := []lot{{60, lostDefect}, {60, droppedReject}, {24000, cleanPass}}
	unlabelled := []lot{{120, with(lostDefect, func(o *Observation) { o.Label = Unlabelled })}, {24000, cleanPass}}
	both := []string{"hold p01", "hold p01/l01", "hold p01/l02", "lift p01", "lift p01/l01", "lift p01/l02"}
	for name, c := range map[string]struct {
		lots    []lot
		working int
		pause   time.Duration
		want    []string
	}{
		"both rang":       {blind, 2, 0, both},
		"with no labels":  {unlabelled, 2, 0, both},
		"two hours later": {unlabelled, 2, 2 * time.Hour, both},
		"after a weekend": {unlabelled, 2, 80 * time.Hour, both},
		// Nothing shows that the idle l03 did not ring too.
		"one was sound": {blind, 1, 0, []string{"hold p01", "hold p01/l01", "hold p01/l03", "lift p01", "lift p01/l01", "lift p01/l03"}},
	} {
		s := newSite(3)
		s.run(144, 0)
		s.run(1, 2, c.lots...)
		all := s.lines
		for _, l := range all {
			l.next.At = l.next.At.Add(c.pause)
		}
		s.Age(all[0].next.At)
		s.lines = all[c.working : c.working+1]
		if s.run(12, 0); s.story[len(s.story)-1] != "lift p01" {
			t.Errorf("%s: while they stand still, got %q", name, s.story)
		}
		s.lines = all
		if s.run(12, 0); !slices.Equal(s.story, c.want) {
			t.Errorf("%s: got %q, want %q", name, s.story, c.want)
		}
	}
}

// On so many lines, the sum since the release began is proof at the first look, and needs no hold.
func TestARareClassThatThirtyLinesLoseIsWithdrawnWithinTenMinutes(t *testing.T) {
	s := newSite(30)
	s.run(144, 0)
	s.run(1, 30, lot{1, with(lostDefect, func(o *Observation) { o.Class = "crack" })}, soundShift[0], soundShift[2], soundShift[6])
	if !slices.Equal(s.story, []string{"withdraw p01crack"}) {
		t.Errorf("got %q", s.story)
	}
}

// The line has 0.01% defects, and 2% of labels are wrong. The versions agree on the plant's other lines, so nothing measures that.
func TestABlindLineIsStoppedWhereNothingMeasuresWrongLabels(t *testing.T) {
	for _, soundFor := range []int{0, 6} {
		w := &Watch{}
		blind, others := newLine(w, "p01/l01"), []*line{newLine(w, "p01/l02"), newLine(w, "p01/l03")}
		for i := range soundFor + 3 {
			if i < soundFor {
				blind.shift(lot{3, caughtDefect}, lot{55, jointReject}, lot{4, droppedReject}, lot{4, addedReject}, lot{24000, cleanPass})
			} else {
				blind.shift(lot{3, lostDefect}, lot{59, droppedReject}, lot{24000, cleanPass})
			}
			for _, l := range others {
				l.shift(lot{100, caughtDefect}, lot{60, jointReject}, lot{24000, cleanPass})
			}
		}
		// A line that is blind from the start is never lifted, and one that goes blind is held.
		v := w.verdict(isPromoted, func(r *Release) {
			if soundFor == 0 {
				r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 7}}
			}
		})
		if len(v.Lifts) > 0 || soundFor > 0 && (len(v.Holds) != 1 || v.Holds[0].Scope != "p01/l01") {
			t.Errorf("after %d sound shifts: %+v", soundFor, v)
		}
	}
}

func TestAnUntriedLineIsLiftedOnceItRulesOutAGrossLoss(t *testing.T) {
	untried := func(r *Release) {
		r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 12}}
	}
	for name, tc := range map[string]struct {
		lots   []lot
		lifted bool
	}{
		"too few labels":    {[]lot{{2, caughtDefect}, {5000, cleanPass}}, false},
		"ten caught":        {[]lot{{10, caughtDefect}, {5000, cleanPass}}, true},
		"no defects at all": {[]lot{{500, jointReject}, {200000, cleanPass}}, true},
		"blind":             {[]lot{{20, lostDefect}, {200000, cleanPass}}, false},
		"a fifth lost":      {[]lot{{20, lostDefect}, {80, caughtDefect}}, false},
	} {
		l := newLine(&Watch{}, "p01/l01")
		l.shift(tc.lots...)
		if v := l.verdict(isPromoted, untried); len(v.Lifts) == 1 != tc.lifted {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

// A hold of its plant takes both halves of a split line to the old version, while the defect rate may change.
func TestASplitLinesHalvesAreComparedOnlyWhileTheyServeDifferentVersions(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	kept := func(defects int64) []lot {
		return []lot{{defects, Observation{Baseline: Reject, Label: Defective}}, {12000, Observation{Baseline: Pass}}}
	}
	held := func(r *Release) { r.Lifted = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01"}, Began: 9, Ended: 12}} }
	for l.next.Epoch = 7; l.next.Epoch < 13; l.next.Epoch++ {
		lots := kept(200)
		if l.next.Epoch < 9 || l.next.Epoch >= 12 {
			lots = append(kept(20), lot{20, Observation{Candidate: Reject, Label: Defective}}, lot{12000, Observation{Candidate: Pass}})
		}
		for _, each := range lots {
			l.UpdateMany(&Observation{}, new(l.placed(each.like)), each.n)
		}
		l.next.At = l.next.At.Add(spell)
	}
	if v := l.verdict(held); len(v.Holds) > 0 {
		t.Errorf("the plant says %+v", v)
	}
	r := canary(split(0, 0))
	r.tallies = l.tallies(held)
	if bases := r.decide().Evidence.Bases; bases[0].BlocksWave {
		t.Errorf("HQ says %+v", bases)
	}
}
