package tracker

import (
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
)

// aloneStep is how often the leader looks whether only one person is left, and so about what a change of leader loses.
const aloneStep = 10 * time.Minute

// aloneTimer has the leader's last look.
type aloneTimer struct {
	looked   time.Duration
	wasAlone bool
}

func (a *aloneTimer) due(s *rollout.State, now time.Duration) []rollout.Request {
	last := *a
	if now-last.looked < aloneStep {
		return nil
	}
	*a = aloneTimer{now, s.OnlyOneLeft()}
	if !last.wasAlone || !a.wasAlone {
		return nil
	}
	return []rollout.Request{{By: api.ByGate, Command: rollout.NoteAlone{For: s.Alone + now - last.looked}}}
}
