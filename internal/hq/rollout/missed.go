package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A promotion makes a version good also in plants that are cut off, shut down or held by a tripwire. They could begin to
// serve it at any hour, so their plans mark it as missed until HQ has seen them in a change window.

// noteMissed marks a release that has just become good in the plants. A line that has nothing else for its product does not wait.
func (d *draft) noteMissed(r plan.Release, plants []fleet.PlantID) {
	d.setGood(func(line fleet.Line) []plan.Release {
		good := slices.Clone(d.Good[line.ID])
		if slices.Contains(plants, line.ID.Plant()) && len(good) > 1 && good[0].Same(r) && !d.lacksOwnProduct(line, good[0], good[1:]) {
			good[0].Missed = true
		}
		return good
	})
	if on := d.Fleet.Cover(func(line fleet.LineID) bool { return slices.ContainsFunc(first(d.Good[line], 1), missed(r)) }); len(on) > 0 {
		d.detail("%s will take %s once HQ hears its nodes while it may change", prose.Some(on), r.Version)
	}
}

// CatchUp lets a plant take a version whose promotion it has missed, and those before it.
type CatchUp struct {
	Plant   fleet.PlantID
	Release plan.Release
}

func (c CatchUp) decide(d *draft) error {
	if d.Frozen() != nil {
		return refused("the fleet has been frozen since %s was found ready for %s", c.Plant, c.Release.Version)
	}
	d.setGood(func(line fleet.Line) []plan.Release {
		good := d.Good[line.ID]
		if i := slices.IndexFunc(good, missed(c.Release)); i >= 0 && line.ID.Plant() == c.Plant {
			return slices.Concat(good[:i], withoutWaits(good[i:]))
		}
		return good
	})
	d.say(api.ActionOpen, c.Release.Version, "%s goes to %s, which had missed its promotion", c.Release.Version, c.Plant)
	return nil
}

// endWaits follows each change to a plan. The way on from a rollback or a cancel can be a move forward, so it takes all
// marks off the lines that it may move. So does a change of product. A wait that a restore or a merge brings is later than
// the rollbacks that come with it, and stays.
func (d *draft) endWaits(before *State) {
	freed := map[fleet.LineID]string{}
	d.setGood(func(line fleet.Line) []plan.Release {
		good := d.Good[line.ID]
		i := slices.IndexFunc(good, isMissed)
		if i >= 0 && (before.hasMissed(line.ID, good[i].Version) && d.takesOff(before, line.ID) || d.lacksOwnProduct(line, good[i], good)) {
			if v := plan.Serving(d.Fallbacks(line.ID)); d.hasMissed(line.ID, v) {
				freed[line.ID] = string(v)
			}
			return withoutWaits(good)
		}
		return good
	})
	if len(freed) == 0 {
		return
	}
	for v, on := range groupLines(d.Fleet, func(line fleet.LineID) string { return freed[line] }) {
		d.detail("%s may now take %s, whose promotion it had missed, also in a freeze or outside its window", prose.Some(on), v)
	}
}

// lacksOwnProduct reports whether the missed release is for the line, and the one of the others that it would wait on is not.
func (s *State) lacksOwnProduct(line fleet.Line, missed plan.Release, others []plan.Release) bool {
	meanwhile := s.meanwhile(line.ID, others)
	return len(meanwhile) > 0 && s.notFor(line)(meanwhile[0]) && !s.notFor(line)(missed)
}

// takesOff reports whether the change takes the line off the good version that it waits on, or ends a rollout back to an
// earlier one. A node that is on a mere fallback leaves that without this, since no way back looks at the mark.
func (d *draft) takesOff(before *State, line fleet.LineID) bool {
	candidate, _ := before.Occupant(line)
	waitsOn := before.waitsOn(line)
	return slices.ContainsFunc(before.Fallbacks(line), func(r plan.Release) bool {
		withdrawn := d.IsWithdrawn(r.Version) || d.WithdrawnIn(line.Plant(), r.Version)
		wayBack := candidate != nil && candidate.Version == r.Version && before.serves(line) == r.Version
		return withdrawn && r.Version == waitsOn || wayBack && d.serves(line) != r.Version
	})
}

// waitsOn returns the good version that the line serves while it may not take those that it has missed, or "".
func (s *State) waitsOn(line fleet.LineID) plan.Version {
	return newestOf(s.meanwhile(line, s.Good[line]))
}

// meanwhile returns those of the releases that the line may serve while it waits, the one that it does serve first.
func (s *State) meanwhile(line fleet.LineID, releases []plan.Release) []plan.Release {
	return plan.Preferred(without(s.usable(line.Plant(), releases), isMissed))
}

func (s *State) hasMissed(line fleet.LineID, v plan.Version) bool {
	return slices.ContainsFunc(s.Good[line], func(r plan.Release) bool { return r.Missed && r.Version == v })
}

func isMissed(r plan.Release) bool { return r.Missed }

func missed(r plan.Release) func(plan.Release) bool {
	return func(other plan.Release) bool { return other.Missed && other.Same(r) }
}

func withoutWaits(releases []plan.Release) []plan.Release {
	releases = slices.Clone(releases)
	for i := range releases {
		releases[i].Missed = false
	}
	return releases
}
