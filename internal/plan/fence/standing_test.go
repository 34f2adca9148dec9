package fence

import (
	"fmt"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestStanding(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	lifted, again := plan.Release{Version: "v2", Since: 2, Lifted: 5}, plan.Release{Version: "v2", Since: 4}
	type releases = []plan.Release
	for name, c := range map[string]struct {
		line plan.Line
		held releases
		want string
	}{
		"nothing":       {plan.Line{}, nil, "serves , intends , falls back to , marks , bars []"},
		"at rest":       {plan.Line{Good: releases{v2, v1}}, nil, "serves v2, intends v2, falls back to v2, marks , bars []"},
		"a wave":        {plan.Line{Candidate: &plan.Candidate{Release: v3}, Good: releases{v1}}, nil, "serves v3, intends v3, falls back to v1, marks , bars []"},
		"a held wave":   {plan.Line{Candidate: &plan.Candidate{Release: v3}, Good: releases{v1}}, releases{v3}, "serves v1, intends v1, falls back to v1, marks , bars [v3 held]"},
		"a lift":        {plan.Line{Good: releases{lifted, v1}}, nil, "serves v1, intends v2, falls back to v1, marks , bars [v2 awaits_lease]"},
		"all is held":   {plan.Line{Good: releases{v2, v1}}, releases{v1, v2}, "serves v2, intends v2, falls back to v2, marks held, bars [v2 held v1 held]"},
		"none is taken": {plan.Line{Good: releases{v2.At(plan.Passed)}}, nil, "serves v2, intends v2, falls back to v2, marks not_taken, bars [v2 not_taken]"},
		"a late offer": {
			plan.Line{Candidate: &plan.Candidate{Release: v2, Late: true}, Ahead: releases{v2.At(plan.Passed)}, Good: releases{v1}}, nil,
			"serves v1, intends v2, falls back to v1, marks , bars []",
		},
		"a wave above a held fallback": {
			plan.Line{Candidate: &plan.Candidate{Release: v3}, Good: releases{v1}}, releases{v1},
			"serves v3, intends v3, falls back to v1, marks , bars [v1 held]",
		},
		"a second rollout of a held release": {
			plan.Line{Candidate: &plan.Candidate{Release: again}, Good: releases{v2, v1}}, releases{v2},
			"serves v2, intends v2, falls back to v1, marks , bars []",
		},
		"a former product above one that fits": {
			plan.Line{Good: releases{v2, v1}, Former: []plan.Version{"v2"}}, nil,
			"serves v1, intends v1, falls back to v1, marks , bars [v2 former_product]",
		},
	} {
		c.line.ID = "p01/l01"
		p := &plan.Plan{Plant: "p01", Lines: []plan.Line{c.line}}
		for _, r := range c.held {
			p.Holds = append(p.Holds, plan.HoldRecord{Hold: plan.Hold{Version: r.Version, Since: r.Since, Scope: fleet.Scope(c.line.ID)}, Ground: plan.GroundUntried})
		}
		s := (&Memory{Plan: p}).Line(c.line.ID).Standing()
		var bars []any
		for _, bar := range s.Barred {
			bars = append(bars, bar.Version, bar.Why)
		}
		got := fmt.Sprintf("serves %s, intends %s, falls back to %s, marks %s, bars %v", s.Serves.Version, s.Intended.Version, s.Fallback.Version, s.Marked(), bars)
		if got != c.want {
			t.Errorf("%s: the line %s\nwant: %s", name, got, c.want)
		}
	}
}
