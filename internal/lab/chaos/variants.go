package chaos

import (
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
)

// variantsOf gives every third release of a name variants. They judge alike, so the checks need not know which one a node has.
func variantsOf(release int) []runtime.SimVariant {
	if release%3 != 1 {
		return nil
	}
	return []runtime.SimVariant{{Name: "orin", Tags: fleet.TagFilter{"hw": {"orin"}}}, {Name: "xeon", Tags: fleet.TagFilter{"hw": {"xeon"}}}, {Name: "cpu"}}
}

// retagged makes some nodes another kind of PC, as spares do: one with one slot, one with two, and a line's only one.
func retagged(fleetText string, turn int) string {
	tags := "tags: {hw: " + [...]string{"orin", "xeon", "old"}[turn%3] + "}"
	return strings.NewReplacer(
		"{id: n3, slots: 1}", "{id: n3, slots: 1, "+tags+"}",
		"[n1, {id: n2", "[{id: n1, "+tags+"}, {id: n2",
		"{id: l01, nodes: 1}", "{id: l01, nodes: 1, "+tags+"}",
	).Replace(fleetText)
}
