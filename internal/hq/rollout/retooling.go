package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// notFor tells the releases that the line's tags do not fit.
func (s *State) notFor(line fleet.Line) func(plan.Release) bool {
	return func(r plan.Release) bool { return !s.isFor(r.Version, line) || r.Former && s.Models[r.Version].Deleted }
}

// formerProduct returns the line's good versions that are not for it, and that one for it has followed, even if that is
// withdrawn by now. Without such a successor, the tags may have a slip.
func (s *State) formerProduct(line fleet.Line) (former []plan.Version) {
	followed := false
	for _, r := range s.Good[line.ID] {
		fits := !s.notFor(line)(r)
		if followed && !fits && !s.IsWithdrawn(r.Version) {
			former = append(former, r.Version)
		}
		followed = followed || fits
	}
	return former
}

// LeftWithFormer reports whether a rollback has left the line with a version for its former product. Its nodes go on
// judging, and mark every verdict.
func (s *State) LeftWithFormer(id fleet.LineID) bool {
	left := plan.Serving(s.Fallbacks(id))
	if left == newestOf(s.Good[id]) || len(s.Fallbacks(id)) == len(s.Good[id]) {
		return false
	}
	for line := range s.Fleet.Lines(fleet.Scope(id)) {
		return slices.Contains(s.formerProduct(line), left)
	}
	return false
}

// FallbacksBehind returns the good versions that a node of the line may fall back to from the one that it serves. One that
// has moved on to the line's present product never returns to the former.
func (s *State) FallbacksBehind(line fleet.Line, serving plan.Version) []plan.Release {
	good := s.Fallbacks(line.ID)
	i := slices.IndexFunc(good, named(serving))
	if s.HasMovedOn(line, serving) {
		return without(good[i+1:], s.notFor(line))
	}
	return good[i+1:]
}

// HasMovedOn reports whether the version is the line's candidate, or is good there and newer than all that are not for the line.
func (s *State) HasMovedOn(line fleet.Line, serving plan.Version) bool {
	if r, _ := s.Occupant(line.ID); r != nil && r.Version == serving {
		return true
	}
	good := s.Fallbacks(line.ID)
	i := slices.IndexFunc(good, named(serving))
	return i >= 0 && !slices.ContainsFunc(good[:i+1], s.notFor(line))
}

// noteRetooling follows a change that gives the chosen lines a new good version.
func (d *draft) noteRetooling(chosen func(fleet.LineID) bool) {
	changed := map[fleet.LineID]bool{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		if chosen(line.ID) {
			if keeps := slices.IndexFunc(d.Fallbacks(line.ID), d.notFor(line)) > 0; keeps != d.Retooling[line.ID] {
				changed[line.ID] = keeps
			}
		}
	}
	if len(changed) > 0 {
		d.put(Patch{Retooling: changed})
	}
}

// Retooled records that lines serve a good version for their new tags.
type Retooled struct{ Lines []fleet.LineID }

func (c Retooled) decide(d *draft) error { //nolint:unparam // Command needs the result
	done, asked := map[fleet.LineID]bool{}, among(c.Lines)
	d.setGood(func(line fleet.Line) []plan.Release {
		good := d.Fallbacks(line.ID)
		// A rollback or a fleet file may have come since the line was heard.
		if !asked(line.ID) || !d.Retooling[line.ID] || len(good) == 0 || d.notFor(line)(good[0]) {
			return d.Good[line.ID]
		}
		done[line.ID] = false
		return without(d.Good[line.ID], d.notFor(line))
	})
	d.say(api.ActionRetooled, "", "the versions of a former product are no longer fallbacks on %s", prose.Some(d.Fleet.Cover(asked)))
	if len(done) > 0 {
		d.put(Patch{Retooling: done})
	}
	return nil
}
