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

// inDoubt reports whether the frame or the model's output gives a reason to mark a verdict. It needs n.mu.
func (n *node) inDoubt(j *job, given *opinion) bool {
	doubt := cmp.Or(n.regions.check(j.model, given.Views), j.frame.Doubt())
	if doubt != nil {
		given.slot.logDoubt("frames may not show their parts, so their verdicts are marked reinspect", doubt)
	}
	if given.Doubt != nil {
		given.slot.logDoubt("this version may give wrong verdicts, so they are marked reinspect", given.Doubt)
	}
	j.doubtful, given.slot.misread = doubt != nil, given.Doubt != nil
	return j.doubtful || given.slot.misread
}

// logDoubt needs the node's mu.
func (s *slot) logDoubt(message string, doubt error) {
	if now := clock.Now(); now >= s.nextDoubt {
		s.nextDoubt = now + doubtLogEvery
		slog.Warn(message, "version", s.version, "error", doubt)
	}
}
