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
			stopped[line.ID] = (dropped || loses && !goesOn && len(s.Good[line.ID]) > 0) && !meant.CoversLine(line.ID)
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

// rememberRetired notes what the lines that leave the fleet had, in case they are listed again.
func (d *draft) rememberRetired(lines []fleet.LineID) {
	had := map[fleet.LineID][]plan.Release{}
	for _, line := range lines {
		if len(d.Good[line]) > 0 {
			had[line] = d.Good[line]
		}
	}
	d.put(Patch{RetiredGood: had})
}
