package site

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// mayCap hands the rules what the ledger has found of the lines' marks, for the nodes' polls.
func (s *site) mayCap(lines map[fleet.LineID][]poll.Comparison) {
	s.update(func(now time.Duration) { s.rules.MayCap(now, lines) })
}
