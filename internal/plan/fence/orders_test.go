package fence

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// suspendedByDefinition weighs every order against every other, whatever that costs.
func suspendedByDefinition(f Fence, v plan.Version) bool {
	var counted plan.Orders
	suspends := func(v plan.Version) bool {
		return slices.ContainsFunc(counted, func(o plan.Order) bool {
			return o.Version == v || f.memory.Plan.Files(v).Same(o.Files())
		})
	}
	escapes := func(r plan.Release) bool {
		return r.Taken() && !suspends(r.Version) && !f.Withdrawn(r.Version) && !f.Deleted(r)
	}
	for i, o := range f.memory.Orders {
		if o.Kind != plan.Suspension {
			continue
		}
		then := f.withOrders(f.memory.Orders[:i])
		good := func(r plan.Release) bool { return escapes(r) && !f.IsFormer(r.Version) && !then.Held(r) }
		hadGood := slices.ContainsFunc(f.track.Good, good)
		counted = append(counted, o)
		if !slices.ContainsFunc(f.track.Good, escapes) || hadGood && !slices.ContainsFunc(f.track.Good, good) {
			counted = counted[:len(counted)-1]
		}
	}
	return suspends(v)
}

func TestSuspendedAgreesWithItsDefinition(t *testing.T) {
	random, names, counts := rand.New(rand.NewPCG(1, 2)), []fleet.ModelName{"", "bore"}, map[bool]int{}
	sometimes := func() bool { return random.IntN(6) == 0 }
	for round := range 20000 {
		m, track := Memory{Plan: &plan.Plan{Plant: "p01", Epoch: 9, Lines: []plan.Line{{Line: fleet.Line{ID: line}}}}}, plan.Track{}
		m.Plan.Models, m.Plan.Generations = map[plan.Version]plan.Model{}, map[plan.Version]int{}
		var releases []plan.Release
		for since := plan.Epoch(6); since > 0; since-- {
			r := plan.Release{Version: plan.Version(fmt.Sprint("v", random.IntN(8))), Since: since}.WithTaken(!sometimes())
			releases = append(releases, r)
			if !sometimes() {
				m.Plan.Models[r.Version] = plan.Model{Name: names[random.IntN(4)/3], Digest: plan.Digest{byte(1 + random.IntN(6))}}
				m.Plan.Generations[r.Version] = 1
			}
			for _, list := range []*[]plan.Version{&m.Withdrawn, &m.Plan.Deleted, &track.Former} {
				if sometimes() {
					*list = append(*list, r.Version)
				}
			}
		}
		track.Good = releases[random.IntN(len(releases)):]
		m.Plan.Lines[0].SetTrack(track)
		for range random.IntN(9) {
			r, files := releases[random.IntN(len(releases))], m.Plan.Files(releases[random.IntN(len(releases))].Version)
			if !sometimes() {
				files = m.Plan.Files(r.Version)
			}
			effect := plan.Local{Kind: plan.Suspension, Version: r.Version}
			if random.IntN(3) == 0 {
				effect = plan.Hold{Version: r.Version, Since: r.Since, Scope: "p01"}.Local(plan.GroundRecall)
			} else if sometimes() {
				effect.Kind = plan.OperatorRollback
			}
			m.Orders = append(m.Orders, plan.Order{Decision: plan.Decision{Local: effect}.Stopping(files)})
		}
		for _, r := range releases {
			want := suspendedByDefinition(m.Line(line), r.Version)
			if m.Line(line).Suspended(r.Version) != want {
				t.Fatalf("round %d: %s is suspended: %t", round, r.Version, !want)
			}
			counts[want]++
		}
	}
	if min(counts[true], counts[false]) < 10000 {
		t.Errorf("the answers are one-sided: %v", counts)
	}
}

// Allocations stand for work here, since they do not depend on the machine.
func TestTheSuspensionsOfOtherNamesAreNotWeighed(t *testing.T) {
	allocations := func(others int) float64 {
		m := Memory{Plan: onV4(5)}
		for i := range others {
			m.Obey(plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: plan.Version(fmt.Sprint("bore-", i))}, Model: "bore", Epoch: 5}))
		}
		m.Obey(plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v4"}, Digest: plan.Digest{1}}))
		return testing.AllocsPerRun(100, func() {
			if f := m.Line(line); !f.Suspended("v4") || f.Suspended("v2") {
				t.Fatalf("the good versions are %v", f.Good())
			}
		})
	}
	if alone, beside := allocations(0), allocations(100); beside > alone {
		t.Errorf("%v allocations beside 100 orders for another name, and %v without them", beside, alone)
	}
}
