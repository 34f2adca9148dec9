package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// ClearDoubts lets lines serve a candidate that their references leave in doubt. Their plants hold them until the plan says so.
type ClearDoubts struct {
	Rollout plan.Release
	Lines   []fleet.LineID
}

func (c ClearDoubts) decide(d *draft) error {
	r, err := d.active(c.Rollout.Version)
	if err != nil {
		return err
	}
	if r.Release != c.Rollout || r.Phase != api.Running {
		return refused("the rollout of %s has moved on since the gate looked at it", r.Version)
	}
	d.say(api.ActionClear, r.Version, "%s may serve on %s, although reference images there leave it in doubt", r.Version, prose.Some(c.Lines))
	if lines := without(c.Lines, func(line fleet.LineID) bool { return slices.Contains(r.Cleared, line) }); len(lines) > 0 {
		r.Cleared = slices.Concat(r.Cleared, lines)
		d.raise()
		d.save(r)
	}
	return nil
}
