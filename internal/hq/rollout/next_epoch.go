package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// nextEpoch returns the epoch that raise gives. The first since HQ opened leaps: old disks look like a power cut, and may
// lack epochs that no plant has had. The opening itself need not, so that it changes no plan.
func (d *draft) nextEpoch() plan.Epoch {
	switch {
	case d.raised:
		return d.Epoch
	case d.Runs.Current != d.Runs.OfEpoch && d.hasReopened():
		return leap(d.Epoch, d.entry.Time)
	}
	return d.Epoch + 1
}

// hasReopened tells a later run from the one that founded the cluster.
func (s *State) hasReopened() bool {
	return slices.ContainsFunc(s.History, func(e *api.Entry) bool { return e.Action == api.ActionStartHQ })
}
