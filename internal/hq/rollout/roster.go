package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

func (c ApplyFleet) decide(d *draft) error {
	if _, known := d.Models[c.Initial]; c.Initial != "" && !known {
		return unpublished(c.Initial)
	}
	if d.entry.Details = d.Fleet.Diff(c.File); len(d.entry.Details) > 0 {
		d.setFleet(c.File)
	}
	if err := d.initialise(c.Initial); err != nil {
		return err
	}
	if len(d.patches) == 0 {
		d.say(api.ActionApplyFleet, "", "the fleet is already as the file says")
		return nil
	}
	if orphans := d.retarget(); len(orphans) > 0 {
		return refused("this would leave the rollout of %s with no required node, and so no evidence: cancel it first", orphans[0].Version)
	}
	lines, nodes := 0, 0
	for line := range d.Fleet.Lines(fleet.Everything) {
		lines, nodes = lines+1, nodes+len(line.Nodes)
	}
	d.say(api.ActionApplyFleet, "", "the fleet has %s, %s and %s", prose.Count(len(d.Fleet.Plants), "plant"), prose.Count(lines, "line"), prose.Count(nodes, "node"))
	return nil
}

// setFleet replaces the roster. New lines inherit their plant's good versions.
func (d *draft) setFleet(next *fleet.File) {
	inherited := map[fleet.PlantID][]plan.Release{}
	for _, p := range d.Fleet.Plants {
		inherited[p.ID] = d.commonGood(p)
	}
	stays := map[fleet.LineID]bool{}
	for line := range next.Lines(fleet.Everything) {
		stays[line.ID] = true
	}
	var retired []fleet.LineID
	for line := range d.Fleet.Lines(fleet.Everything) {
		if !stays[line.ID] {
			retired = append(retired, line.ID)
		}
	}
	d.raise()
	d.noteRetired(next)
	d.doubtNewcomers(next)
	d.reopenRollbacks(next)
	d.put(Patch{Fleet: &fleet.File{Fleet: next.Fleet, LinkRates: next.LinkRates}, Retired: retired})
	d.setGood(func(line fleet.LineID) []plan.Release {
		if len(d.Good[line]) > 0 {
			return nil
		}
		return inherited[line.Plant()]
	})
}

// commonGood returns the good versions that most of the plant's lines have. In a tie the older win.
func (s *State) commonGood(p fleet.Plant) []plan.Release {
	votes := map[[plan.MaxGood]plan.Release]int{}
	var best []plan.Release
	for _, line := range p.Lines {
		good := s.Fallbacks(line.ID)
		if len(good) == 0 {
			continue
		}
		votes[goodKey(good)]++
		lead := votes[goodKey(good)] - votes[goodKey(best)]
		if lead > 0 || lead == 0 && good[0].Since < best[0].Since {
			best = good
		}
	}
	return best
}

// initialise gives a good version to the lines that have none.
func (d *draft) initialise(v plan.Version) error {
	bare := func(line fleet.LineID) bool { return len(d.Fallbacks(line)) == 0 }
	scopes := d.Fleet.Cover(bare)
	if len(scopes) == 0 {
		return nil
	}
	if v == "" {
		d.detail("no good version on %s, so nothing is judged there: name one with --initial", prose.Some(scopes))
		return nil
	}
	if err := d.available(v); err != nil {
		return err
	}
	for _, scope := range scopes {
		for line := range d.Fleet.Lines(scope) {
			if d.Locals[line.ID.Plant()].Withdrawn(v) {
				return BadInput("%s has no good version, and its plant has rolled back %s: name another", line.ID, v)
			}
		}
	}
	d.makeGood(plan.Release{Version: v, Since: oldest}, bare)
	d.detail("make %s the good version of %s", v, prose.Some(scopes))
	return nil
}

// retarget lays the rollouts over a changed fleet, and returns those that are left with no required node.
func (d *draft) retarget() (orphans []*Rollout) {
	for _, r := range d.Active() {
		old := d.Targets[r.Version]
		t := d.layout(r).targets(old, func(line fleet.LineID) bool { return d.mayJoin(line, r.Release) })
		d.saveTargets(r.Version, t)
		if t.Deciding(max(1, r.Wave())) == 0 {
			orphans = append(orphans, r)
		}
		for i := range r.Wave() {
			if lost := len(old.Required[i]) - len(t.Required[i]); lost > 0 {
				gone := slices.DeleteFunc(slices.Clone(old.Required[i]), among(t.Required[i]))
				d.detail("wave %d of %s no longer requires %s", i+1, r.Version, prose.Some(gone))
			}
		}
	}
	return orphans
}
