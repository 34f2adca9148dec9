package fence

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestASuspensionLeavesALineAVersionThatIsNotHeld(t *testing.T) {
	suspend := func(v plan.Version) plan.Order {
		return plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: v}, Digest: plan.Digest{1}})
	}
	hold := func(r plan.Release) plan.Order {
		return order(plan.Hold{Version: r.Version, Since: r.Since, Scope: "p01"}, 5)
	}
	for name, c := range map[string]struct {
		orders  plan.Orders
		former  []plan.Version
		version plan.Version
		want    bool
	}{
		"a held version's baseline":           {orders: plan.Orders{hold(v2), suspend("v1")}, version: "v1"},
		"the baseline, before the hold":       {orders: plan.Orders{suspend("v1"), hold(v2)}, version: "v1", want: true},
		"the held version":                    {orders: plan.Orders{hold(v2), suspend("v2")}, version: "v2", want: true},
		"a candidate, where all else is held": {orders: plan.Orders{hold(v2), hold(v1), suspend("v3")}, version: "v3", want: true},
		"the last one for the line's product": {orders: plan.Orders{suspend("v2")}, former: []plan.Version{"v1"}, version: "v2"},
	} {
		m := Memory{Plan: &plan.Plan{Plant: "p01", Epoch: 5, Lines: []plan.Line{{Line: fleet.Line{ID: line}}}}}
		m.Plan.Lines[0].SetTrack(plan.Track{Good: []plan.Release{v2, v1}, Former: c.former})
		if m.Obey(c.orders...); m.Line(line).Suspended(c.version) != c.want {
			t.Errorf("%s: the suspension counts: %t", name, !c.want)
		}
	}
}

func TestASuspensionLeavesALineAVersionThatIsNotDeleted(t *testing.T) {
	m := Memory{Plan: &plan.Plan{Plant: "p01", Epoch: 5, Lines: []plan.Line{{Line: fleet.Line{ID: line}, Good: []plan.Release{v2, v1}}}, Deleted: []plan.Version{"v1"}}}
	if m.Obey(plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, Digest: plan.Digest{1}})); m.Line(line).Suspended("v2") {
		t.Error("the suspension counts")
	}
}
