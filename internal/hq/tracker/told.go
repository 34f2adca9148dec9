package tracker

import (
	"time"

	"kestrel/internal/health"
)

// totalsSerials is how far an agent's record of totals has come. An agent on an old disk learns from it that it has told more.
type totalsSerials struct {
	heard        bool
	boot, serial uint64
	// earlier is the highest of the other boots, or nil if none has been heard.
	earlier *uint64
}

func (s *totalsSerials) take(boot, serial uint64) {
	if s.heard && boot != s.boot {
		s.earlier = new(s.serial)
	}
	s.heard, s.boot, s.serial = true, boot, max(s.serial, serial)
}

// confirmTotals tells the agent with that number what this leader has heard of its plant's totals.
func (p *plant) confirmTotals(c *health.Confirmation, number int, now time.Duration) {
	for _, g := range p.agents {
		if g.number == number {
			c.EarlierTotals = g.serials.earlier
		} else if g.told != never {
			c.OtherTold = (now - g.told).Truncate(time.Second) + time.Second
		}
	}
}
