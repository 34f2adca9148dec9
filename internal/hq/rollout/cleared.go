package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// ClearReferenceDoubts lets lines serve a candidate that their references leave in doubt. Their plants hold them until the plan says so.
type ClearReferenceDoubts struct {
	Rollout plan.Release
	Lines   []fleet.LineID
	// Losses lists those of the lines on which a person has accepted a proven loss. Labels answer only a doubt.
	Losses []fleet.LineID `json:",omitempty"`
}

func (c ClearReferenceDoubts) decide(d *draft) error {
	r, err := d.active(c.Rollout.Version)
	if err != nil {
		return err
	}
	if r.Release != c.Rollout || r.Phase != api.Running {
		return refused("the rollout of %s has moved on since the gate looked at it", r.Version)
	}
	d.say(api.ActionClear, r.Version, "%s may serve on %s, although reference images there leave it in doubt", r.Version, prose.Some(c.Lines))
	if len(c.Losses) > 0 {
		d.detail("on %s, master images prove it worse", prose.Some(c.Losses))
	}
	if lines, losses := without(c.Lines, among(r.Cleared)), without(c.Losses, among(r.LossAccepted)); len(lines)+len(losses) > 0 {
		r.Cleared, r.LossAccepted = slices.Concat(r.Cleared, lines), slices.Concat(r.LossAccepted, losses)
		d.raise()
		d.save(r)
	}
	return nil
}

// BlockedByReferences reports whether that outcome of the line's references keeps the line from the candidate.
func (r *Rollout) BlockedByReferences(line fleet.LineID, outcome health.ReferenceOutcome) bool {
	return outcome.Blocks(slices.Contains(r.Cleared, line), slices.Contains(r.LossAccepted, line))
}
