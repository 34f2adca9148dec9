package ledger

import (
	"slices"
	"testing"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// expectOwed has a new agent end its copy. It must then owe just the parts with these numbers.
func (p *plant) expectOwed(a *machine, from, to int) {
	p.Helper()
	a.ledger.SetPublished(seglog.Position{})
	p.await("the first copy", func() bool { return !a.ledger.neverCopied.Load() })
	var decoder part.Decoder
	var ids, want []string
	for cursor, more := (seglog.Position{}), true; more; {
		blocks, next, err := a.ledger.OwedAfter(p.Context(), cursor)
		for _, block := range must(blocks, err) {
			_, records, _ := decoder.Decode(block)
			for _, r := range records {
				ids = append(ids, r.ID[:len(id(0))])
			}
		}
		cursor, more = next, next != cursor
	}
	for n := from; n < to; n++ {
		want = append(want, id(n))
	}
	if !slices.Equal(ids, want) {
		p.Errorf("%s owes %d parts, from %v; want %d", a.name.ID, len(ids), ids[:min(1, len(ids))], len(want))
	}
}

func TestAgentsThatAreReplacedInTurnOweWhatTheBrokerHasNotHad(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.awaitPull(a, b)
	p.judge(0, 10)
	p.settle(a, b)
	a.ledger.SetPublished(a.ledger.RecordsEnd())
	p.judge(10, 20)
	p.settle(a, b)
	p.retireInOrder(p.nodes[0])
	for _, replaced := range []*machine{b, a} {
		p.wipe(replaced)
		p.start(replaced)
		p.expectOwed(replaced, 10, 20)
		replaced.stop()
		p.start(replaced)
		p.expectOwed(replaced, 10, 20)
	}
}

func TestANewAgentOwesASealedFileOnlyIfTheOtherDid(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	for _, c := range []struct {
		published *seglog.Position
		owed      int
	}{{nil, 0}, {new(a.ledger.RecordsEnd()), 0}, {&seglog.Position{}, 2000}} {
		a.ledger.published.Store(c.published)
		p.start(b)
		p.expectOwed(b, 0, c.owed)
		p.wipe(b)
	}
}
