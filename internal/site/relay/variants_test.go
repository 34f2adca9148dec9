package relay

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAnAgentFetchesInTurnTheVariantsThatItsNodesRun(t *testing.T) {
	var variants plan.Variants
	for i, name := range []string{"a", "b", "c"} {
		variants = append(variants, plan.Variant{
			Name: plan.VariantName(name), Tags: fleet.TagFilter{"hw": {name}}, Model: plan.Model{Digest: plan.Digest{byte(i + 1)}, Size: 100},
		})
	}
	const ofA, ofC fleet.NodeID = "p01/l01/n1", "p01/l01/n2"
	line := fleet.Line{ID: "p01/l01", Tags: fleet.Tags{"hw": "a"}, Nodes: []fleet.Node{{ID: ofA}, {ID: ofC, Tags: fleet.Tags{"hw": "c"}}}}
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, &plan.Plan{
		Epoch: 1, Lines: []plan.Line{{Line: line, Good: []plan.Release{{Version: "v1", Since: 1}}}},
		Models: map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{9}, Size: 300}}, Variants: map[plan.Version]plan.Variants{"v1": variants},
	}, &plan.Signed{})
	for _, id := range []fleet.NodeID{ofA, ofC} {
		a.Hear(0, poll.Poll{Addr: string(id), Statement: poll.Statement{Report: health.Node{ID: id, Boot: 1, OnDisk: []plan.Version{"v1"}}}})
	}
	var disk []plan.Digest
	for i, want := range []plan.Model{variants[0].Model, variants[2].Model, {}} {
		fetch, keep := a.TakeStock(func(d plan.Digest) bool { return slices.Contains(disk, d) })
		if fetch.Model != want || !slices.Equal(keep, []plan.Model{variants[0].Model, variants[2].Model}) {
			t.Fatalf("with %d on disk, the agent fetches %+v and keeps %+v", i, fetch, keep)
		}
		if has := [...]bool{len(a.onDiskFor(ofA)) > 0, len(a.onDiskFor(ofC)) > 0, a.onDisk("v1")}; has != [...]bool{i > 0, i > 1, i > 1} {
			t.Errorf("with %d on disk, it tells its nodes and HQ that it has the version: %v", i, has)
		}
		if i < 2 && !slices.Equal(a.Sources(0).Nodes, []string{string(line.Nodes[i].ID)}) {
			t.Errorf("with %d on disk, it asks %v", i, a.Sources(0).Nodes)
		}
		disk = append(disk, want.Digest)
	}
	if addrs := a.tree(0, "v1", ofC).addrs; !slices.Equal(addrs, []string{string(ofC)}) {
		t.Errorf("the tree of c has %v", addrs)
	}
}
