package scoring

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// kind is some of a line's nodes, which run the same variants of both versions. Each kind has a trial of its own, and the line's
// standing is the worst of them. Without variants, a line has no kinds.
type kind struct {
	id     kindID
	nodes  []fleet.NodeID
	loaded map[plan.Version]bool
}

// kindID has the digests of the two variants.
type kindID struct{ candidate, baseline plan.Digest }

// kindsOf leaves out the nodes that cannot load the candidate before the line serves it, unless all are so.
func kindsOf(t *Trial, p *plan.Plan, line fleet.Line, said []poll.Statement) (kinds []kind) {
	if len(p.Variants[t.Candidate.Version])+len(p.Variants[t.Baseline.Version]) == 0 {
		return nil
	}
	away := func(n fleet.Node) bool { return n.Maintenance || slices.Contains(t.Offered.Kept, n.ID) }
	nodes := slices.DeleteFunc(slices.Clone(line.Nodes), away)
	if slices.ContainsFunc(nodes, func(n fleet.Node) bool { return !n.OneSlot }) {
		nodes = slices.DeleteFunc(nodes, func(n fleet.Node) bool { return n.OneSlot })
	}
	for _, n := range nodes {
		candidate, fits := p.VariantOf(t.Candidate.Version, n.ID)
		baseline, hasBaseline := p.VariantOf(t.Baseline.Version, n.ID)
		id := kindID{candidate.Model.Digest, baseline.Model.Digest}
		i := slices.IndexFunc(kinds, func(k kind) bool { return k.id == id })
		switch {
		case !hasBaseline, !fits && t.Candidate.Version != "":
			continue
		case i < 0 && slices.Contains(t.Offered.FallbackKeepers, n.ID):
			continue // it loads no candidate, and the nodes that do cover each variant
		case i < 0:
			i, kinds = len(kinds), append(kinds, kind{id: id, loaded: map[plan.Version]bool{}})
		}
		kinds[i].nodes = append(kinds[i].nodes, n.ID)
		for _, s := range said {
			for _, v := range s.Loaded {
				kinds[i].loaded[v] = kinds[i].loaded[v] || s.Report.ID == n.ID
			}
		}
	}
	return kinds
}

func (t *Trial) of(k kind) *Trial {
	own := *t
	own.kind, own.kinds, own.Loaded = k.id, nil, k.loaded
	return &own
}

// On returns the trial that a node takes part in, or nil.
func (t *Trial) On(node fleet.NodeID) *Trial {
	if len(t.kinds) == 0 {
		return t
	}
	if i := slices.IndexFunc(t.kinds, func(k kind) bool { return slices.Contains(k.nodes, node) }); i >= 0 {
		return t.of(t.kinds[i])
	}
	return nil
}

// UnscoredBy returns those of Due.Unscored that a node could score.
func (s Standing) UnscoredBy(t *Trial) []plan.Version {
	switch {
	case t == nil:
		return nil
	case t.kind == kindID{}:
		return s.Due.Unscored
	}
	return s.unscored[t.kind]
}

// Weigh returns the trial's standing.
func (b *Board) Weigh(now time.Duration, t *Trial) (worst Standing) {
	if len(t.kinds) == 0 {
		return b.weighKind(now, t)
	}
	// A doubt can be cleared, and would then let a kind serve that has yet to be scored.
	gravity := []health.ReferenceOutcome{health.ReferencesPassed, health.ReferencesTooFew, health.ReferencesDoubt, health.ReferencesScoring, health.ReferencesLoss}
	unscored, all := map[kindID][]plan.Version{}, []plan.Version(nil)
	for i, k := range t.kinds {
		s := b.weighKind(now, t.of(k))
		unscored[k.id], all = s.Due.Unscored, append(all, s.Due.Unscored...)
		if i == 0 || cmp.Less(slices.Index(gravity, worst.Report.Outcome), slices.Index(gravity, s.Report.Outcome)) {
			worst = s
		}
	}
	worst.unscored, worst.Due.Unscored = unscored, slices.Compact(slices.Sorted(slices.Values(all)))
	return worst
}
