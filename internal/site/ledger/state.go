package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
	"kestrel/internal/site/ledger/index"
)

const (
	// These bound the replay after a crash, and the memory for index entries.
	saveEvery  = time.Minute
	maxUnsaved = 100_000
)

// state is what the ledger derives from its logs, besides the index and the evidence.
type state struct {
	// Records and Labels are how far the logs are covered.
	Records seglog.Position `json:"records"`
	Labels  seglog.Position `json:"labels"`
	// Counted has the blocks that are in the counts. Uncounted, while those lag, is where the others begin.
	Counted   coverage.Map     `json:"counted"`
	Uncounted *seglog.Position `json:"uncounted,omitempty"`
	// Forgotten is the Age up to which the index has given up unlabelled parts before their time, or zero.
	Forgotten time.Duration `json:"forgotten,omitempty"`
	// SeededAt is the Age at which the index was copied. Its parts may be in any file that had been begun by then.
	SeededAt time.Duration `json:"seeded_at,omitempty"`
	// Name is random for each index that is built. Holes is the logs' damage that the state allows for.
	Name  uint64        `json:"name,omitempty"`
	Holes []seglog.Hole `json:"holes,omitempty"`
	// Stored has the blocks in the log of records, and those that the history has as dropped.
	Stored coverage.Map `json:"stored"`
	// Entries has those of the log of labels, and Seeded those that the index had when it was copied.
	Entries entrySet `json:"entries"`
	Seeded  entrySet `json:"seeded,omitempty"`
	// FromNodes is how far the labels that each node holds are here, and Pulled how far each other agent's logs are, by address.
	FromNodes map[fleet.NodeID]seglog.Position `json:"held"`
	Pulled    map[string]positions             `json:"pulled"`
	Lines     map[fleet.LineID]*lineState      `json:"lines"`
	// Services has what each version has done, for the report on its rollback.
	Services map[plan.Version]*service `json:"services,omitempty"`
	// InServices has the blocks that an earlier release had counted in Services, until the index has been rebuilt.
	InServices coverage.Map `json:"in_services,omitempty"`
	// Unmatched counts the labels that fit no part, by the Unix minute in which they came.
	Unmatched map[int64]int `json:"unmatched"`
	// Age is the agent's running time, summed over its restarts. Ended has its value at the end of each file.
	Age   time.Duration            `json:"age"`
	Ended map[string]time.Duration `json:"ended"`
	// Cut is set once records have been deleted before their time.
	Cut *cut `json:"cut,omitempty"`
}

// checkpoint is what is saved with the index, in its catalogue.
type checkpoint struct {
	state
	// LabelEnds and RecordEnds have the end of each file, which shows one that is gone or cut short between two entries.
	LabelEnds  []seglog.Position `json:"label_ends,omitempty"`
	RecordEnds []seglog.Position `json:"record_ends,omitempty"`
	Evidence   json.RawMessage   `json:"evidence"`
	// History names the history that knows what was in the blocks that Stored has and the log no longer does.
	History uint64 `json:"history,omitempty"`
	// Seed is set in a seed, and has the clocks of the ledger that it is from.
	Seed *history `json:"seed,omitempty"`
}

func newCheckpoint() checkpoint {
	return checkpoint{Evidence: []byte("null"), state: state{
		Stored: coverage.Map{}, Counted: coverage.Map{}, Entries: entrySet{}, FromNodes: map[fleet.NodeID]seglog.Position{}, Pulled: map[string]positions{},
		Lines: map[fleet.LineID]*lineState{}, Unmatched: map[int64]int{}, Ended: map[string]time.Duration{},
	}}
}

// load takes up the last checkpoint, and replays what the logs have gained since.
func (l *Ledger) load(ctx context.Context) error {
	l.meetDamage(ctx)
	err := l.readCheckpoint()
	if errors.Is(err, index.ErrDamaged) {
		slog.Warn("rebuilding the index of parts from the stored records and labels", "error", err)
		l.rebuild = true
		err = l.readCheckpoint()
	}
	if err != nil {
		return err
	}
	l.freshness.begin(l.otherAgents)
	l.agedAt = clock.Now()
	l.age()
	l.roomyAt = l.state.Age
	// Saving is left to maintain, so that an agent with a full disk can still trace, and make room.
	l.saveSoon = true
	anew := l.state.Records == seglog.Position{} && l.state.Labels == seglog.Position{}
	l.restored = nil
	l.fallBehind()
	if err := l.takeStock(ctx); err != nil {
		return err
	}
	if err := l.mergeReplaced(); err != nil {
		return err
	}
	// The index keeps every label, and may have to forget the oldest parts. So each label must be there when its part comes.
	if err := l.replayLabels(ctx); err != nil {
		return err
	}
	if err := l.countSome(ctx, l.countAtOnce); err != nil {
		return err
	}
	if anew {
		l.state.Holes, l.lostLabels = append(l.state.Holes, l.labels.TakeHoles()...), false
	}
	l.noteLostRecords()
	if l.lostRecords {
		return l.takeStock(ctx)
	}
	return nil
}

// takeStock notes the blocks that the log has gained since the checkpoint. After a loss it notes all anew, so that traces
// name what is missing, and the other machines are asked for it. The counts stay as they are.
func (l *Ledger) takeStock(ctx context.Context) error {
	knewDropped := l.state.Stored.Lacking(l.history.Dropped) == 0
	l.noteLostRecords()
	if l.lostRecords {
		l.state.Stored, l.state.Records, l.state.Holes = coverage.Map{}, seglog.Position{}, append(l.state.Holes, l.newHoles...)
		clear(l.state.Pulled)
	}
	gained, err := l.records.Blocks(ctx, l.state.Records, l.state.Holes)
	if err != nil {
		return err
	}
	l.state.Stored.Merge(gained)
	l.state.Records, l.lostRecords, l.newHoles = l.records.End(), false, nil
	// This comes last, since a restored backup can have blocks that had been dropped.
	if l.state.Stored.Merge(l.history.Dropped) && !knewDropped && (l.state.InServices == nil || l.state.InServices.Merge(l.history.Dropped)) {
		l.noteUncounted()
	}
	return nil
}

func (l *Ledger) readCheckpoint() error {
	if l.rebuild || l.history.Misdated {
		if err := l.index.Clear(); err != nil {
			return err
		}
		l.rebuild = false
	}
	if l.history.Misdated {
		if err := l.restoreSnapshot(); err != nil {
			return err
		}
	}
	age := l.savedAge()
	data, err := l.index.Load()
	if err != nil {
		return err
	}
	saved := newCheckpoint()
	if data == nil {
		saved.Name = rand.Uint64()
		if l.state.Ended != nil { // damage does not start the retention again
			saved.Age, saved.Ended, saved.Cut = l.state.Age, l.state.Ended, l.state.Cut
		}
		if l.state.InServices != nil && l.state.Name == 0 {
			saved.Services, saved.InServices = l.state.Services, l.state.InServices
		}
	} else if err := json.Unmarshal(data, &saved); err != nil {
		return fmt.Errorf("%w: %w", index.ErrDamaged, err)
	}
	if err := l.evidence.UnmarshalJSON(saved.Evidence); err != nil {
		return fmt.Errorf("%w: %w", index.ErrDamaged, err)
	}
	if saved.Seed != nil {
		if l.state.Stored == nil {
			l.state = newCheckpoint().state
			l.state.Name = rand.Uint64()
		}
		l.adoptSeed(&saved)
		return nil
	}
	if saved.History != 0 && saved.History != l.history.Name {
		return fmt.Errorf("%w: the history has been replaced, as by a backup's", index.ErrDamaged)
	}
	if !l.labels.Reaches(append(saved.LabelEnds, saved.Labels)...) {
		return fmt.Errorf("%w: it covers more labels than their log holds", index.ErrDamaged)
	}
	if passedOver(endsOf(l.records.Files()), saved.Records, saved.RecordEnds) || passedOver(l.labelEnds(), saved.Labels, saved.LabelEnds) {
		return fmt.Errorf("%w: the logs have gained earlier files, as from a backup", index.ErrDamaged)
	}
	saved.Age = max(saved.Age, age)
	l.state, l.lostRecords = saved.state, l.lostRecords || !l.records.Has(saved.RecordEnds...)
	return nil
}

// passedOver reports whether a replay from the position would skip a segment that the checkpoint does not know.
func passedOver(ends []seglog.Position, from seglog.Position, known []seglog.Position) bool {
	return slices.ContainsFunc(ends, func(end seglog.Position) bool {
		same := func(p seglog.Position) bool { return p.Segment == end.Segment && p.Tag == end.Tag }
		return end.Segment <= from.Segment && !same(from) && !slices.ContainsFunc(known, same)
	})
}

func (l *Ledger) replayLabels(ctx context.Context) error {
	for l.state.Labels != l.labels.End() {
		labels, next, err := part.LoadLabels(l.labels, l.state.Labels)
		if err == nil {
			err = l.countLabels(labels, next)
		}
		if err != nil {
			return err
		}
		l.state.Labels = next
		if err := errors.Join(l.makeRoom(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// makeRoom saves a checkpoint if too much is unsaved. It keeps the index within its limit, also during a rebuild.
func (l *Ledger) makeRoom() error {
	if l.index.Unsaved() < maxUnsaved {
		return nil
	}
	if l.run == 0 {
		l.status.Store(&health.Ledger{Rebuilding: true})
	}
	l.age()
	return errors.Join(l.save(), l.expireIndex(l.limits()))
}

func endsOf(files []archive.File) (ends []seglog.Position) {
	for _, f := range files {
		ends = append(ends, f.End)
	}
	return ends
}

// written leaves out the files that are empty. Those are not synced, so a power cut may take them.
func written(files []archive.File) []archive.File {
	return slices.DeleteFunc(files, func(f archive.File) bool { return f.Size == 0 })
}

func (l *Ledger) labelFiles() (files []archive.File) {
	for _, s := range l.labels.Segments() {
		files = append(files, archive.File{End: s.End, Size: s.End.Offset})
	}
	return files
}

func (l *Ledger) labelEnds() []seglog.Position { return endsOf(written(l.labelFiles())) }

func (l *Ledger) save() error {
	l.date(recordsName, l.records.Files()) // no later than the index dates their parts, or lastForgotten would miss some
	// These come first, or after a power cut the checkpoint could vouch for records that are nowhere.
	if err := errors.Join(l.records.Sync(), l.saveHistory()); err != nil {
		return err
	}
	l.evidence.tidy(l.plan.Load(), l.Now())
	evidence, err := l.evidence.MarshalJSON()
	if err != nil {
		return err
	}
	data, err := json.Marshal(checkpoint{state: l.state, LabelEnds: l.labelEnds(), RecordEnds: endsOf(l.records.Files()), Evidence: evidence, History: l.history.Name})
	if err != nil {
		return err
	}
	return l.index.Save(data)
}
