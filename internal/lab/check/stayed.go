package check

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Stayed returns an error if, after the given time, a node that is not exempt gave a verdict with another version of the default name,
// or any node moved to a lower epoch. A node whose model a frame has crashed may use its fallback until that model is back.
func (r *Record) Stayed(after time.Duration, v plan.Version, exempt func(fleet.NodeID) bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, node := range r.tracks {
		var epochs Finding
		if node.checkEpochs(&epochs); epochs.Breaches > 0 {
			return fmt.Errorf("%s", epochs.Examples[0])
		}
		if id.model != "" {
			continue
		}
		back := after // when the last part was sent that the node has judged with the version
		for _, verdict := range node.verdicts {
			crashed := func(f Fault) bool {
				return f.Unloads && f.hits(fleet.Scope(id.node)) && f.Began < verdict.received && f.Ended > back
			}
			if verdict.version.Value() == v {
				back = verdict.sent
			} else if verdict.sent > after && !exempt(id.node) && !slices.ContainsFunc(r.faults, crashed) {
				return fmt.Errorf("%s left %s for %s, at epoch %d", id, v, verdict.version.Value(), verdict.epoch)
			}
		}
	}
	return nil
}
