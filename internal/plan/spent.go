package plan

import (
	"slices"

	"kestrel/internal/fleet"
)

// Spent has, for each name that a person has revoked, the join tokens that the revoked machine may know.
type Spent []SpentSeries

// SpentSeries names each token once, so that it does not grow with the square of the replacements.
type SpentSeries struct {
	// Tokens has the oldest first, and Known says how many of them each name's revoked machine may know.
	Tokens []Digest             `json:"tokens"`
	Known  map[fleet.NodeID]int `json:"known"`
}

func (s SpentSeries) of(node fleet.NodeID) []Digest { return s.Tokens[:s.Known[node]] }

// For returns the tokens that cannot give a machine the node's name.
func (s Spent) For(node fleet.NodeID) map[Digest]bool {
	var tokens []Digest
	for _, series := range s {
		tokens = append(tokens, series.of(node)...)
	}
	return SetOf(tokens...)
}

func (s Spent) covers(other SpentSeries) bool {
	for node := range other.Known {
		if !hasAll(s.For(node), SetOf(other.of(node)...)) {
			return false
		}
	}
	return true
}

func (s Spent) with(other Spent) Spent {
	return append(slices.DeleteFunc(slices.Clone(s), other.covers), other...)
}
