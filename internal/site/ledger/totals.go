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
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/told"
)

const (
	totalsName   = "totals"
	totalsFormat = 1
	// notBegun is later than any time.
	notBegun = 1 << 52
)

// totals is the record of the labels' totals that may leave the plant. Counting again would not give the same ones, so it
// has a file of its own, and agents merge each other's. It is never changed in place.
type totals struct {
	gate.Totals `json:"-"`
	Encoded     []byte `json:"encoded"`
	// Since is the time on the steady clock from which it has every total that this agent has worked out.
	Since int64 `json:"since"`
	// Serial counts its changes. The nodes and HQ's leader keep that, and so show an agent that its disk is an old one.
	// It starts at 1, so that a node which has heard of the record differs from one on a new disk.
	Serial uint64 `json:"serial,omitempty"`
	// Reported has the releases whose counts leave the plant.
	Reported []savedRelease `json:"reported,omitempty"`
	// revision is random, and zero for a record that has never had anything.
	revision uint64
}

func (l *Ledger) totalsPath() string { return filepath.Join(l.Dir, totalsName) }

func decodeTotals(encoded []byte) (gate.Totals, error) {
	t := gate.Totals{}
	return t, gob.NewDecoder(bytes.NewReader(encoded)).Decode(&t)
}

// readTotals returns an empty record for one that is missing or damaged.
func readTotals(path string) (*totals, error) {
	t := &totals{Totals: gate.Totals{}, Since: notBegun}
	err := durable.Load(path, totalsFormat, t)
	if err == nil && t.Encoded != nil {
		t.revision = rand.Uint64()
		t.Totals, err = decodeTotals(t.Encoded)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		t.Serial = max(t.Serial, 1)
		return t, nil
	}
	return t, err
}

func (l *Ledger) loadTotals() (err error) {
	l.savedTotals, err = readTotals(l.totalsPath())
	l.totals.Store(l.savedTotals)
	l.Told = told.New(l.savedTotals.Serial)
	l.resumeReports(l.savedTotals.Reported)
	// Releases 1 to 3 worked their totals out anew all the time, and an upgrade must not take their labels from the gate.
	if err == nil && hasEarlierIndex(l.Dir) {
		l.Told = told.New(0)
		_ = l.saveTotals(l.savedTotals.begun(0)) // maintain tries again
	}
	return err
}

// restoreTotals adds a backup's totals to those of a ledger that is not open. The backup lacks those that have left since,
// so it does not make the record any older.
func restoreTotals(from, to string) error {
	saved, savedErr := readTotals(filepath.Join(from, totalsName))
	own, err := readTotals(filepath.Join(to, totalsName))
	if err := errors.Join(savedErr, err); err != nil {
		return err
	}
	return durable.Save(filepath.Join(to, totalsName), totalsFormat, own.with(saved.Totals, func(gate.Trial) bool { return false }))
}

func (t *totals) begun(at int64) *totals {
	return &totals{t.Totals, t.Encoded, at, t.Serial, t.Reported, t.revision}
}

// with returns t itself if the other record adds nothing, and no release is over.
func (t *totals) with(other gate.Totals, over func(gate.Trial) bool) *totals {
	next, changed := t.With(other, over)
	if !changed {
		return t
	}
	return t.replacedBy(next)
}

func (t *totals) replacedBy(next gate.Totals) *totals {
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(next) // a buffer takes all
	return &totals{next, encoded.Bytes(), t.Since, t.Serial + 1, t.Reported, rand.Uint64()}
}

// datedUpTo brings parts back from the future, where a seed or a backup with another clock leaves them. The next total may
// need later ones.
func (t *totals) datedUpTo(now int64) *totals {
	next := t.Redated(func(at int64) int64 {
		if at > now+leastStep.Milliseconds() {
			return now
		}
		return at
	})
	if next == nil {
		return t
	}
	return t.replacedBy(next)
}

// publishTotals records those that are this agent's turn, and then lets them leave. It needs the turn.
func (l *Ledger) publishTotals(p *plan.Plan) error {
	record := l.checkRecord()
	t, now := l.totals.Load(), l.steadyNow()
	started := now - (clock.Now() - l.openedAt).Milliseconds()
	// Only a node shows whether the clock was set while the agent was off. If that went unnoticed, the record begins again.
	if l.clockChecked.Load() {
		if t = t.datedUpTo(now); t.Since > now {
			t = t.begun(started)
		}
	}
	if p != nil && !l.freshness.isBehind() {
		turn := gate.Turn{
			Agent: l.Self.Number(), Agents: len(l.unrevokedOtherAgents()) + 1, Copied: l.copiedTotals, Apart: l.freshness.isApart() || l.otherRecounts,
			Since: t.Since, OtherSince: l.otherSince,
		}
		if known, ok := l.Told.OtherKnownFor(clock.Now()); ok {
			turn.OtherKnownSince = new(now - known.Milliseconds())
		}
		// An old disk looks like a restart. Only the other agent has the totals since, and only a receipt shows that there are none.
		if settled := record == told.Confirmed || record != told.Unsure && !l.freshness.isCopying(); !settled {
			turn.Since = max(turn.Since, started)
		}
		t = t.with(l.evidence.newTotals(l.memory(p), t.Totals, turn), l.evidence.unreported(p))
	}
	if reported, changed := l.evidence.takeReported(now); changed {
		t = new(*t)
		t.Reported = reported
	}
	return l.saveTotals(t)
}

// checkRecord begins the record again if it may lack totals that have left, and returns what is known of it. It needs the turn.
func (l *Ledger) checkRecord() told.Record {
	t, record := l.totals.Load(), l.Told.Record()
	if serial := l.Told.Serial(); record == told.Old || serial > t.Serial {
		t = new(*t)
		t.Serial = serial
		if record == told.Old {
			t.Since = notBegun
		}
		_ = l.saveTotals(t) // maintain tries again
	}
	return record
}

func (l *Ledger) saveTotals(t *totals) (err error) {
	if t != l.savedTotals {
		err = durable.Save(l.totalsPath(), totalsFormat, t)
	}
	if err == nil {
		l.savedTotals = t
	}
	l.Told.Reached(t.Serial)
	l.totals.Store(t) // a full disk must not hide a loss from HQ
	l.Told.Published.Set(t.Serial)
	return err
}

// copyTotals takes the other agent's record, which is on that one's disk. It needs the turn.
func (p *puller) copyTotals(got page) error {
	p.otherRecounts = got.Recounting
	if !got.More {
		defer p.Told.Copied(clock.Now())
	}
	if got.Totals == nil {
		return nil
	}
	other, err := decodeTotals(got.Totals)
	if err == nil {
		if own := other.Redated(func(at int64) int64 { return at + p.otherBehind.Milliseconds() }); own != nil {
			other = own
		}
		p.copiedTotals, p.totalsRevision = other, got.TotalsRevision
		_ = p.saveTotals(p.totals.Load().with(other, p.evidence.unreported(p.plan.Load()))) // maintain tries again
	}
	return err
}

func (e *evidence) newTotals(m *fence.Memory, record gate.Totals, turn gate.Turn) gate.Totals {
	e.mu.Lock()
	defer e.mu.Unlock()
	news := gate.Totals{}
	for _, model := range e.names(m.Plan) {
		if watch := e.models[model]; watch.due(&watch.totalled, model, m) {
			for _, r := range e.toReport(m, model) {
				watch.AddTotals(news, r.Release, record, turn)
			}
		}
	}
	return news
}
