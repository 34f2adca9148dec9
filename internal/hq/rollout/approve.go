package rollout

import (
	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// ApproveWave is an Approve that names its wave, so that a repeat cannot approve the wave after it.
type ApproveWave struct {
	Version plan.Version
	Wave    int
}

func (c ApproveWave) decide(d *draft) error {
	r, err := d.Rollout(c.Version)
	switch {
	case err != nil:
		return err
	case c.Wave < 1 || c.Wave > len(r.Spec.Waves):
		return BadInput("the rollout of %s has waves 1 to %d", r.Version, len(r.Spec.Waves))
	case !r.Spec.Waves[c.Wave-1].Approve:
		return refused("wave %d of %s needs no approval", c.Wave, r.Version)
	case c.Wave <= r.Approved && (r.Phase.Active() || r.Phase == api.Done):
		d.say(api.ActionApprove, r.Version, "wave %d of %s was approved already", c.Wave, r.Version)
		return nil
	case c.Wave != r.Wave()+1 && r.Phase.Active():
		return refused("wave %d of %s is not the next: approve it once wave %d has begun", c.Wave, r.Version, c.Wave-1)
	}
	return Approve{Version: c.Version}.decide(d)
}
