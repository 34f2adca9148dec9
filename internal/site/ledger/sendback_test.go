package ledger

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func TestLabelsWithdrawNoVersionThatALineWasSentBackTo(t *testing.T) {
	t.Parallel()
	for name, sentBack := range map[string]bool{"sent back": true, "new": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			p.settle(a)
			p.setPlan(func(next *plan.Plan) {
				promote(next)
				next.Lines[0].Good[0].SentBack = sentBack
			})
			labels := p.judgePromoted()
			p.trace(a, part.Query{Version: "v1"}) // flushes
			p.label(a, labels)
			if p.look(a); raised(a) == sentBack {
				t.Errorf("a rollback was raised: %t", raised(a))
			}
		})
	}
}
