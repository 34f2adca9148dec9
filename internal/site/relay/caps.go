package relay

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// caps is what the agent's last look at the labels has said of the lines' marks.
type caps struct {
	mayCap map[fleet.LineID][]poll.Comparison
	looked time.Duration
}

// MayCap takes the result of a look at the labels.
func (a *Agent) MayCap(now time.Duration, lines map[fleet.LineID][]poll.Comparison) {
	if !maps.EqualFunc(a.caps.mayCap, lines, slices.Equal) {
		a.news++
	}
	a.caps = caps{lines, now}
}

// of returns nothing once the looks have stopped, as behind a disk that hangs. No suspicion could then lift the cap.
func (c *caps) of(now time.Duration, line fleet.LineID) []poll.Comparison {
	if now-c.looked > poll.MaxPollWait {
		return nil
	}
	return c.mayCap[line]
}
