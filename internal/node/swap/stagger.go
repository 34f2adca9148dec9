package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A small model would reach a whole plant in the same instant, and all that follows would hit the agents at once. So a line
// lets staggerStep pass for each node before it in the roster, and all lines begin within longestStagger.
const staggerStep, longestStagger = 30 * time.Millisecond, 10 * time.Second

// smallModel is the most bytes of such a model. A larger one needs the time, and its nodes may feed each other.
const smallModel = 16 << 20

// stagger says when a version's download may begin.
type stagger struct {
	version plan.Version
	until   time.Duration
}

// awaitsItsLine reports whether the download of a version that is being rolled out should wait.
func (t *Track) awaitsItsLine(v plan.Version) bool {
	offer, _ := t.fence().Candidate()
	if v == "" || v != offer.Version && v != t.fence().Prefetch() || t.Model(v).Size > smallModel {
		return false
	}
	s := &t.versions.stagger
	if s.version != v {
		ids := t.plantNodes()
		place := slices.IndexFunc(ids, func(id fleet.NodeID) bool { return id.Line() == t.id.Line() })
		step := min(staggerStep, longestStagger/time.Duration(max(1, len(ids))))
		*s = stagger{v, t.now + time.Duration(place)*step}
	}
	return t.before(s.until)
}
