package gatebench

import (
	"fmt"
	"slices"
	"sync"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// In the mixed fleet, each line's first four nodes are of four kinds. On every other line the last is of a fifth, which so has
// a tenth of the nodes. The candidate has a variant for each kind, and is worse only as the fifth, if at all.
const kinds, rareKind = 5, "k5"

func mixedKinds(s *scenario) { s.mixed, s.nodes, s.onlyLastNode = true, nodesPerLine, true }

// kindOf goes by the last digit of the line's number.
func kindOf(line fleet.LineID, node int) plan.VariantName {
	if node == nodesPerLine-1 && line[len(line)-1]%2 == 1 {
		node = 0
	}
	return plan.VariantName(fmt.Sprint("k", node+1))
}

var mixedFleet = sync.OnceValue(func() *rollout.State {
	file := *twoSlotFleet().Fleet
	file.Plants = slices.Clone(file.Plants)
	for p := range file.Plants {
		lines := slices.Clone(file.Plants[p].Lines)
		for l := range lines {
			lines[l].Nodes = slices.Clone(lines[l].Nodes)
			for n := range lines[l].Nodes {
				lines[l].Nodes[n].Tags = fleet.Tags{"hw": string(kindOf(lines[l].ID, n))}
			}
		}
		file.Plants[p].Lines = lines
	}
	publish := rollout.PublishChecked{Publish: rollout.Publish{Version: candidate, Model: plan.Model{Digest: plan.Digest{2}, Size: 1}}}
	for kind := range kinds {
		name := fmt.Sprint("k", kind+1)
		publish.Needs.Variants = append(publish.Needs.Variants, api.VariantNeeds{
			Name: plan.VariantName(name), Tags: fleet.TagFilter{"hw": {name}}, Model: plan.Model{Digest: plan.Digest{2, byte(kind + 1)}, Size: 1},
		})
	}
	return enact(rollout.New("bench", plan.Digest{1}), 0, operator,
		rollout.Publish{Version: baseline, Model: plan.Model{Digest: plan.Digest{1}, Size: 1}}, publish, rollout.ApplyFleet{File: &file, Initial: baseline})
})

// hearVariants does what the plants' agents and HQ's leader do about variants, and returns the lines whose labels cover each.
func (w *world) hearVariants() map[fleet.LineID]bool {
	covered := map[fleet.LineID]bool{}
	for _, p := range w.plants {
		if p.release == nil {
			continue
		}
		found := p.watch.Variants(p.release, clock(w.now-1))
		for _, line := range found.Covered {
			covered[line] = true
		}
		for _, name := range found.Passed {
			if pass := (rollout.PassVariant{Version: candidate, Variant: name, Plant: p.id}); pass.Due(w.hq) {
				w.command(api.ByGate, pass)
			}
		}
	}
	w.sendPlans()
	return covered
}

// gateInput returns the rollout as HQ's leader gives it to the gate.
func (w *world) gateInput() gate.Input {
	var covered map[fleet.LineID]bool
	if w.mixed {
		covered = w.hearVariants()
	}
	in := w.hq.GateInput(w.hq.Rollouts[candidate])
	for i := range in.Lines {
		in.Lines[i].OwesVariants = in.Lines[i].OwesVariants && !covered[in.Lines[i].ID]
	}
	return in
}

func (t *table) mixedKinds() {
	add := func(name string, recall float64, targets ...target) {
		t.add("Five kinds", name, realWorld(wholeRollout, recall, mixedKinds), targets...)
	}
	add("sound", 0.98, target{rolledBack, 1}, target{notShipped, noTarget}, target{minutesToPass, noTarget})
	add("one misses half of the defects", 0.49, target{served, 1})
	add("one loses eight points on a tenth of the nodes", 0.90, target{passed, 5})
}
