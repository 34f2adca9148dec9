package tracker

import (
	"time"

	"kestrel/internal/health"
)

// confirmTotals tells the agent with that number what this leader has heard of the other agent's totals.
func (p *plant) confirmTotals(c *health.Confirmation, number int, now time.Duration) {
	for _, g := range p.agents {
		if g.number != number && g.told != never {
			c.OtherTold = (now - g.told).Truncate(time.Second) + time.Second
		}
	}
}
