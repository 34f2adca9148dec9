package rollout

import (
	"cmp"

	"kestrel/internal/plan"
)

// noteFirst comes before a change that lets a line have the version, or withdraws it.
func (d *draft) noteFirst(v plan.Version) {
	if _, noted := d.First[v]; !noted {
		d.lowerFirst(v, d.raise())
	}
}

func (d *draft) lowerFirst(v plan.Version, epoch plan.Epoch) {
	old, noted := d.First[v]
	if noted && old <= epoch {
		return
	}
	if !noted && (d.Models[v].Proven || d.Rollouts[v] != nil || d.IsWithdrawn(v)) { // an earlier release kept no note
		epoch = oldest
	}
	d.raise()
	d.put(Patch{First: map[plan.Version]plan.Epoch{v: epoch}})
}

// firstGood returns the epoch at which a version first became good, or zero. An earlier release noted only its first trial.
func (s *State) firstGood(v plan.Version) plan.Epoch {
	if !s.Models[v].Proven {
		return 0
	}
	return cmp.Or(s.FirstGood[v], s.First[v], oldest)
}

// noteGood comes before a change that makes the version good, and takes an epoch at which it was so.
func (d *draft) noteGood(v plan.Version, epoch plan.Epoch) {
	if first := d.firstGood(v); first == 0 || epoch < first {
		d.raise()
		d.put(Patch{FirstGood: map[plan.Version]plan.Epoch{v: epoch}})
	}
}
