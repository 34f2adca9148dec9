package ledger

import (
	"testing"
	"time"

	"kestrel/internal/plant/part"
)

func TestAnAgentThatIsKilledWithinEachMinuteExpiresRecords(t *testing.T) {
	t.Parallel()
	const life = 40 * time.Second
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	p.runFor(a, a.ledger.retention()-4*life)
	p.inTurn(a, func(l *Ledger) { p.check(l.save()) })
	for range 5 {
		p.inTurn(a, func(l *Ledger) {
			p.check(l.maintain(t.Context()))
			l.agedAt, l.loadedAt, l.ageSavedAt = l.agedAt-life, l.loadedAt-life, l.loadedAt-life
			p.check(l.maintain(t.Context()))
		})
		p.crash(a)
		p.start(a)
	}
	p.expectTrace(a, part.Query{Every: true}, 0, part.Expired)
}
