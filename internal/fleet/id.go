package fleet

import (
	"fmt"
	"regexp"
	"strings"
)

// PlantID names a plant, as in "p01".
type PlantID string

// LineID names a line within the fleet, as in "p01/l01".
type LineID string

// NodeID names a node within the fleet, as in "p01/l01/n1".
type NodeID string

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

const maxName = 64

// CheckName reports whether s may be the name of a plant, line, node or version.
// Such names appear in paths, certificates and spreadsheets, so the alphabet is small.
func CheckName(s string) error {
	if len(s) > maxName || !namePattern.MatchString(s) {
		return fmt.Errorf("%.80q is not a valid name: use 1 to %d letters, digits, '.', '_' or '-', starting with a letter or digit", s, maxName)
	}
	return nil
}

// Plant returns the plant that the line is in.
func (l LineID) Plant() PlantID {
	plant, _, _ := strings.Cut(string(l), "/")
	return PlantID(plant)
}

// Line returns the line that the node is on.
func (n NodeID) Line() LineID {
	return LineID(n[:max(0, strings.LastIndexByte(string(n), '/'))])
}

// Plant returns the plant that the node is in.
func (n NodeID) Plant() PlantID { return n.Line().Plant() }
