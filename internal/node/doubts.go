package node

import (
	"cmp"
	"log/slog"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
)

// doubtLogEvery keeps a camera's habit from filling the log.
const doubtLogEvery = 10 * time.Minute

// cameras returns what the fleet file says of the line's cameras. It needs n.mu.
func (n *node) cameras() fleet.Cameras {
	if n.plan != nil {
		if line := n.plan.Line(n.id.Line()); line != nil {
			return line.Cameras
		}
	}
	return fleet.Cameras{}
}

// inDoubt reports whether the frame gives a reason to mark a verdict. It needs n.mu.
func (n *node) inDoubt(j *job, given *opinion) bool {
	doubt := cmp.Or(n.regions.check(j.model, given.Crops), j.frame.Doubt())
	if doubt != nil {
		given.slot.logDoubt("frames may not show their parts, so their verdicts are marked reinspect", doubt)
	}
	j.doubtful = doubt != nil
	return j.doubtful
}

// logDoubt needs the node's mu.
func (s *slot) logDoubt(message string, doubt error) {
	if now := clock.Now(); now >= s.nextDoubt {
		s.nextDoubt = now + doubtLogEvery
		slog.Warn(message, "version", s.version, "error", doubt)
	}
}
