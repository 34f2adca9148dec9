package check

import (
	"cmp"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestOnlyItsLinesHoldExcusesAOneSlotNodeFromShowingTheCandidate(t *testing.T) {
	type change struct {
		scope                   fleet.Scope
		of                      plan.Version
		class                   string
		lifts, earlier, untried bool
	}
	line := fleet.Scope(n1.Line())
	hold, lift := change{scope: "p01"}, change{scope: "p01", lifts: true}
	for name, c := range map[string]struct {
		first, second          []change
		twoSlots, silent, want bool
	}{
		"held in the wave":        {second: []change{hold}, want: true},
		"held since an earlier":   {first: []change{hold}, want: true},
		"lifted in an earlier":    {first: []change{hold, lift}},
		"lifted in the wave":      {second: []change{hold, lift}},
		"lifted elsewhere":        {second: []change{hold, {scope: "p02", lifts: true}}, want: true},
		"never held":              {},
		"held in another plant":   {second: []change{{scope: "p02"}}},
		"another decision":        {second: []change{{}}},
		"held on its line":        {second: []change{{scope: line}}, want: true},
		"held on another line":    {second: []change{{scope: "p01/l09"}}},
		"lifted on its line only": {second: []change{hold, {scope: line}, {scope: line, lifts: true}}, want: true},
		"a class is still held":   {second: []change{hold, {scope: "p01", class: "crack"}, lift}, want: true},
		"an earlier release held": {second: []change{{scope: "p01", earlier: true}}, want: true},
		"a twin held":             {second: []change{{scope: "p01", earlier: true, of: "v3"}}, want: true},
		"other files held":        {second: []change{{scope: "p01", earlier: true, of: "v4"}}},
		"another name held":       {second: []change{{scope: "p01", earlier: true, of: "h1"}}},
		"untried in an earlier":   {second: []change{{scope: line, earlier: true, untried: true}}},
		"untried in this one":     {second: []change{{scope: line, untried: true}}, want: true},
		"held, with two slots":    {second: []change{hold}, twoSlots: true},
		"held, and not reported":  {second: []change{hold}, silent: true},
	} {
		s := &story{twoSlots: c.twoSlots}
		s.commit(1, api.ActionApplyFleet, "", "admin")
		s.commit(10, api.ActionStart, "v2", "admin")
		started := s.history[len(s.history)-1].Epoch
		for wave, changes := range [][]change{c.first, c.second} {
			for i, e := range changes {
				s.commit(float64(12+10*wave+2*i), api.ActionLocal, "v2", api.ByPlant("p01"))
				entry, h := s.history[len(s.history)-1], plan.Hold{Version: cmp.Or(e.of, "v2"), Since: started, Scope: e.scope, Class: e.class}
				if e.earlier {
					h.Since--
				}
				switch {
				case e.untried:
					entry.Held = []plan.Hold{h}
				case e.lifts:
					entry.Action, entry.Lifted = api.ActionLiftHold, []plan.Hold{h}
				case e.scope != "":
					entry.Action, entry.Held = api.ActionHold, []plan.Hold{h}
				}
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
		if f := s.findings(t)[waves]; f.Kept() != c.want {
			t.Errorf("%s: got %+v", name, f)
		}
	}
}
