package gate

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// account says for every line what giving it the version would rest on. It holds back the last wave for each split
// line that has yet to pass by itself, since nothing watches such a line afterwards.
func (h *hearing) account() []Basis {
	var bases []Basis
	known := map[*unit]bool{}
	passes := func(u *unit) bool {
		if _, ok := known[u]; !ok {
			known[u] = u.all.passesAlone(h.Criteria)
		}
		return known[u]
	}
	for _, line := range h.Lines {
		u, plant := h.units[fleet.Scope(line.ID)], h.units[fleet.Scope(line.ID.Plant())]
		own := h.ownBasis(line, u)
		if line.Split && !line.Excused && own == "" && h.Wave == len(h.Waves) {
			h.object(u, objectionToSplit(line))
		}
		var basis Basis
		held := h.objections[u.scope]
		if other := h.objections[plant.scope]; held.why == "" || held.routine && other.why != "" {
			held = other
		}
		// A probe does not wait for references, but a person who reads its evidence should know what they prove.
		r := h.References[line.ID]
		foreseen := h.probes() && held.why == "" && r.Outcome == health.ReferencesLoss
		if foreseen {
			held.why = lossOnReferences(&r.Counts)
		}
		if held.missing > 0 {
			held.why += referenceNotes[r.Outcome]
		}
		switch {
		case u.gone():
			basis.Words = "does not get the version: its plant has rolled that back"
		case held == h.objections[u.scope] && h.late(u), held == h.objections[plant.scope] && h.late(plant):
			basis.Words = "takes the version late: " + held.why
		case held.why != "" && h.due(u) && !foreseen:
			basis = Basis{Words: HeldBack + held.why, BlocksWave: true, NeedsPerson: !held.routine}
		case held.why != "":
			basis.Words = "will be held back when its turn comes: " + held.why
		case own != "":
			basis.Words = "rests on " + own + h.blindness(line, u)
		default:
			basis.Words = "rests on " + borrowedBasis(u, passes(plant), passes(&h.whole)) + h.ownLabels(u) + h.blindness(line, u) + referenceNotes[r.Outcome]
		}
		i := slices.IndexFunc(bases, func(b Basis) bool { return b.Words == basis.Words && b.NeedsPerson == basis.NeedsPerson })
		if i < 0 {
			i, bases = len(bases), append(bases, basis)
		}
		bases[i].Lines = append(bases[i].Lines, line.ID)
	}
	slices.SortStableFunc(bases, func(a, b Basis) int {
		return cmp.Compare(one(b.BlocksWave)+one(b.NeedsPerson), one(a.BlocksWave)+one(a.NeedsPerson))
	})
	return bases
}

// objectionToSplit says why a split line that has not passed holds the last wave.
func objectionToSplit(line Line) objection {
	return objection{
		why:     "no node gives a second opinion, and labels on the rejects of both halves of the line have yet to show that the new version catches defects there",
		routine: !line.Idle && !line.Unlabelled,
	}
}

// ownBasis names the test that a line has passed on its own evidence, if any.
func (h *hearing) ownBasis(line Line, u *unit) string {
	switch {
	case u.all.passesAlone(h.Criteria):
		return "its own labels"
	case line.Split && u.all.split(harmless, splitPass).odds >= passThreshold(h.Criteria):
		return "labels on both halves of the line, which rule out only a gross loss"
	}
	return ""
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
	case u.all.Counts.Total().Labelled == 0:
		return "other lines' labels in its plant"
	}
	return "its plant's labels"
}

func (h *hearing) ownLabels(u *unit) string {
	if u.all.rulesOutGrossLoss(h.Criteria) {
		return "; its own rule out a gross loss"
	}
	return ""
}

// blindness says what keeps a line's alarms from seeing its parts, if anything does.
func (h *hearing) blindness(line Line, u *unit) string {
	c := &u.all.Counts
	switch {
	case line.Unheard:
		return "; its counts have not reached HQ's leader"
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
