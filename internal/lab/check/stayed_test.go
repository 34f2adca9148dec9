package check

import (
	"testing"

	"kestrel/internal/fleet"
)

func TestANodeThatMustStayUsesItsFallbackOnlyWhileItsCrashedModelIsAway(t *testing.T) {
	for name, test := range map[string]struct {
		effect   Effect
		victim   fleet.NodeID
		stepBack float64
		stays    bool
	}{
		"after the crash":        {Effect{Unloads: true}, n1, 21, true},
		"before it":              {Effect{Unloads: true}, n1, 15, false},
		"once the model is back": {Effect{Unloads: true}, n1, 35, false},
		"after a mate's":         {Effect{Unloads: true}, n2, 21, false},
		"after a restart":        {Effect{Down: true}, n1, 21, false},
	} {
		s := &story{}
		s.fault(19, 20, test.effect, test.victim)
		for _, when := range []float64{10, 15, 21, 30, 35} {
			if when == test.stepBack {
				s.judge(when, n1, "v1", 4)
			} else {
				s.judge(when, n1, "v2", 4)
			}
		}
		if err := s.record(t).Stayed(0, "v2", func(fleet.NodeID) bool { return false }); (err == nil) != test.stays {
			t.Errorf("%s: %v", name, err)
		}
	}
}
