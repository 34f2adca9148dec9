package plan

import (
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/fleet"
)

// Suspect is a node, or else a variant, that alone shows a release's loss on a line. The plant works it out from its counts at
// each report. It is no part of a hold, since a line's own alarm may ring before labels can tell its machines apart.
type Suspect struct {
	Version Version      `json:"version"`
	Since   Epoch        `json:"since"`
	Line    fleet.LineID `json:"line"`
	Node    fleet.NodeID `json:"node,omitempty"`
	Variant VariantName  `json:"variant,omitempty"`
}

// Where words it, to follow a finding.
func (s Suspect) Where() string {
	switch {
	case s.Node == "":
		return fmt.Sprintf("in its variant %s", s.Variant)
	case s.Variant == "":
		return fmt.Sprintf("on the node %s", s.Node)
	}
	return fmt.Sprintf("on the node %s (variant %s)", s.Node, s.Variant)
}

// Suspects is some of them, in any order.
type Suspects []Suspect

// Under returns those of a version on the lines of a scope.
func (all Suspects) Under(v Version, scope fleet.Scope) Suspects {
	return slices.DeleteFunc(slices.Clone(all), func(s Suspect) bool { return s.Version != v || !scope.Covers(string(s.Line)) })
}

// OnlyNodeIn reports whether s is a node, and no other node or variant of the scope is among them.
func (all Suspects) OnlyNodeIn(s Suspect, scope fleet.Scope) bool {
	return s.Node != "" && !slices.ContainsFunc(all, func(other Suspect) bool { return other.Node != s.Node && scope.Covers(string(other.Line)) })
}

// Words names them, to follow the reason for a hold. It is empty if there are none.
func (all Suspects) Words() string {
	if len(all) == 0 {
		return ""
	}
	var places []string
	for _, s := range all {
		places = append(places, s.Where())
	}
	slices.Sort(places)
	return "; the loss shows " + strings.Join(slices.Compact(places), ", and ")
}
