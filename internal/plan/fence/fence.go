// Package fence decides which versions a node may stamp on its verdicts.
//
// A node asks about the plan in force. It asks the same questions about a newer plan, to learn whether it could obey that
// and keep serving.
package fence

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Fence is one track's part of a plan, with the withdrawals and stop orders that outlive any plan.
type Fence struct {
	roster    fleet.Line
	track     plan.Track
	memory    *Memory
	withdrawn []plan.Version
	narrowed  *ownOrders
}

// Track returns the fence of a track under the remembered plan. A track that the plan lacks allows nothing.
// also lists further versions that count as withdrawn by HQ.
func (m *Memory) Track(id fleet.TrackID, also ...plan.Version) Fence {
	f := Fence{memory: m, withdrawn: also}
	if m.Plan != nil {
		if line := m.Plan.Line(id.Line); line != nil {
			f.roster, f.track = line.Line, line.Track(id.Model)
		}
	}
	return f
}

// Line is Track for the line's default model name.
func (m *Memory) Line(id fleet.LineID, also ...plan.Version) Fence {
	return m.Track(fleet.TrackID{Line: id}, also...)
}

// Recent returns the track without those of its earlier releases that are of no use to a machine, which has the given
// versions at hand. A list grows for years, and the files of such releases are gone.
func (f Fence) Recent(atHand []plan.Version) plan.Track {
	usable := 0
	t := f.track
	t.Good = slices.DeleteFunc(slices.Clone(t.Good), func(r plan.Release) bool {
		recent := usable < plan.StockedTaken
		if recent && r.Taken() && !f.Withdrawn(r.Version) && !f.Suspended(r.Version) && !f.Held(r) && !f.rules().passesOver(r) {
			usable++
		}
		return !recent && !slices.Contains(atHand, r.Version)
	})
	return t
}

// Of returns the fence of a track that Recent has shortened, for a caller with many questions.
func (f Fence) Of(t plan.Track) Fence {
	f.narrowed = f.narrow()
	f.track = t
	return f
}

// Roster returns the line's nodes.
func (f Fence) Roster() fleet.Line { return f.roster }

// Node returns a node's entry in the roster.
func (f Fence) Node(id fleet.NodeID) (fleet.Node, bool) {
	i := slices.IndexFunc(f.roster.Nodes, func(n fleet.Node) bool { return n.ID == id })
	if i < 0 {
		return fleet.Node{}, false
	}
	return f.roster.Nodes[i], true
}

// Banned reports whether a plan has withdrawn the version.
func (f Fence) Banned(v plan.Version) bool {
	return slices.Contains(f.memory.Withdrawn, v) || slices.Contains(f.withdrawn, v)
}

// Withdrawn reports whether a plan or the plant itself has withdrawn the version.
func (f Fence) Withdrawn(v plan.Version) bool {
	return f.Banned(v) || f.memory.withdrawnBy(f.orders(), v)
}

// MayStamp is the one rule that guards every verdict: no plan has withdrawn the version, and it has passed on the track or
// is its candidate outside a shadow wave. A local rollback does not count here, because it reaches all of a line's nodes
// at once, ready or not. It starts a fall-back instead.
func (f Fence) MayStamp(v plan.Version) bool {
	c := f.track.Candidate
	listed := c != nil && c.Version == v && !c.Shadow || slices.ContainsFunc(f.track.Releases(), is(v))
	return listed && !f.Banned(v)
}

// Releases returns the track's releases that are not withdrawn.
func (f Fence) Releases() plan.Releases {
	return without(f.track.Releases(), func(r plan.Release) bool { return f.Withdrawn(r.Version) })
}

// Good returns the track's taken releases that are neither withdrawn nor suspended, newest first.
func (f Fence) Good() []plan.Release {
	return without(f.track.Good, func(r plan.Release) bool {
		return !r.Taken() || f.IsFormer(r.Version) || f.Withdrawn(r.Version) || f.Suspended(r.Version) || f.rules().passesOver(r)
	})
}

func without[R any](releases []R, unwanted func(R) bool) []R {
	if !slices.ContainsFunc(releases, unwanted) {
		return releases
	}
	return slices.DeleteFunc(slices.Clone(releases), unwanted)
}

// IsGood reports whether the version is one of Good.
func (f Fence) IsGood(v plan.Version) bool { return slices.ContainsFunc(f.Good(), is(v)) }

// Deleted reports whether HQ has deleted the release's files. A machine that still has them may use them.
func (f Fence) Deleted(r plan.Release) bool {
	return f.memory.Plan != nil && slices.Contains(f.memory.Plan.Deleted, r.Version)
}

// IsFormer reports whether the version is for the line's former product.
func (f Fence) IsFormer(v plan.Version) bool { return slices.Contains(f.track.Former, v) }

// Candidate returns the line's candidate unless it is withdrawn or suspended. A hold or a disagreement alarm puts it in shadow.
func (f Fence) Candidate() (plan.Candidate, bool) { return f.rules().offer() }

// Files returns those of a version, which are zero unless the plan lists it.
func (f Fence) Files(v plan.Version) plan.Files {
	if f.memory.Plan == nil {
		return plan.Files{}
	}
	return f.memory.Plan.Files(v)
}

// Tripped reports whether a disagreement alarm keeps the candidate in shadow.
func (f Fence) Tripped(c plan.Candidate) bool {
	return f.memory.stands(func(l plan.Local) bool { return l.Trips(f.roster.ID, c.Since, c.Wave) })
}

// Prefetch returns the version that a later wave will bring, or "".
func (f Fence) Prefetch() plan.Version {
	if f.Withdrawn(f.track.Prefetch) {
		return ""
	}
	return f.track.Prefetch
}

// Place returns the release as the plan has it now. If that place is gone, it returns another of the same version, a taken
// one first, and failing that r itself.
func (f Fence) Place(r plan.Release) plan.Release {
	var offer []plan.Release
	if c := f.track.Candidate; c != nil {
		offer = []plan.Release{c.Release}
	}
	taken := func(other plan.Release) bool { return other.Version == r.Version && other.Taken() }
	for _, matches := range [...]func(plan.Release) bool{r.Same, taken, is(r.Version)} {
		for _, places := range [...][]plan.Release{f.track.Good, f.track.Ahead, offer} {
			if i := slices.IndexFunc(places, matches); i >= 0 {
				return places[i]
			}
		}
	}
	return r
}

func is(v plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return r.Version == v }
}
