package rollout

import "kestrel/internal/gate"

// Consequence returns what an outcome of its gate does to the rollout. One that sends lines back is only ever cancelled,
// since other lines may rely on its version.
func (r *Rollout) Consequence(o gate.Outcome) gate.Outcome {
	if o == gate.RollBack && r.SentBack {
		return gate.Cancel
	}
	return o
}
