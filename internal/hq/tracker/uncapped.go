package tracker

import (
	"kestrel/internal/account"
	"kestrel/internal/health"
)

const (
	marksAll  = "every pass that %s rejects is marked reinspect, until the line's own labels rule out a loss and nothing suggests one"
	someMarks = marksAll + ". Some of its nodes do not ask that version, and mark nothing for it"
)

// uncapped says why a line marks more than its cap allows. It is the zero value if no node reports that.
func uncapped(line *account.Line) (why blindSpot) {
	for i := range line.Nodes {
		if n := &line.Nodes[i]; n.State() != health.Unknown && n.Report.Uncapped {
			why = blindSpot{marksAll, n.Report.Second}
		}
	}
	for i := range line.Nodes {
		if n := &line.Nodes[i]; why.words != "" && n.State() != health.Unknown && n.Report.InUse() && n.Report.Second != why.version {
			why.words = someMarks
		}
	}
	return why
}
