package gate

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// admit chooses the plants of the next wave, and returns their findings. Those that have passed in shadow come first,
// and of those the ones at work, since an idle plant could not soak. The wave waits for any others that it takes.
func (h *hearing) admit() []Finding {
	if h.Admit == 0 {
		return nil
	}
	type applicant struct {
		Finding
		held, waits, idle bool
	}
	var queue []applicant
	for _, plant := range h.Queue {
		u := h.unit(fleet.Scope(plant))
		a := applicant{Finding: h.examine(u, true), idle: u.now.Counts.Parts() == 0}
		for scope, held := range h.objections {
			if u.scope.Covers(string(scope)) && !h.late(h.units[scope]) {
				a.waits, a.held = true, a.held || !held.routine
			}
		}
		queue = append(queue, a)
	}
	slices.SortStableFunc(queue, func(a, b applicant) int {
		return cmp.Or(
			cmp.Compare(one(a.held), one(b.held)),
			cmp.Compare(one(!a.Passed), one(!b.Passed)),
			cmp.Compare(one(a.waits), one(b.waits)),
			cmp.Compare(one(a.idle), one(b.idle)),
			cmp.Compare(one(a.Missing == 0), one(b.Missing == 0)), // if neither has passed, no number of labels would do
			cmp.Compare(a.Missing, b.Missing),
		)
	})
	var findings []Finding
	for _, a := range queue[:min(h.Admit, len(queue))] {
		h.next, findings = append(h.next, fleet.PlantID(a.Scope)), append(findings, a.Finding)
	}
	return findings
}

func lossOnReferences(c *health.ReferenceCounts) string {
	return doubtOnReferences(c) + ": master images prove that loss, so roll it back, or remove them if they are outdated"
}

// doubtOnReferences words what a line's references have against the candidate.
func doubtOnReferences(c *health.ReferenceCounts) string {
	var all ReferenceFinding
	all.add(c)
	lost, gained := all.Defective.OnlyBaseline, all.Defective.OnlyCandidate
	switch {
	case TooManyUnreadable(c):
		return "over a tenth of the line's reference images are lost, or the old version cannot score them"
	case c.Scored() == 0:
		return "the new version misses most of the line's few reference defects, or cannot score several images"
	case c.Failed > lost:
		return fmt.Sprintf("the new version fails to score %d of %d reference images", c.Failed, c.Scored())
	}
	return fmt.Sprintf("the new version misses %d reference defects that the old one catches, and catches %d that the old one misses", lost, gained)
}
