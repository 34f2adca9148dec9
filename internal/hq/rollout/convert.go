package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Convert begins the record of what lines have taken. Release 3 made a version good on every line of its rollout, so only
// a line's nodes know which it has reached. Lines has the newest version that each line's nodes run.
type Convert struct{ Lines map[fleet.LineID]plan.Version }

func (c Convert) decide(d *draft) error {
	converted := map[fleet.LineID]bool{}
	d.setGood("", func(line fleet.Line, releases []plan.Release) []plan.Release {
		if c.Lines[line.ID] == "" || d.Recorded[line.ID] {
			return releases
		}
		converted[line.ID] = true
		return d.converted(line, c.Lines[line.ID])
	})
	d.say(api.ActionTake, "", "HQ now records which versions are taken on %s", prose.Some(d.Fleet.Cover(in(converted))))
	if len(converted) > 0 {
		// A plant may hold a plan that release 3 has made for this epoch, which lacks the offers.
		d.raise()
		d.put(Patch{Recorded: converted})
	}
	return nil
}

// converted returns the line's releases as taken up to the one that it runs, unless it had passed them over.
func (s *State) converted(line fleet.Line, runs plan.Version) []plan.Release {
	releases := slices.Clone(s.Good[""][line.ID])
	reached := max(0, slices.IndexFunc(releases, named(runs)))
	for i, r := range releases {
		stage := r.Stage()
		if brought := s.Rollouts[r.Version]; brought != nil && sameRun(brought.Release, r) {
			r.Floor = brought.Spec.Gate.SoleFloor()
		} else if r.Unwatched && stage != plan.Passed {
			stage = plan.Chosen
		}
		switch {
		case stage == plan.Unrecorded && i == reached:
			stage = plan.Taken
		case stage == plan.Unrecorded, stage == plan.Taken && i < reached:
			stage = plan.Passed
		}
		releases[i] = r.At(stage)
	}
	if i := slices.IndexFunc(releases, plan.Release.Taken); i >= 0 {
		return s.withTaken(line, releases, releases[i])
	}
	return releases
}
