package ledger

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/platform/durable"
)

// An era is the boots whose starts are known to be by one clock. Each start of the agent begins one, since its clock may
// have been set while it was off. A boot that has run on, or the other agent, then shows by how much, which links the eras.
//
// Verdicts are counted without waiting for that. If the link shows a step, the index goes back to a snapshot from before
// them, and the logs are replayed as after a crash.

// era is a number that rises by two with each start of the agent.
type era uint64

// previous is the era of the agent's last run.
func (e era) previous() era { return e - 2 }

// copied is the era of the other agent's starts that nothing links to this agent's.
func (e era) copied() era { return e - 1 }

const (
	snapshotName = "index-snapshot"
	// snapshotLife bounds the room that a snapshot's files keep. A later step costs a rebuild.
	snapshotLife = day
)

// snapshot describes a copy of the index from before any era after Era had a verdict. Taken is a value of the state's Age.
type snapshot struct {
	Era   era           `json:"era"`
	Taken time.Duration `json:"taken"`
}

func (h *history) beginEra() {
	h.present = slices.Max(slices.AppendSeq([]era{0}, maps.Values(h.Eras))) + 2
}

func (h *history) bootsOf(from, to era) (boots []uint64) {
	for boot := range h.Starts {
		if e := h.Eras[boot]; e >= from && e <= to {
			boots = append(boots, boot)
		}
	}
	return boots
}

func (h *history) hasEra(e era) bool { return len(h.bootsOf(e, e)) > 0 }

// expectEra must come before a new boot is given to the era. It needs the turn.
func (l *Ledger) expectEra(e era) {
	h := l.history
	indexed, previous := h.present, h.present.previous()
	if h.hasEra(previous) {
		indexed = previous
	}
	if e == indexed || h.Snapshot != nil && h.Snapshot.Era == previous {
		return
	}
	h.Snapshot, h.revision = &snapshot{previous, l.state.Age}, rand.Uint64()
	if err := l.linkFolder(indexName, snapshotName); err != nil {
		slog.Debug("take a snapshot of the index", "error", err)
		l.dropSnapshot()
	}
}

func (h *history) addBoot(boot uint64, start time.Time, e era) {
	set(h, h.Starts, boot, start)
	h.Eras[boot], h.newStarts = e, append(h.newStarts, boot)
}

// link makes a boot's era a part of the present one, given its start by the present clock. It needs the turn.
func (l *Ledger) link(boot uint64, start time.Time) {
	h := l.history
	linked, step := h.Eras[boot], start.Sub(h.Starts[boot])
	switch {
	case linked == h.present:
		return
	case !h.hasEra(h.present):
		h.stepClock(step)
	case step.Abs() > leastStep:
		from := linked
		if h.Snapshot == nil || linked <= h.Snapshot.Era { // the snapshot's parts must keep their times on the steady clock
			from, h.Stepped = 0, h.Stepped+step
		}
		h.moveStarts(h.bootsOf(from, linked), step)
		h.Misdated = true
		l.freshness.setBehind(replaying, true)
		if h.Snapshot == nil || linked < h.Snapshot.Era {
			l.dropSnapshot()
		}
	}
	for _, boot := range h.bootsOf(linked, linked) {
		set(h, h.Eras, boot, h.present)
	}
}

// mergeStarts takes the starts that only another agent has, and the links that only it has seen. It needs the turn.
func (l *Ledger) mergeStarts(other *history) {
	l.followClock()
	h := l.history
	common, found := l.commonBoot(other)
	ahead := beyondSlack(h.Starts[common].Sub(other.Starts[common]))
	// The latest boots come first, since the agents' clocks have drifted least since those.
	boots := slices.SortedFunc(maps.Keys(other.Starts), func(a, b uint64) int { return other.Starts[b].Compare(other.Starts[a]) })
	expected := map[era]bool{}
	for _, boot := range boots {
		start, e := other.Starts[boot].Add(ahead), h.present.copied()
		if found && other.Eras[boot] == other.Eras[common] {
			e = h.Eras[common]
		}
		if h.Starts[boot].IsZero() {
			if !expected[e] {
				l.expectEra(e)
				expected[e] = true
			}
			h.addBoot(boot, start, e)
		} else if e == h.present && other.Eras[boot] != 0 { // release 3 stored no eras
			l.link(boot, start)
		}
	}
}

// commonBoot returns the boot by which to compare two agents' clocks: a running one, or else the latest that both have.
func (l *Ledger) commonBoot(other *history) (latest uint64, found bool) {
	for _, boot := range l.heard {
		if _, ok := other.Starts[boot]; ok && (!found || other.Eras[boot] > other.Eras[latest]) {
			latest, found = boot, true
		}
	}
	if found {
		return latest, true
	}
	var start time.Time
	for boot := range other.Starts {
		if l.history.Starts[boot].After(start) {
			latest, start = boot, l.history.Starts[boot]
		}
	}
	return latest, !start.IsZero()
}

// restoreSnapshot puts the snapshot in the place of an index that has been cleared. Without one, the index is rebuilt.
func (l *Ledger) restoreSnapshot() error {
	h := l.history
	slog.Warn("this agent's clock was set while it was off; counting the parts since then again")
	if h.Snapshot != nil && l.linkFolder(snapshotName, indexName) != nil {
		if err := l.index.Clear(); err != nil {
			return err
		}
	}
	h.Misdated, h.revision = false, rand.Uint64()
	return nil
}

// expireSnapshot drops one that no link can need, or that may keep room which the disk lacks. It needs the turn.
func (l *Ledger) expireSnapshot() {
	h := l.history
	if h.Snapshot == nil || h.Misdated {
		return
	}
	free := l.free(l.Dir)
	if len(h.bootsOf(h.Snapshot.Era, h.present.copied())) == 0 || (l.state.Age-h.Snapshot.Taken).Abs() > snapshotLife || free >= 0 && free < modelRoom {
		l.dropSnapshot()
	}
}

func (l *Ledger) dropSnapshot() {
	l.history.Snapshot, l.history.revision = nil, rand.Uint64()
	_ = os.RemoveAll(filepath.Join(l.Dir, snapshotName)) // nothing reads what is left, and the next snapshot replaces it
}

// linkFolder copies one of the ledger's folders by hard links. The index never changes a file that it has saved.
func (l *Ledger) linkFolder(from, to string) error {
	from, to = filepath.Join(l.Dir, from), filepath.Join(l.Dir, to)
	files, err := os.ReadDir(from)
	if err := errors.Join(err, os.RemoveAll(to), durable.MkdirAll(to)); err != nil {
		return err
	}
	for _, file := range files {
		err := os.Link(filepath.Join(from, file.Name()), filepath.Join(to, file.Name()))
		if err != nil && !errors.Is(err, os.ErrNotExist) { // a merge may just have renamed its output
			return err
		}
	}
	return durable.Sync(to)
}
