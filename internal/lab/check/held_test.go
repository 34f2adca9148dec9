package check

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
)

func TestOnlyItsPlantsHoldExcusesAOneSlotNodeFromShowingTheCandidate(t *testing.T) {
	type change struct {
		action      api.Action
		by, summary string
	}
	hold, lift := change{api.ActionHold, api.ByPlant("p01"), ""}, change{api.ActionLiftHold, api.ByGate, "the hold of v2 on p01 is lifted"}
	for name, c := range map[string]struct {
		first, second          []change
		twoSlots, silent, want bool
	}{
		"held in the wave":       {second: []change{hold}, want: true},
		"held since an earlier":  {first: []change{hold}, want: true},
		"lifted in an earlier":   {first: []change{hold, lift}},
		"lifted in the wave":     {second: []change{hold, lift}},
		"lifted elsewhere":       {second: []change{hold, {api.ActionLiftHold, api.ByGate, "the hold of v2 on p02 is lifted"}}, want: true},
		"never held":             {},
		"held in another plant":  {second: []change{{api.ActionHold, api.ByPlant("p02"), ""}}},
		"another decision":       {second: []change{{api.ActionLocal, api.ByPlant("p01"), ""}}},
		"held, with two slots":   {second: []change{hold}, twoSlots: true},
		"held, and not reported": {second: []change{hold}, silent: true},
	} {
		s := &story{twoSlots: c.twoSlots}
		s.commit(1, api.ActionApplyFleet, "", "admin")
		s.commit(10, api.ActionStart, "v2", "admin")
		for wave, changes := range [][]change{c.first, c.second} {
			for i, e := range changes {
				s.commit(float64(12+10*wave+2*i), e.action, "v2", e.by)
				s.history[len(s.history)-1].Summary = e.summary
			}
			s.commit(float64(20+10*wave), api.ActionPass, "v2", api.ByGate)
		}
		s.report(18, 17, "v2", n1, n2)
		s.report(28, 27, "v2", lone)
		heard := []fleet.NodeID{n1, n2}
		if c.silent {
			heard = heard[:1]
		}
		s.report(28, 27, "v1", heard...)
		if f := s.findings(t)[waves]; f.Held() != c.want {
			t.Errorf("%s: got %+v", name, f)
		}
	}
}
