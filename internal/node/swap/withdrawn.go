package swap

import (
	"slices"

	"kestrel/internal/plan"
)

// renounced returns the withdrawn versions that the node will never begin to serve, which confirms their rollbacks.
// A withdrawal in a plan that waits counts too, unless the version is loaded: the plan in force may yet fall back to it.
func (n *Node) renounced(unsaved bool) []plan.Version {
	versions := append([]plan.Version{}, n.disk.saved.Memory.Withdrawn...)
	if unsaved {
		versions = append(versions, n.obeyedByAll().Withdrawn...)
	}
	slices.Sort(versions)
	return slices.DeleteFunc(slices.Compact(versions), func(v plan.Version) bool {
		return n.anyTrack(func(t *Track) bool { return t.isLoaded(v) && !t.fence().Banned(v) })
	})
}
