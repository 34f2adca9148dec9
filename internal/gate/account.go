package gate

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// account says for every line what giving it the version would rest on. It holds back the last wave for each split
// line that has yet to pass by itself, since nothing watches such a line afterwards.
func (h *hearing) account() []Basis {
	var bases []Basis
	known := map[*unit]bool{}
	passes := func(u *unit) bool {
		if _, ok := known[u]; !ok {
			known[u] = passesAlone(h.Criteria, &u.all)
		}
		return known[u]
	}
	for _, line := range h.Lines {
		u, plant := h.units[fleet.Scope(line.ID)], h.units[fleet.Scope(line.ID.Plant())]
		own := h.ownBasis(line, u)
		if line.Split && own == "" && h.Wave == len(h.Waves) {
			h.hold(u, "no node gives a second opinion, and labels on the rejects of both halves of the line have yet to show that the new version catches defects there")
		}
		var basis Basis
		switch why := cmp.Or(h.held[u.scope], h.held[plant.scope]); {
		case h.References[line.ID].Outcome == health.ReferencesLoss:
			basis.Words = "is proven worse on its reference images"
		case why != "" && h.due(u):
			basis = Basis{Words: "held back: " + why, Holds: true}
		case why != "":
			basis.Words = "will be held back when its turn comes: " + why
		case own != "":
			basis.Words = "rests on " + own + h.blindness(line, u)
		default:
			basis.Words = "rests on " + borrowedBasis(u, passes(plant), passes(&h.whole)) + h.blindness(line, u) + referenceNotes[h.References[line.ID].Outcome]
		}
		i := slices.IndexFunc(bases, func(b Basis) bool { return b.Words == basis.Words })
		if i < 0 {
			i, bases = len(bases), append(bases, basis)
		}
		bases[i].Lines = append(bases[i].Lines, line.ID)
	}
	slices.SortStableFunc(bases, func(a, b Basis) int { return cmp.Compare(one(b.Holds), one(a.Holds)) })
	return bases
}

// ownBasis names the test that a line has passed on its own evidence, if any.
func (h *hearing) ownBasis(line Line, u *unit) string {
	switch {
	case passesAlone(h.Criteria, &u.all):
		return "its own labels"
	case line.Split && below(u.all.split(), splitPass, max(0, -u.all.sums.Split.Wrong)).reaches(passThreshold(h.Criteria)):
		return "labels on both halves of the line, which rule out only a gross loss"
	}
	return ""
}

// passesAlone reports whether a line's or plant's labels of the whole rollout pass a stratum's test of recall.
func passesAlone(c plan.Criteria, r *record) bool {
	threshold := passThreshold(c)
	if c.MaxRecallDrop != nil && r.counts.Paired() > 0 {
		b, hidden := r.comparison()
		return below(b, stratumDrops**c.MaxRecallDrop, hidden).boldly().reaches(threshold)
	}
	return c.MinRecall != nil && below(r.sums.Misses, 1-*c.MinRecall+recallSlack, 0).reaches(threshold)
}

// referenceNotes says what a line's references add to its basis. They may be older than today's parts, so they are none by themselves.
var referenceNotes = map[health.ReferenceOutcome]string{
	health.ReferencesScoring: "; its reference images are still to be scored",
	health.ReferencesTooFew:  "; its reference images are too few to rule out a loss",
	health.ReferencesPassed:  "; its reference images show no loss",
}

func borrowedBasis(u *unit, plantPasses, wholePasses bool) string {
	switch {
	case !wholePasses:
		return "no proof yet"
	case !plantPasses:
		return "other plants' labels"
	case u.all.counts.Total().Labelled == 0:
		return "other lines' labels in its plant"
	}
	return "its plant's labels"
}

// blindness says what keeps a line's tripwire from seeing its parts, if anything does.
func (h *hearing) blindness(line Line, u *unit) string {
	c := &u.all.counts
	switch {
	case c.Total().Judged == 0:
		return "; it has judged no part with the new version"
	case line.Split:
		return ""
	case c.Paired() == 0:
		return "; none of its parts gets a second opinion"
	case 2*c.Paired() < c.Parts():
		return "; under half of its parts get a second opinion"
	}
	return ""
}
