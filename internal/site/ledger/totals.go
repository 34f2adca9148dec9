package ledger

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/durable"
)

const (
	totalsName   = "totals"
	totalsFormat = 1
)

// totals is the record of the labels' totals that may leave the plant. Counting again would not give the same ones, so it
// has a file of its own, and agents merge each other's. It is never changed in place.
type totals struct {
	gate.Totals
	encoded []byte
	// revision is random, and zero for a record that has never had anything.
	revision uint64
}

func (l *Ledger) totalsPath() string { return filepath.Join(l.Dir, totalsName) }

func decodeTotals(encoded []byte) (*totals, error) {
	t := &totals{Totals: gate.Totals{}, encoded: encoded, revision: rand.Uint64()}
	return t, gob.NewDecoder(bytes.NewReader(encoded)).Decode(&t.Totals)
}

func (l *Ledger) loadTotals() error {
	var encoded []byte
	l.savedTotals = &totals{Totals: gate.Totals{}}
	err := durable.Load(l.totalsPath(), totalsFormat, &encoded)
	if err == nil {
		l.savedTotals, err = decodeTotals(encoded)
	}
	l.totals.Store(l.savedTotals)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) { // the other agent has a copy
		return nil
	}
	return err
}

// with returns t itself if the other record adds nothing, and the plan, if there is one, ends nothing.
func (t *totals) with(other gate.Totals, p *plan.Plan) *totals {
	next, changed := t.With(other, func(id gate.Trial) bool {
		return p != nil && id.Rollout <= p.Epoch && isOver(id, p.Models[id.New].Name, p)
	})
	if !changed {
		return t
	}
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(next) // a buffer takes all
	return &totals{next, encoded.Bytes(), rand.Uint64()}
}

// publishTotals records those that are this agent's turn, and then lets them leave. It needs the turn.
func (l *Ledger) publishTotals(p *plan.Plan) (err error) {
	if p == nil || l.freshness.isBehind() {
		return nil
	}
	turn := gate.Turn{Agent: l.Self.Number(), Agents: len(l.peers) + 1, Copied: l.copiedTotals, Apart: l.freshness.isApart() || l.otherRecounts}
	t := l.totals.Load()
	t = t.with(l.evidence.newTotals(l.memory(p), t.Totals, turn), p)
	if t != l.savedTotals {
		err = durable.Save(l.totalsPath(), totalsFormat, t.encoded)
	}
	if err == nil {
		l.savedTotals = t
	}
	l.totals.Store(t) // a full disk must not hide a loss from HQ
	return err
}

// copyTotals takes the other agent's record, which is on that one's disk. It needs the turn.
func (p *puller) copyTotals(got page) error {
	p.otherRecounts = got.Recounting || got.Run == 0 // release 3 takes no turn either
	if got.Totals == nil {
		return nil
	}
	other, err := decodeTotals(got.Totals)
	if err == nil {
		p.copiedTotals, p.totalsRevision = other.Totals, got.TotalsRevision
		p.totals.Store(p.totals.Load().with(other.Totals, p.plan.Load()))
	}
	return err
}

func (e *evidence) newTotals(m *fence.Memory, record gate.Totals, turn gate.Turn) gate.Totals {
	e.mu.Lock()
	defer e.mu.Unlock()
	news := gate.Totals{}
	for _, model := range e.names(m.Plan) {
		if watch := e.models[model]; watch.due(&watch.totalled, model, m) {
			for _, r := range releases(m, model, e.shipped) {
				watch.AddTotals(news, &r.Release, record, turn)
			}
		}
	}
	return news
}
