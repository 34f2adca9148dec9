package ledger

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/coverage"
)

// A recall takes weeks. So when a block with a pass of a withdrawn version leaves the log of records, it goes to that
// version's hold, which is a log too.
const (
	day     = 24 * time.Hour
	holdFor = 90 * day
)

func (l *Ledger) holdDir(v plan.Version) string { return filepath.Join(l.Dir, holdsName, string(v)) }

func (l *Ledger) openHolds() error {
	folders, err := os.ReadDir(l.holdDir(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for i := 0; err == nil && i < len(folders); i++ {
		if v, malformed := plan.ParseVersion(folders[i].Name()); malformed == nil && folders[i].IsDir() {
			l.holds[v], err = seglog.Open(l.holdDir(v), segmentSize)
		}
	}
	return err
}

// withdrawn returns the versions that HQ or the plant has rolled back.
func (l *Ledger) withdrawn() map[plan.Version]bool {
	all := map[plan.Version]bool{}
	for v, life := range l.history.Versions {
		if life.Withdrawn != 0 {
			all[v] = true
		}
	}
	for _, v := range l.Withdrawn() {
		all[v] = true
	}
	return all
}

// passesIn returns the time that each version's passes in a block may span.
func (l *Ledger) passesIn(h part.Header, records []part.Record) map[plan.Version]part.Gap {
	spans := map[plan.Version]part.Gap{}
	for i := range records {
		r := &records[i]
		if r.Reject || r.Version == "" {
			continue
		}
		span, ok := spans[r.Version]
		if !ok || r.Time.Before(span.From) {
			span.From = r.Time
		}
		if !ok || r.Time.After(span.To) {
			span.To = r.Time
		}
		spans[r.Version] = span
	}
	wrong := l.clockError(h.Node, h.Boot, coverage.PointOf(h))
	for v, span := range spans {
		from, _ := wrong.Span(span.From)
		_, to := wrong.Span(span.To)
		if wrong.Unknown {
			to = l.Now().UTC()
		}
		spans[v] = part.Gap{From: from, To: to}
	}
	return spans
}

func (l *Ledger) hold(v plan.Version, blocks [][]byte) error {
	if l.holds[v] == nil {
		log, err := seglog.Open(l.holdDir(v), segmentSize)
		if err != nil {
			return err
		}
		l.holds[v] = log
	}
	if err := l.holds[v].Append(blocks...); err != nil {
		return err
	}
	err := l.holds[v].Sync()
	l.history.HoldEnds[v] = ends(l.holds[v])
	return err
}

// checkHolds notices a hold that has lost a file, or the end of one.
func (l *Ledger) checkHolds() {
	for v, want := range l.history.HoldEnds {
		var have []seglog.Position
		if hold := l.holds[v]; hold != nil {
			have = ends(hold)
		}
		missing := func(end seglog.Position) bool {
			return !slices.ContainsFunc(have, func(p seglog.Position) bool { return p.Tag == end.Tag && p.Offset >= end.Offset })
		}
		if slices.ContainsFunc(want, missing) {
			l.loseHeld(v)
			l.history.HoldEnds[v] = have
		}
	}
}

// loseHeld notes that some held passes of the version are gone, of which nothing more is known.
func (l *Ledger) loseHeld(v plan.Version) {
	l.history.noteExpired(v, time.Time{}, time.Time{})
}

// giveUp notes the gap that the version's trace has without the blocks.
func (l *Ledger) giveUp(v plan.Version, blocks [][]byte) {
	var decoder part.Decoder
	for _, block := range blocks {
		h, records, err := decoder.Decode(block)
		if err != nil {
			l.loseHeld(v)
		} else if passes, ok := l.passesIn(h, records)[v]; ok {
			l.history.noteExpired(v, passes.From, passes.To)
		}
	}
}

// copyHeld takes blocks from another agent's holds.
func (l *Ledger) copyHeld(blocks [][]byte) error {
	var news [][]byte
	for _, block := range blocks {
		if h, err := part.DecodeHeader(block); err == nil && !l.state.Stored.Has(h) {
			news = append(news, block)
		}
	}
	if len(news) == 0 {
		return nil
	}
	p, err := l.currentPlan() // which says what to hold
	if err != nil {
		return err
	}
	l.learn(p)
	return l.retire(news)
}

// expireHolds drops what is too old or has been released. Past the holds' budget, the oldest of all segments goes.
func (l *Ledger) expireHolds(limits limits) (err error) {
	var size int64
	var eldest plan.Version
	longest := time.Duration(-1)
	for v, log := range l.holds {
		size += log.Size()
		if oldest, ok := log.Oldest(); ok && l.ageOf(holdsName+string(v), oldest) > longest {
			eldest, longest = v, l.ageOf(holdsName+string(v), oldest)
		}
	}
	for v, log := range l.holds {
		retention := holdFor
		if l.history.isReleased(v) {
			retention = 0
		}
		drop := func(oldest seglog.Segment) error { return l.dropHeld(v, oldest) }
		err = errors.Join(err, l.expireLog(holdsName+string(v), log, retention, size > limits.holds && v == eldest, drop))
	}
	return err
}

func (l *Ledger) dropHeld(v plan.Version, oldest seglog.Segment) error {
	for entry, err := range l.holds[v].ReadSegment(oldest) {
		if err != nil {
			return err
		}
		l.giveUp(v, [][]byte{entry.Data})
	}
	l.history.HoldEnds[v] = slices.DeleteFunc(ends(l.holds[v]), func(end seglog.Position) bool { return end == oldest.End })
	l.history.revision = rand.Uint64()
	// The history comes first: without it, the trace would vouch for what is gone.
	if err := l.saveHistory(); err != nil {
		return err
	}
	return l.holds[v].Drop()
}
