package gate

import (
	"slices"
	"testing"

	"kestrel/internal/plan"
)

// The line first judges parts after the promotion, and the version catches all of its defects.
func TestALateLineMustMeetTheLimitsOfTheFile(t *testing.T) {
	lenient := plan.DefaultCriteria()
	lenient.MaxFalseRejectRate, lenient.MaxFalseRejectRise = nil, new(1.0)
	for name, c := range map[string]struct {
		extra  lot
		limits plan.Limits
		// waived says that the line has no hold at first.
		waived bool
		want   []string
	}{
		"it is sound":                   {extra: lot{1, addedReject}, want: []string{"lift p01/l01"}},
		"it rejects many good parts":    {extra: lot{4000, addedReject}},
		"its false rejects rise":        {extra: lot{300, addedReject}},
		"the file allows that":          {extra: lot{4000, addedReject}, limits: lenient.Limits(), want: []string{"lift p01/l01"}},
		"the last wave was waived":      {extra: lot{300, addedReject}, waived: true, want: []string{"hold p01/l01"}},
		"nobody labels the new rejects": {extra: lot{4000, withoutLabel(addedReject)}, waived: true, want: []string{"hold p01/l01"}},
	} {
		s := newSite(3)
		if !c.waived {
			s.holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 8}}
		}
		for range 3 {
			for i, l := range s.lines {
				l.next.Epoch, l.next.Shadow = s.epoch, i == 0 && len(s.holds) > 0
				if i == 0 {
					l.shift(append([]lot{c.extra}, soundShift...)...)
				} else {
					l.shift(soundShift...)
				}
			}
			s.obey(s.verdict(isPromoted, func(r *Release) { r.Limits, r.Holds, r.Lifted = c.limits, s.holds, s.lifted }))
		}
		if !slices.Equal(s.story, c.want) {
			t.Errorf("%s: got %q, want %q", name, s.story, c.want)
		}
	}
}

// The version catches many more defects, and the plant has no labels that could show it.
func TestALiftAnswersTheExtraRejectsOfALateLine(t *testing.T) {
	for lines, want := range map[int][]string{1: {"hold p01", "lift p01"}, 3: {"hold p01/l01", "lift p01/l01"}} {
		s := newSite(lines)
		better := []lot{{100, withoutLabel(caughtDefect)}, {2000, withoutLabel(addedReject)}, {24000, cleanPass}}
		s.run(2, 1, better...)
		s.obey(Verdict{Lifts: []plan.Hold{s.holds[0].Hold}})
		if s.run(3, 1, better...); !slices.Equal(s.story, want) {
			t.Errorf("got %q, want %q", s.story, want)
		}
		better[1].n = 12000
		if s.run(1, 1, better...); len(s.holds) == 0 {
			t.Error("far more extra rejects ring no alarm")
		}
	}
}
