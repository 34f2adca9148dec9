package tracker

import (
	"fmt"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// notableCopyLag is how long an agent's copy of HQ's log may stand still behind the log before status says so.
const notableCopyLag = time.Minute

// copyLag says for how long an agent has been reporting the same copy, while that lacked changes.
type copyLag struct {
	behind      bool
	at          plan.Head
	since, last time.Duration
}

func (l *copyLag) note(s *rollout.State, copied *plan.LogPosition, now time.Duration) {
	switch {
	case copied == nil || copyLacks(s, copied) == 0:
		*l = copyLag{}
	case !l.behind || l.at != copied.Head:
		*l = copyLag{behind: true, at: copied.Head, since: now, last: now}
	default:
		l.last = now
	}
}

// copyLacks returns how many of the history's changes a copy lacks.
func copyLacks(s *rollout.State, copied *plan.LogPosition) uint64 {
	if copied != nil && s.Continues(copied.Head) {
		return s.Seq - copied.Seq
	}
	return s.Seq
}

// copyTrouble is empty unless the agent's copy has stayed behind.
func (g *agent) copyTrouble(s *rollout.State) string {
	lasted := g.copyLag.last - g.copyLag.since
	if lasted < notableCopyLag {
		return ""
	}
	return fmt.Sprintf("its copy of HQ's log has stood still for %s and lacks %s, which it could not give back to HQ: "+
		"unless a slow link is still bringing a large one, see the logs of the agent and of HQ", roughly(lasted), prose.Count(int(copyLacks(s, g.Copy)), "change"))
}
