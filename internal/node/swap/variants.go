package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A node holds one variant of each version: the first that its tags fit. When its tags change, it goes on serving the variant
// that it has, fetches the new one, and loads that as it would a new version.

// refitRest is the pause after the new variant of a serving version has failed to load.
const refitRest = time.Minute

// itemIn returns the version with the files that this node runs. It has none if the node fits no variant.
func (n *Node) itemIn(p *plan.Plan, v plan.Version) plan.Item {
	variant, _ := p.VariantOf(v, n.id)
	return plan.Item{Version: v, Model: variant.Model, Variant: variant.Name}
}

// atHand returns the item, or in its place another variant that the disk still has from before the node's tags changed.
// So a restart, a rollback or a changeover does not wait for the download.
func atHand(p *plan.Plan, due plan.Item, held func(plan.Digest) bool) plan.Item {
	if due.Variant == "" || held(due.Model.Digest) {
		return due
	}
	for _, other := range p.Variants[due.Version] {
		if held(other.Model.Digest) {
			return plan.Item{Version: due.Version, Model: other.Model, Variant: other.Name}
		}
	}
	return due
}

// shared returns the stocked versions that other machines can get from the node. They go by its tags.
func (t *Track) shared() []plan.Version {
	return slices.DeleteFunc(slices.Clone(t.stocked), func(v plan.Version) bool { return slices.Contains(t.oldVariants, v) })
}

// noteVariant records which variant of a version the node has to load. The failures of the last one say nothing of it.
func (t *Track) noteVariant(item plan.Item) {
	vs := &t.versions
	if last := vs.variants[item.Version]; item.Variant != "" && item.Variant != last {
		if last != "" && vs.failed(item.Version) && vs.trying != item.Version {
			vs.setRecord(item.Version, Strike{})
			delete(vs.failedAt, item.Version)
		}
		vs.variants[item.Version] = item.Variant
	}
}

// unfit reports whether the node fits none of the version's variants.
func (t *Track) unfit(v plan.Version) bool {
	return len(t.obeyed.Plan.Variants[v]) > 0 && t.item(v).Variant == ""
}

// outdated reports whether a slot has another variant than the node is to run now.
func (t *Track) outdated(s plan.Item) bool {
	if s.Variant == "" {
		return false
	}
	due := t.item(s.Version).Variant
	return due != "" && due != s.Variant
}

// hasLoaded is isLoaded for the variant that the node is to run.
func (t *Track) hasLoaded(v plan.Version) bool {
	return slices.ContainsFunc(t.slots, func(s plan.Item) bool { return s.Version == v && !t.outdated(s) })
}

// refitting reports whether the version serves, and is to be loaded again as another variant.
func (t *Track) refitting(v plan.Version) bool { return v != "" && v == t.serving && !t.hasLoaded(v) }

// unloadOutdated frees the slots that give no verdicts, once their new variants are at hand.
func (t *Track) unloadOutdated(held func(plan.Digest) bool) {
	t.unload(func(s plan.Item) bool {
		return s.Version != t.serving && t.outdated(s) && held(t.item(s.Version).Model.Digest)
	})
}

// servesUnpassed reports whether the serving variant has nothing to vouch for it but the evidence on others.
func (t *Track) servesUnpassed() bool {
	return slices.ContainsFunc(t.slots, func(s plan.Item) bool {
		passed := func(v plan.Variant) bool { return v.Name == s.Variant && v.Passed }
		return s.Version == t.serving && s.Variant != "" && !slices.ContainsFunc(t.obeyed.Plan.Variants[s.Version], passed)
	})
}

// worksOn reports whether a line mate has loaded this node's variant of the version.
func (t *Track) worksOn(mate fleet.NodeID, v plan.Version) bool {
	return slices.Contains(t.lastSaidBy(mate).Works, v) && t.obeyed.Plan.SameVariant(v, t.id, mate)
}

// passed lists the versions that have loaded here. It leaves out one whose new variant has yet to.
func (t *Track) passed() []plan.Version { return slices.DeleteFunc(t.versions.passed(), t.refitting) }

// UnloadedFallback returns what a rollback of the serving version would have to load first, if anything.
func (t *Track) UnloadedFallback() plan.Item {
	if v := t.fallback(t.served()); !t.isLoaded(v) {
		return t.item(v)
	}
	return plan.Item{}
}
