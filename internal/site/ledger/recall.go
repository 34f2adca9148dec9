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
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
)

// Recalling a bad version's parts takes weeks. So when a block with a pass of a withdrawn version leaves the log of records, it goes to that
// version's recall, which is a log too.
const (
	day       = 24 * time.Hour
	recallFor = 90 * day
)

// recall is one version's. Its fields need the turn.
type recall struct {
	*archive.Log
	// has is the blocks that are known to be in it. mending says that it has asked for all that the others have.
	has     coverage.Map
	mending bool
	// holes is the damage that has been met since the agent started, and mended that for which it has been copied again.
	holes, mended []seglog.Hole
}

// noteHoles returns all damage that has been met in the segments that the recall still has.
func (h *recall) noteHoles() []seglog.Hole {
	for _, hole := range h.TakeHoles() {
		if !hole.Within(h.holes) {
			h.holes = append(h.holes, hole)
		}
	}
	h.holes = slices.DeleteFunc(h.holes, func(hole seglog.Hole) bool { return !h.Has(hole.End) })
	return slices.Clone(h.holes)
}

func (l *Ledger) openRecall(v plan.Version) error {
	if l.recalls[v] != nil {
		return nil
	}
	log, err := archive.Open(l.recallDir(v), segmentSize)
	if err == nil {
		l.recalls[v] = &recall{Log: log, has: coverage.Map{}}
	}
	return err
}

func (l *Ledger) recallDir(v plan.Version) string {
	return filepath.Join(l.Dir, recallsName, string(v))
}

func (l *Ledger) openRecalls() error {
	folders, err := os.ReadDir(l.recallDir(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for i := 0; err == nil && i < len(folders); i++ {
		if v, malformed := plan.ParseVersion(folders[i].Name()); malformed == nil && folders[i].IsDir() {
			err = l.openRecall(v)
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

// keepForRecall adds the blocks that it has not added before, so it may be tried again.
func (l *Ledger) keepForRecall(v plan.Version, blocks [][]byte) error {
	if err := l.openRecall(v); err != nil {
		return err
	}
	hold := l.recalls[v]
	for _, block := range blocks {
		if h, err := part.DecodeHeader(block); err == nil && !hold.has.Has(h) {
			if err := hold.Append(block); err != nil {
				return err
			}
			hold.has.Add(h, nil)
		}
	}
	err := hold.Sync()
	l.history.RecallEnds[v], l.history.revision = endsOf(written(hold.Files())), rand.Uint64()
	return err
}

// checkRecalls notices a recall that has lost a file, or the end of one.
func (l *Ledger) checkRecalls() {
	for v, want := range l.history.RecallEnds {
		if l.openRecall(v) != nil {
			l.loseRecall(v)
		} else if hold := l.recalls[v]; !hold.Has(want...) {
			l.loseRecall(v)
			l.history.RecallEnds[v] = endsOf(written(hold.Files()))
		}
	}
}

// loseRecall notes that some held passes of the version are gone, of which nothing more is known.
func (l *Ledger) loseRecall(v plan.Version) {
	l.history.noteExpired(v, time.Time{}, time.Time{})
}

func (h *history) hasLostRecall(v plan.Version) bool {
	return h.Expired[v] == part.Gap{Cause: part.Expired} && !h.isReleased(v)
}

// copyRecall takes blocks from another agent's recall of the version.
func (l *Ledger) copyRecall(v plan.Version, blocks [][]byte) error {
	if len(blocks) == 0 {
		return nil
	} else if _, err := plan.ParseVersion(string(v)); err != nil {
		return err
	}
	var news, dropped, logged [][]byte
	for _, block := range blocks {
		switch h, err := part.DecodeHeader(block); {
		case err != nil:
		case l.history.Dropped.Has(h):
			if hold := l.recalls[v]; hold == nil || !hold.has.Has(h) {
				dropped = append(dropped, block)
			}
		case l.lacks(h):
			news = append(news, block)
		case l.state.Stored.Has(h):
			logged = append(logged, block)
		}
	}
	// This agent has lost these, or has let them expire before it heard of the rollback.
	if len(dropped) > 0 && !l.history.isReleased(v) {
		if err := l.keepForRecall(v, dropped); err != nil {
			return err
		}
	}
	if len(news)+len(logged) == 0 {
		return nil
	}
	p, err := l.currentPlan() // which says what to keep
	if err != nil {
		return err
	}
	l.learn(p)
	if !l.withdrawn()[v] && !l.history.isReleased(v) {
		// The other agent has heard of the rollback first.
		if err := l.keepForRecall(v, slices.Concat(news, logged)); err != nil {
			return err
		}
	}
	if err := l.keepLoggedForRecall(logged); err != nil || len(news) == 0 {
		return err
	}
	l.history.Skips++
	return l.retire(news)
}

// keepLoggedForRecall keeps blocks that are still in the log of records. Once the other agent's history has them as dropped, the
// index vouches for them whatever becomes of that log.
func (l *Ledger) keepLoggedForRecall(blocks [][]byte) (err error) {
	var decoder part.Decoder
	withdrawn, toHold := l.withdrawn(), map[plan.Version][][]byte{}
	for _, block := range blocks {
		h, records, err := decoder.Decode(block)
		if err != nil {
			continue
		}
		for v := range l.passesIn(h, records) {
			if hold := l.recalls[v]; withdrawn[v] && !l.history.isReleased(v) && (hold == nil || !hold.has.Has(h)) {
				toHold[v] = append(toHold[v], block)
			}
		}
	}
	for v, blocks := range toHold {
		err = errors.Join(err, l.keepForRecall(v, blocks))
	}
	return err
}

// expireRecalls drops what is too old or has been released.
func (l *Ledger) expireRecalls() (err error) {
	for v, hold := range l.recalls {
		retention := recallFor
		if l.history.isReleased(v) {
			retention = 0
		}
		// A full disk fails the rotation, and only a drop can cure that.
		err = errors.Join(err, hold.RotateAfter(segmentTime(retention)))
		if oldest, due := l.due(recallsName+string(v), hold.Files(), retention); due {
			err = errors.Join(err, l.dropRecall(v, oldest))
		}
	}
	return err
}

func (l *Ledger) dropRecall(v plan.Version, oldest archive.File) error {
	name, hold := recallsName+string(v), l.recalls[v]
	blocks, read, err := l.expiring[name].readOn(hold.Log, oldest)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		if h, records, err := l.decoder.Decode(block); err != nil {
			l.loseRecall(v)
		} else if passes, ok := l.passesIn(h, records)[v]; ok {
			l.history.noteExpired(v, passes.From, passes.To)
		}
	}
	l.expiring[name] = read
	if read.next != oldest.End {
		return nil
	}
	l.history.RecallEnds[v] = slices.DeleteFunc(endsOf(written(hold.Files())), func(end seglog.Position) bool { return end == oldest.End })
	l.history.revision = rand.Uint64()
	// The history comes first: without it, the trace would vouch for what is gone.
	if err := l.saveHistory(); err != nil {
		return err
	}
	return hold.Drop(oldest)
}
