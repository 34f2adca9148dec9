package rollout

import (
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// checkRetirements refuses a fleet file that could stop a line or drop a plant that may be at work, unless Retire names it.
func (c ApplyFleet) checkRetirements(s *State) error {
	for _, scope := range c.Retire {
		if _, err := fleet.ParseScope(string(scope)); err != nil {
			return BadInput("--retire: %w", err)
		}
	}
	listed, meant := map[fleet.NodeID]bool{}, fleet.NewScopes(c.Retire...)
	for line := range c.File.Lines(fleet.Everything) {
		for _, n := range line.Nodes {
			listed[n.ID] = true
		}
	}
	stopped := map[fleet.LineID]bool{}
	for _, p := range s.Fleet.Plants {
		dropped := c.File.Plant(p.ID) == nil && !c.Idle[fleet.Scope(p.ID)]
		for _, line := range p.Lines {
			loses := slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !listed[n.ID] && !c.Idle.CoversNode(n.ID) })
			goesOn := slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return listed[n.ID] && c.Serving.CoversNode(n.ID) })
			stopped[line.ID] = (dropped || loses && !goesOn && s.hasVersion(line)) && !meant.CoversLine(line.ID)
		}
	}
	scopes := s.Fleet.Cover(func(line fleet.LineID) bool { return stopped[line] })
	if len(scopes) == 0 {
		return nil
	}
	flag := strings.ReplaceAll(prose.List(slices.Concat(c.Retire, scopes), mostNamed), ", ", ",")
	if slices.ContainsFunc(scopes, func(scope fleet.Scope) bool { return s.Fleet.Plant(fleet.PlantID(scope)) != nil }) &&
		slices.ContainsFunc(c.File.Plants, func(p fleet.Plant) bool { return s.Planned(p.ID) == nil }) {
		flag += ". To rename a plant, keep its id, which its machines and records have, and give it a `name`"
	}
	return refused("this file leaves out nodes that may be judging parts on %s, and keeps none there that is known to, so that could stop: if that is meant, add --retire %s",
		prose.Some(scopes), flag)
}

// hasVersion reports whether the line has been given one under some name.
func (s *State) hasVersion(line fleet.Line) bool {
	return slices.ContainsFunc(line.Names(), func(model fleet.ModelName) bool { return len(s.Good[model][line.ID]) > 0 })
}

// checkDropped refuses a fleet file that takes a model name from a line whose stations may be asking for it.
func (c ApplyFleet) checkDropped(s *State) error {
	meant := fleet.NewScopes(c.Retire...)
	for _, t := range tracksOnlyIn(s.Fleet, c.File) {
		inUse, known := c.InUse[t.Line]
		if len(s.Good.Of(t)) > 0 && (!known || slices.Contains(inUse, t.Model)) && !meant.CoversLine(t.Line) && c.File.Has(fleet.Scope(t.Line)) {
			return refused("this file takes the model %s from %s, whose stations may be asking for it: list it under models, or if that is meant, add --retire %[2]s",
				t.Model, t.Line)
		}
	}
	return c.checkSlots(s, meant)
}

// checkSlots refuses a fleet file that leaves a line too few slots for the names that may be in use.
func (c ApplyFleet) checkSlots(s *State, meant fleet.Scopes) error {
	old := map[fleet.LineID]fleet.Line{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		old[line.ID] = line
	}
	for line := range c.File.Lines(fleet.Everything) {
		inUse, known := c.InUse[line.ID]
		if !known {
			inUse = old[line.ID].Names()
		}
		if losesSlots(old[line.ID], line, inUse) && !meant.CoversLine(line.ID) {
			return refused("this file leaves the nodes of %s fewer slots than the models that its stations may be asking for (%s): give them more slots, "+
				"or if that is meant, add --retire %[1]s", line.ID, prose.Some(fleet.Spell(inUse)))
		}
	}
	return nil
}

// losesSlots reports whether the line could judge fewer of the names at once than before.
func losesSlots(before, after fleet.Line, names []fleet.ModelName) bool {
	most := func(line fleet.Line) int {
		slots := 1
		for _, n := range line.Nodes {
			slots = max(slots, n.Budget())
		}
		return slots
	}
	kept := without(names, func(model fleet.ModelName) bool { return !after.Lists(model) })
	return most(after) < min(most(before), len(kept))
}

// tracksOnlyIn returns the tracks of a roster that the other lacks, in its order.
func tracksOnlyIn(roster, other *fleet.File) (tracks []fleet.TrackID) {
	names := map[fleet.LineID][]fleet.ModelName{}
	for line := range other.Lines(fleet.Everything) {
		names[line.ID] = line.Names()
	}
	for line := range roster.Lines(fleet.Everything) {
		if slices.Equal(line.Names(), names[line.ID]) {
			continue
		}
		for _, model := range without(line.Names(), among(names[line.ID])) {
			tracks = append(tracks, model.On(line.ID))
		}
	}
	return tracks
}

// retire returns the patch that removes tracks, and notes what they had in case they are listed again.
func (s *State) retire(tracks []fleet.TrackID) Patch {
	p := Patch{RetiredGood: ByTrack[[]plan.Release]{}}
	for _, t := range tracks {
		if had := s.Good.Of(t); len(had) > 0 {
			p.RetiredGood.Set(t, had)
		}
		if t.Model == "" {
			p.Retired = append(p.Retired, t.Line)
		} else {
			p.Dropped = append(p.Dropped, t)
		}
	}
	return p
}
