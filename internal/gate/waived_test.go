package gate

import (
	"testing"

	"kestrel/internal/plan"
)

func withoutLabel(o Observation) Observation {
	o.Label = Unlabelled
	return o
}

// A line differs from the old version in shadow just as it does once it serves.
func TestOnlyLabelsMakeAShadowsDisagreementUsual(t *testing.T) {
	for name, c := range map[string]struct {
		joint, differing Observation
		// promoted says that it first serves after the promotion.
		promoted bool
		want     plan.Ground
	}{
		"it passes everything":                  {cleanPass, withoutLabel(lostDefect), false, plan.GroundPassesRejects},
		"it rejects everything":                 {withoutLabel(caughtDefect), withoutLabel(addedReject), false, plan.GroundExtraRejects},
		"it passes everything, and is promoted": {cleanPass, withoutLabel(lostDefect), true, plan.GroundSurge},
		"labels show fewer false rejects":       {caughtDefect, droppedReject, false, ""},
		"labels show that, and it is promoted":  {caughtDefect, droppedReject, true, ""},
	} {
		s := newSite(1)
		l := s.lines[0]
		work := func(rounds int) {
			for range rounds {
				l.add(1, 5, c.joint)
				l.add(3, 5, c.differing)
			}
		}
		l.next.Shadow = true
		work(300)
		if v := s.verdict(); len(v.Holds) > 0 {
			t.Errorf("%s: a line that has yet to serve gets %+v", name, v.Holds)
		}
		l.next.Shadow, l.next.Wave, l.next.Epoch = false, 2, 8
		var changes []func(*Release)
		if c.promoted {
			l.next.Trial, l.next.Wave, changes = promoted, 0, append(changes, isPromoted)
		}
		work(40)
		var got plan.Ground
		for _, h := range s.verdict(changes...).Holds {
			got = h.Ground
		}
		if got != c.want {
			t.Errorf("%s: it is held for %q, want %q", name, got, c.want)
		}
	}
}
