package node

import (
	"cmp"
	"log/slog"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
)

// verdictDoubtLogEvery keeps a camera's habit from filling the log.
const verdictDoubtLogEvery = 10 * time.Minute

// cameras returns what the fleet file says of the line's cameras. It needs n.mu.
func (n *node) cameras() fleet.Cameras {
	if n.plan != nil {
		if line := n.plan.Line(n.id.Line()); line != nil {
			return line.Cameras
		}
	}
	return fleet.Cameras{}
}

// verdictInDoubt reports whether the frame or the model's output gives a reason to mark a verdict. It needs n.mu.
func (n *node) verdictInDoubt(j *job, given *opinion) bool {
	doubt := cmp.Or(n.regions.check(j.model, given.Views), j.frame.Doubt())
	if doubt != nil {
		given.slot.logVerdictDoubt("frames may not show their parts, so their verdicts are marked reinspect", doubt)
	}
	if given.OutputDoubt != nil {
		given.slot.logVerdictDoubt("this version may give wrong verdicts, so they are marked reinspect", given.OutputDoubt)
	}
	j.doubtfulFrame, given.slot.misread = doubt != nil, given.OutputDoubt != nil
	return j.doubtfulFrame || given.slot.misread
}

// logVerdictDoubt needs the node's mu.
func (s *slot) logVerdictDoubt(message string, doubt error) {
	if now := clock.Now(); now >= s.nextVerdictDoubt {
		s.nextVerdictDoubt = now + verdictDoubtLogEvery
		slog.Warn(message, "version", s.version, "error", doubt)
	}
}
