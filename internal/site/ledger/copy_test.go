package ledger

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// awaitPull returns once an agent has been through all of the other's logs.
func (p *plant) awaitPull(a, from *machine) {
	p.Helper()
	p.inTurn(from, func(*Ledger) {}) // it has started
	p.await("the other agent's logs to be pulled", func() (done bool) {
		(&puller{Ledger: a.ledger, otherAgent: from.addr}).pull(p.Context())
		_ = a.ledger.withTurn(p.Context(), func() error {
			pulled := a.ledger.state.Pulled[from.addr]
			done = pulled.Labels == from.ledger.labels.End() && pulled.Records == from.ledger.records.End()
			return nil
		})
		return done
	})
}

func storedEntries(a *machine) []part.Entry {
	entries, _, err := part.LoadLabels(a.ledger.labels, seglog.Position{})
	return must(entries, err)
}

// storedLabels leaves out the bindings.
func storedLabels(a *machine) []part.Entry {
	return slices.DeleteFunc(storedEntries(a), func(e part.Entry) bool { return e.Binds != nil })
}

// legacy returns labels as release 3 stored and sent them.
func legacy(labels []part.Label) (entries []part.Entry) {
	for _, l := range labels {
		entries = append(entries, part.Entry{Label: l})
	}
	return entries
}

// A label is acknowledged ahead of its record, and then its id is judged twice. A new disk has another view of the id.
func TestAnAgentStoresEveryCopyWhateverItKnowsOfThePart(t *testing.T) {
	t.Parallel()
	now := time.Now()
	earlier := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		first time.Time
		// second is a label for the second part. The new disk then gets no records, and so sees only one part.
		second []part.Label
	}{
		"two parts":                {first: earlier},
		"two outcomes":             {first: now.Add(-5 * time.Minute)},
		"labels that agree":        {first: earlier, second: allDefective(1, 2, now)},
		"labels that seem at odds": {first: earlier, second: judgedAt(truth(1, 2), now)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			a, b := p.agents[0], p.agents[1]
			p.label(a, allDefective(1, 2, time.Time{}))
			p.judge(1, 2, at(c.first))
			p.judge(1, 2, at(now), func(_ int, r *part.Record) { r.Reject = true })
			p.settle(a, b)
			if c.second != nil {
				p.label(a, c.second)
				p.wipe(p.nodes[0])
				p.start(p.nodes...)
			}
			want := storedLabels(a)

			for _, lose := range []string{"", "index"} {
				b.stop()
				p.check(os.RemoveAll(filepath.Join(b.dir, lose)))
				a.deaf.Store(true) // the records come first
				p.start(b)
				p.settle(b)
				if c.second != nil { // the first label comes by itself
					must(b.ledger.serveCopy(t.Context(), a.name, part.Entries{Labels: want[:1]}))
				}
				a.deaf.Store(false)
				p.awaitPull(b, a)
				p.awaitPull(a, b)
				for _, m := range p.agents {
					if got := storedLabels(m); !reflect.DeepEqual(got, want) {
						t.Fatalf("after the loss of %q, %s has %+v, want %+v", lose, m.name, got, want)
					}
				}
				if got := total(b).Labelled; got != 0 {
					t.Errorf("after the loss of %q, %d labels went to parts that may not be theirs", lose, got)
				}
			}
		})
	}
}
