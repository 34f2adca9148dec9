package rollout

import (
	"slices"

	"kestrel/internal/fleet"
)

// needNodeTagsLevel keeps the nodes' own tags from a replica that would drop them.
func (d *draft) needNodeTagsLevel(next *fleet.File) {
	for line := range next.Lines(fleet.Everything) {
		if slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return len(n.Tags) > 0 }) {
			d.needLevel(1, "a node with tags of its own")
			return
		}
	}
}
