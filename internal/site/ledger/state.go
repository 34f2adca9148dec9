package ledger

import (
	"cmp"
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
	// Name is random for each index that is built, and Holes is the damage that the logs had then.
	Name  uint64        `json:"name,omitempty"`
	Holes []seglog.Hole `json:"holes,omitempty"`
	// Stored has the blocks in the log of records, and those that the history has as dropped.
	Stored coverage.Map `json:"stored"`
	// Entries has those of the log of labels.
	Entries entrySet `json:"entries"`
	// Held is how far the labels that each node holds are here, and Pulled how far each other agent's logs are, by address.
	Held   map[fleet.NodeID]seglog.Position `json:"held"`
	Pulled map[string]positions             `json:"pulled"`
	Lines  map[fleet.LineID]*lineState      `json:"lines"`
	// Services has what each version has done, for the report on its rollback.
	Services map[plan.Version]*service `json:"services,omitempty"`
	// InServices has the blocks that an earlier release had counted in Services, until the index has been rebuilt.
	InServices coverage.Map `json:"in_services,omitempty"`
	// Unmatched counts the labels that fit no part, by the Unix minute in which they came.
	Unmatched map[int64]int `json:"unmatched"`
	// Age is the agent's running time, summed over its restarts. Ended has its value at the end of each segment.
	Age   time.Duration            `json:"age"`
	Ended map[string]time.Duration `json:"ended"`
	// Cuts has what was last deleted before its time, by the name of its log.
	Cuts map[string]cut `json:"cuts"`
}

// checkpoint is what is saved with the index, in its catalogue.
type checkpoint struct {
	state
	// LabelEnds and RecordEnds have the end of each segment, which shows one that is gone or cut short between two entries.
	LabelEnds  []seglog.Position `json:"label_ends,omitempty"`
	RecordEnds []seglog.Position `json:"record_ends,omitempty"`
	Evidence   json.RawMessage   `json:"evidence"`
	// History names the history that knows what was in the blocks that Stored has and the log no longer does.
	History uint64 `json:"history,omitempty"`
}

func newCheckpoint() checkpoint {
	return checkpoint{Evidence: []byte("null"), state: state{
		Stored: coverage.Map{}, Entries: entrySet{}, Held: map[fleet.NodeID]seglog.Position{}, Pulled: map[string]positions{},
		Lines: map[fleet.LineID]*lineState{}, Unmatched: map[int64]int{}, Ended: map[string]time.Duration{}, Cuts: map[string]cut{},
	}}
}

// load takes up the last checkpoint, and replays what the logs have gained since.
func (l *Ledger) load(ctx context.Context) error {
	err := l.readCheckpoint()
	if errors.Is(err, index.ErrDamaged) {
		slog.Warn("rebuilding the index of parts from the stored records and labels", "error", err)
		l.rebuild = true
		err = l.readCheckpoint()
	}
	if err != nil {
		return err
	}
	l.freshness.begin(l.peers)
	l.agedAt = clock.Now()
	l.age()
	l.roomyAt = l.state.Age
	// Saving is left to maintain, so that an agent with a full disk can still trace, and make room.
	l.saveSoon = true
	anew := l.state.Records == seglog.Position{} && l.state.Labels == seglog.Position{}
	// The index keeps every label, and may have to forget the oldest parts. So each label must be there when its part comes.
	if err := l.replayLabels(ctx); err != nil {
		return err
	}
	if err := l.replayRecords(ctx); err != nil {
		return err
	}
	if anew {
		l.state.Holes = append(l.records.TakeHoles(), l.labels.TakeHoles()...)
		l.lostRecords, l.lostLabels = false, false
	}
	// This comes last, since a restored backup can have blocks that had been dropped.
	if l.state.Stored.Merge(l.history.Dropped) && (l.state.InServices == nil || l.state.InServices.Merge(l.history.Dropped)) {
		l.noteUncounted()
	}
	l.state.InServices = nil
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
	data, err := l.index.Load()
	if err != nil {
		return err
	}
	saved := newCheckpoint()
	if data == nil {
		saved.Name = rand.Uint64()
		if l.state.Ended != nil { // damage does not start the retention again
			saved.Age, saved.Ended, saved.Cuts = l.state.Age, l.state.Ended, l.state.Cuts
		}
		if l.state.InServices != nil && l.state.Name == 0 {
			saved.Services, saved.InServices = l.state.Services, l.state.InServices
		}
	} else if err := json.Unmarshal(data, &saved); err != nil {
		return fmt.Errorf("%w: %w", index.ErrDamaged, err)
	}
	if saved.History != 0 && saved.History != l.history.Name {
		return fmt.Errorf("%w: the history has been replaced, as by a backup's", index.ErrDamaged)
	}
	if !l.logsHold(saved) {
		return fmt.Errorf("%w: it covers more than the logs hold", index.ErrDamaged)
	}
	if passedOver(l.records, saved.Records, saved.RecordEnds) || passedOver(l.labels, saved.Labels, saved.LabelEnds) {
		return fmt.Errorf("%w: the logs have gained earlier files, as from a backup", index.ErrDamaged)
	}
	if err := l.evidence.UnmarshalJSON(saved.Evidence); err != nil {
		return fmt.Errorf("%w: %w", index.ErrDamaged, err)
	}
	l.state = saved.state
	return nil
}

// logsHold reports whether the logs have all that the checkpoint covers, but for what has expired.
func (l *Ledger) logsHold(saved checkpoint) bool {
	oldest, _ := l.records.Oldest()
	first := cmp.Or(oldest.End, l.records.End()).Segment
	for _, end := range saved.RecordEnds {
		if end.Segment > l.history.DroppedTo && end.Segment < first {
			return false
		}
	}
	return l.records.Reaches(append(saved.RecordEnds, saved.Records)...) && l.labels.Reaches(append(saved.LabelEnds, saved.Labels)...)
}

// passedOver reports whether a replay from the position would skip a segment that the checkpoint does not know.
func passedOver(log *seglog.Log, from seglog.Position, known []seglog.Position) bool {
	return slices.ContainsFunc(ends(log), func(end seglog.Position) bool {
		same := func(p seglog.Position) bool { return p.Segment == end.Segment && p.Tag == end.Tag }
		return end.Segment <= from.Segment && !same(from) && !slices.ContainsFunc(known, same)
	})
}

func (l *Ledger) replayRecords(ctx context.Context) error {
	var decoder part.Decoder
	for entry, err := range l.records.Read(l.state.Records) {
		if err != nil {
			return err
		}
		// A bad block leaves a hole, and a restored backup repeats blocks that the nodes have shipped again.
		if h, records, err := decoder.Decode(entry.Data); err == nil && !l.state.Stored.Has(h) {
			if err := l.countBlock(h, records); err != nil {
				return err
			}
		}
		l.state.Records = entry.Next
		if err := errors.Join(l.makeRoom(), ctx.Err()); err != nil {
			return err
		}
	}
	l.state.Records = l.records.End()
	return nil
}

func (l *Ledger) replayLabels(ctx context.Context) error {
	for l.state.Labels != l.labels.End() {
		labels, next, err := part.LoadLabels(l.labels, l.state.Labels)
		if err == nil {
			err = l.countLabels(labels)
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
	return errors.Join(l.save(), l.expireIndex(l.limits()))
}

// ends returns the ends of a log's segments. An empty one is not synced, so a power cut may take it.
func ends(log *seglog.Log) (list []seglog.Position) {
	for _, segment := range log.Segments() {
		if segment.End.Offset > 0 {
			list = append(list, segment.End)
		}
	}
	return list
}

func (l *Ledger) save() error {
	l.savedAt, l.saveSoon = clock.Now(), false
	// These come first, or after a power cut the checkpoint could vouch for records that are nowhere.
	if err := errors.Join(l.records.Sync(), l.saveHistory()); err != nil {
		return err
	}
	l.evidence.tidy(l.plan.Load(), l.Now())
	evidence, err := l.evidence.MarshalJSON()
	if err != nil {
		return err
	}
	data, err := json.Marshal(checkpoint{state: l.state, LabelEnds: ends(l.labels), RecordEnds: ends(l.records), Evidence: evidence, History: l.history.Name})
	if err != nil {
		return err
	}
	return l.index.Save(data)
}
