package ledger

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/platform/knownissue"
)

// awaitTold returns the defects in the line's total of so many labels, once that may leave the agent.
func (p *plant) awaitTold(a *machine, labels int64) (defects int64) {
	p.Helper()
	p.await("a total to leave", func() bool {
		return slices.ContainsFunc(a.ledger.Tallies(), func(t health.Tally) bool {
			defects = t.Counts.Total().Defective
			return t.Labels == labels
		})
	})
	return defects
}

func TestAnAgentAwaitsNoTurnOfOneThatCountsAgain(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	for _, recounts := range []bool{true, false} {
		p.inTurn(b, func(l *Ledger) {
			l.state.Uncounted = new(l.state.Records)
			if !recounts {
				p.check(l.countSome(t.Context(), pageSize))
			}
		})
		p.await("the other agent to hear of it", func() (heard bool) {
			p.inTurn(a, func(l *Ledger) { heard = l.otherRecounts == recounts })
			return heard
		})
	}
}

// It would else let out no label that comes three hours after its part.
func TestAnAgentAwaitsNoTurnOfOneOfRelease3(t *testing.T) {
	t.Parallel()
	p := puller{Ledger: &Ledger{}}
	if err := p.copyTotals(page{Revision: 1}); err != nil || !p.otherRecounts {
		t.Errorf("it waits, with the error %v", err)
	}
}

// The labels come last part first, so the first ten have no defect. Counted again, they come in the order of the records.
func TestATotalThatHasLeftIsRepeatedByAgentsThatCountAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		agents int
		lost   string
	}{"a rebuilt index": {1, indexName}, "a new disk": {2, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, c.agents, 1)
			a := p.agents[0]
			p.judge(0, 30)
			p.settle(p.agents...)
			p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
			p.label(a, truth(0, 1))
			for _, m := range p.agents {
				p.awaitTold(m, 10)
			}
			a.stop()
			p.check(os.RemoveAll(filepath.Join(a.dir, c.lost)))
			p.start(a)
			if c.agents == 1 {
				p.expect(30, 10, 1, a)
			}
			if defects := p.awaitTold(a, 10); defects != 0 {
				t.Errorf("the ten labels now have %d defects", defects)
			}
			p.label(a, truth(1, 10))
			for _, m := range p.agents {
				if defects := p.awaitTold(m, 20); defects != 1 {
					t.Errorf("%s tells of %d defects in twenty labels", m.name, defects)
				}
			}
		})
	}
}

// As above, but the record of totals is lost too, as in a restore from a backup.
func TestAPlantThatHasLostItsTotalsShowsNoSingleLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 30)
	p.settle(a)
	p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
	p.label(a, truth(0, 1))
	before := p.awaitTold(a, 10)
	saved := p.extractedBackup(a)
	p.wipe(a)
	p.check(Restore(saved, a.dir))
	p.start(a)
	p.expect(30, 10, 1, a)
	after := p.awaitTold(a, 10)
	knownissue.Expect(t, after == before, "ten labels had %d defects, and now have %d", before, after)
}
