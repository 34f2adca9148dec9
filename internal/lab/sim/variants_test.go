package sim

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestVariantsThroughFaults(t *testing.T) {
	seen := playSchedules(t, *schedules/4, func(seed uint64, log func(string, ...any)) *world {
		w := (&world{Rand: rand.New(rand.NewPCG(seed, 76)), log: log, seen: map[string]int{}, mixed: true}).play(seed)
		w.checkVariants()
		return w
	})
	if seen != nil && (seen["retag"] == 0 || seen["variant serves"] == 0) {
		t.Error("no schedule retagged a node, or none ended on a variant")
	}
}

func (h *hq) withVariants(c rollout.Publish) rollout.Command {
	if !h.w.mixed || h.versions%3 == 0 {
		return c
	}
	files := func(variant byte) plan.Model {
		return plan.Model{Digest: plan.Digest{byte(h.versions), variant}, Index: plan.Digest{1}, Size: 1}
	}
	return rollout.PublishChecked{Publish: c, Needs: api.ModelNeeds{Variants: []api.VariantNeeds{
		{Name: "orin", Tags: fleet.TagFilter{"hw": {"orin"}}, Model: files(1)}, {Name: "cpu", Model: files(2)},
	}}}
}

// retag makes a node another kind of PC.
func (w *world) retag() {
	file := *w.hq.state().Fleet
	file.Plants = slices.Clone(file.Plants)
	plant := &file.Plants[w.IntN(len(file.Plants))]
	plant.Lines = slices.Clone(plant.Lines)
	line := &plant.Lines[w.IntN(len(plant.Lines))]
	line.Nodes = slices.Clone(line.Nodes)
	line.Nodes[w.IntN(len(line.Nodes))].Tags = fleet.Tags{"hw": pick(w, []string{"orin", "xeon"})}
	if w.hq.command(rollout.ApplyFleet{File: &file}) {
		w.seen["retag"]++
	}
}

// filesOf returns what the node runs of a version, by the newest plan that it has seen.
func (n *node) filesOf(v plan.Version) plan.Digest {
	variant, _ := n.witness.newest.VariantOf(v, n.ID)
	return variant.Model.Digest
}

// lacksBasis reports whether the node's variant has passed no gate. It never will here, since nobody labels parts.
func (w *world) lacksBasis(n *node, v plan.Version) bool {
	if !w.mixed {
		return false
	}
	variant, _ := w.hq.state().Plan(n.plant.id).VariantOf(v, n.ID)
	return variant.Name != "" && !variant.Passed
}

// checkVariants checks that in the end each node has the variant that its tags choose, and marks its verdicts if that has no basis.
func (w *world) checkVariants() {
	for _, n := range w.nodes() {
		if w.breach != "" {
			return
		}
		version := n.report().Serving
		due, _ := w.hq.state().Plan(n.plant.id).VariantOf(version, n.ID)
		if due.Name == "" || stopped(n.orders.Save.Memory.Memory, version) { // nobody loads a withdrawn version anew
			continue
		}
		w.seen["variant serves"]++
		if n.loadedAs[version] != due.Model.Digest {
			w.fail("%s has loaded %s, and is to run %s of %s", n.ID, n.loadedAs[version], due.Name, version)
		}
		if !due.Passed && !n.orders.Duties[""].Reinspect {
			w.fail("%s does not mark the verdicts of %s of %s", n.ID, due.Name, version)
		}
	}
}
