package ledger

import (
	"testing"
	"time"
)

// A first tray of 100 parts through five cameras leaves the very same records, so only a setting could tell the two apart.
func TestACounterInItsFifthLapCountsEachVerdictAsAPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, start := p.agents[0], time.Now().Add(-5*time.Minute)
	for lap := range 5 {
		p.judge(0, 100, at(start.Add(time.Duration(lap)*time.Minute)))
	}
	p.expect(500, 0, 0, a)
}
