package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/join"
)

// entrySet has the entries that the log of labels has or has had, as runs of numbers by origin. It outlasts the index's
// values and the log's files, so an entry that comes back from another machine is never taken for news.
type entrySet map[uint64][]numbers

// numbers are consecutive, with both ends included. Those of one origin are in order, and never touch.
type numbers struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// reaching returns the index of the first run that ends at the number or later.
func reaching(runs []numbers, n uint64) int {
	i, _ := slices.BinarySearchFunc(runs, n, func(r numbers, n uint64) int { return cmp.Compare(r.Last, n) })
	return i
}

func (s entrySet) has(id part.EntryID) bool {
	runs := s[id.Origin]
	i := reaching(runs, id.Number)
	return i < len(runs) && runs[i].First <= id.Number
}

// last returns an origin's highest number, or zero.
func (s entrySet) last(origin uint64) uint64 {
	if runs := s[origin]; len(runs) > 0 {
		return runs[len(runs)-1].Last
	}
	return 0
}

// add ignores the zero ID of a label from releases 1 to 3.
func (s entrySet) add(id part.EntryID) {
	if id.Origin != 0 {
		s.addRun(id.Origin, numbers{id.Number, id.Number})
	}
}

func (s entrySet) addRun(origin uint64, run numbers) {
	runs := s[origin]
	from := reaching(runs, run.First-1)
	to := from
	for ; to < len(runs) && runs[to].First <= run.Last+1; to++ {
		run = numbers{min(run.First, runs[to].First), max(run.Last, runs[to].Last)}
	}
	s[origin] = slices.Replace(runs, from, to, run)
}

func (s entrySet) merge(other entrySet) {
	for origin, runs := range other {
		for _, run := range runs {
			s.addRun(origin, run)
		}
	}
}

// nextID needs the turn. No number is given twice, even if its entry fails to be stored: it may have reached the log.
func (l *Ledger) nextID() part.EntryID {
	l.numbered = max(l.numbered, l.state.Entries.last(l.run))
	l.numbered++
	return part.EntryID{Origin: l.run, Number: l.numbered}
}

// pathLastNumber, between a plant's agents, takes an origin and gives its highest number there.
const pathLastNumber = "/parts/v1/last-number"

func (l *Ledger) serveLastNumber(ctx context.Context, _ pki.Name, origin uint64) (last uint64, _ error) {
	err := l.withTurn(ctx, func() error { last = l.state.Entries.last(origin); return nil })
	return last, err
}

// checkNotPutBack fails while another agent has more of this run's entries than this one. A virtual machine that is put back
// with its memory goes on with its run, and its corrections would give way to the earlier ones that it has forgotten.
// sure is false if some machine that may have such entries cannot be asked.
func (l *Ledger) checkNotPutBack(ctx context.Context) (sure bool, _ error) {
	var run, theirs uint64
	if err := l.withTurn(ctx, func() error { run = l.run; return nil }); err != nil || l.freshness.isApart() {
		return false, err
	}
	asking, cancel := context.WithTimeout(ctx, copyHedge)
	defer cancel()
	sure = len(l.otherAgents) > 0
	for _, other := range l.otherAgents {
		last, err := rpc.Call[uint64](asking, l.Client, other, pathLastNumber, run)
		theirs, sure = max(theirs, last), sure && err == nil
	}
	return sure, l.withTurn(ctx, func() error {
		if theirs > l.state.Entries.last(run) {
			return errors.New("this site agent has been put back to an earlier state, and is copying the labels that it has lost")
		}
		return nil
	})
}

// idsApart numbers a batch under an origin of its own, so that no entry from a time that was undone can claim to know them.
// The origin has the run's short name, and the clock's nanoseconds, which unlike a random number are not put back.
func (l *Ledger) idsApart() func() part.EntryID {
	id := part.EntryID{Origin: uint64(clock.Now())<<32 | uint64(part.Run(l.run))}
	id.Number = l.state.Entries.last(id.Origin)
	return func() part.EntryID {
		id.Number++
		return id
	}
}

// isIn reports whether one of the sets has an entry with an ID.
func (l *Ledger) isIn(e part.Entry, sets ...entrySet) (bool, error) {
	if !slices.ContainsFunc(sets, func(s entrySet) bool { return s.has(e.ID) }) {
		return false, nil
	}
	clashes, err := join.Clashes(l.index, e)
	return !clashes, err
}

// unknown returns one of each entry that the log has never had.
func (l *Ledger) unknown(entries []part.Entry) ([]part.Entry, error) {
	var news []part.Entry
	for _, e := range entries {
		if had, err := l.isIn(e, l.state.Entries); err != nil {
			return nil, err
		} else if !had {
			news = append(news, e)
		}
	}
	return join.Unknown(l.index, news)
}

// admitLabels is addLabels for entries that have not been acknowledged yet, and so can still be refused.
func (l *Ledger) admitLabels(entries []part.Entry) error {
	if l.tooFullForLabels() {
		return errors.New("this site agent has no room for more labels")
	}
	return l.addLabels(entries)
}

// addLabels syncs the entries that the log lacks, and then counts them. So a label in the index is always on disk.
func (l *Ledger) addLabels(entries []part.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if l.state.Labels != l.labels.End() { // a sync has failed, and has left entries that nothing has counted
		if err := l.labels.Sync(); err != nil {
			return err
		}
		if err := l.replayLabels(context.Background()); err != nil {
			return err
		}
	}
	news, err := l.unknown(entries)
	if err = errors.Join(err, l.checkFolder()); err != nil || len(news) == 0 {
		return err
	}
	if err := l.makeRoom(); err != nil {
		return err
	}
	if err := part.SaveLabels(l.labels, news); err != nil {
		return err
	}
	if err := l.countLabels(news, l.labels.End()); err != nil {
		return err
	}
	l.state.Labels = l.labels.End()
	return nil
}

// countLabels takes entries that are in the log, between the state's position and the given one.
func (l *Ledger) countLabels(entries []part.Entry, end seglog.Position) error {
	if err := l.restoreParts(entries); err != nil {
		return err
	}
	l.counting.Lock()
	defer l.alarms.noteLabels()
	defer l.counting.Unlock()
	for _, e := range entries {
		if err := l.noteSegments(e.Part, l.state.Labels.Segment, end.Segment); err != nil {
			return err
		}
		counted, err := l.isIn(e, l.state.Entries, l.state.Seeded) // a restored backup repeats entries
		if err == nil {
			err = l.recallStored(e)
		}
		if err == nil && !counted {
			err = l.joiner(l.lineOf(e.Label)).Label(e)
		}
		if err != nil {
			return err
		}
		l.state.Entries.add(e.ID)
	}
	return nil
}
