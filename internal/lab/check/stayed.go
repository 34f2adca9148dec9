package check

import (
	"fmt"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Stayed returns an error if, after the given time, a node that is not exempt gave a verdict with another version, or
// any node moved to a lower epoch.
func (r *Record) Stayed(after time.Duration, v plan.Version, exempt func(fleet.NodeID) bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, node := range r.nodes {
		var epochs Finding
		if node.checkEpochs(&epochs); epochs.Breaches > 0 {
			return fmt.Errorf("%s", epochs.Examples[0])
		}
		for _, verdict := range node.verdicts {
			if verdict.sent > after && verdict.version.Value() != v && !exempt(id) {
				return fmt.Errorf("%s left %s for %s, at epoch %d", id, v, verdict.version.Value(), verdict.epoch)
			}
		}
	}
	return nil
}
