package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
)

const (
	// These bound the replay after a crash, and the memory for index entries.
	saveEvery  = time.Minute
	maxUnsaved = 100_000
)

// state is what the ledger derives from its logs, besides the index and the counts.
type state struct {
	past
	// Records and Labels are how far the logs are covered.
	Records seglog.Position `json:"records"`
	Labels  seglog.Position `json:"labels"`
	// LabelHoles is the damage that the log of labels was known to have when the index was built.
	LabelHoles []seglog.Position `json:"label_holes,omitempty"`
	// Disk is random. Replaced says that someone has known this agent with another, or that the plant is older.
	Disk     uint64 `json:"disk"`
	Replaced bool   `json:"replaced"`
	// Oldest is no later than any of the plant's records that this agent has heard of.
	Oldest time.Time               `json:"oldest"`
	Nodes  map[fleet.NodeID]*chain `json:"nodes"`
	// Pulled is how far each other agent's labels are here, by address. FirstDisks has the first Disk of each, by name.
	Pulled     map[string]seglog.Position `json:"pulled"`
	FirstDisks map[string]uint64          `json:"first_disks"`
	// Reused has the lines that have lately used an id again.
	Reused map[fleet.LineID]*reuse `json:"reused"`
	// Expired spans the parts that each version judged and whose records are gone, up to the segment Dropped.
	Expired map[plan.Version]part.Gap `json:"expired"`
	Dropped uint64                    `json:"dropped,omitempty"`
}

// checkpoint is what is saved with the index, in its catalogue.
type checkpoint struct {
	state
	// LabelEnds and RecordEnds have the end of each segment, which shows one that is gone or cut short between two entries.
	LabelEnds  []seglog.Position        `json:"label_ends,omitempty"`
	RecordEnds []seglog.Position        `json:"record_ends,omitempty"`
	Evidence   json.RawMessage          `json:"evidence"`
	Releases   map[plan.Version]release `json:"releases"`
}

func newCheckpoint() checkpoint {
	return checkpoint{Evidence: json.RawMessage("[]"), state: state{
		Disk: rand.Uint64() | 1, Nodes: map[fleet.NodeID]*chain{}, Reused: map[fleet.LineID]*reuse{},
		Pulled: map[string]seglog.Position{}, FirstDisks: map[string]uint64{}, Expired: map[plan.Version]part.Gap{},
	}}
}

// load takes up the last checkpoint, and replays what the logs have gained since.
func (l *Ledger) load(ctx context.Context) error {
	saved, err := l.readCheckpoint()
	if errors.Is(err, errDamaged) {
		slog.Warn("rebuilding the index of parts from the stored records and labels", "error", err)
		l.index.condemned = true
		saved, err = l.readCheckpoint()
	}
	if err != nil {
		return err
	}
	l.state = saved.state
	l.counts.restore(saved.Releases)
	if err := l.evidence.UnmarshalJSON(saved.Evidence); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err := l.replayRecords(ctx); err != nil {
		return err
	}
	for l.state.Labels != l.labels.End() && err == nil {
		var labels []part.Label
		if labels, l.state.Labels, err = part.LoadLabels(l.labels, l.state.Labels); err == nil {
			err = l.countLabels(labels)
		}
		if err == nil {
			err = errors.Join(l.makeRoom(), ctx.Err())
		}
	}
	l.state.begin(time.Now())
	// Saving is left to maintain, so that an agent with a full disk can still trace, and make room.
	l.unsaved, l.savedAt = true, -saveEvery
	return err
}

func (l *Ledger) readCheckpoint() (checkpoint, error) {
	saved := newCheckpoint()
	data, err := l.index.open()
	if err != nil || data == nil {
		saved.LabelHoles = l.labelHoles
		return saved, err
	}
	if err := json.Unmarshal(data, &saved); err != nil {
		return saved, fmt.Errorf("%w: %w", errDamaged, err)
	}
	oldest, _ := l.records.Oldest()
	removed := len(saved.RecordEnds) > 0 && saved.RecordEnds[0].Segment < cmp.Or(oldest.End, l.records.End()).Segment
	if removed || !l.records.Reaches(append(saved.RecordEnds, saved.Records)...) || !l.labels.Reaches(append(saved.LabelEnds, saved.Labels)...) {
		return saved, fmt.Errorf("%w: it covers more than the logs hold", errDamaged)
	}
	return saved, nil
}

func (l *Ledger) replayRecords(ctx context.Context) error {
	var decoder part.Decoder
	for entry, err := range l.records.Read(l.state.Records) {
		if err != nil {
			return err
		}
		if h, records, err := decoder.Decode(entry.Data); err == nil { // the next block shows a bad one as a gap
			if err := l.countBlock(h, records, false); err != nil {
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

// makeRoom saves a checkpoint if too much is unsaved. It keeps the index within its limit, also during a rebuild.
func (l *Ledger) makeRoom() error {
	if len(l.index.unsaved) < maxUnsaved {
		return nil
	}
	return errors.Join(l.save(), l.expireIndex())
}

// ends returns the ends of the segments after a given one. An empty one is not synced, so a power cut may take it.
func ends(log *seglog.Log, after uint64) (list []seglog.Position) {
	for _, segment := range log.Segments() {
		if segment.End.Segment > after && segment.End.Offset > 0 {
			list = append(list, segment.End)
		}
	}
	return list
}

func (l *Ledger) save() error {
	l.savedAt = clock.Now()
	// Synced first, or after a power cut the checkpoint could count records that the log has lost.
	if err := l.records.Sync(); err != nil {
		return err
	}
	l.evidence.forget(l.plan.Load())
	evidence, err := l.evidence.MarshalJSON()
	if err != nil {
		return err
	}
	saved := checkpoint{state: l.state, LabelEnds: ends(l.labels, 0), RecordEnds: ends(l.records, l.state.Dropped)}
	saved.Evidence, saved.Releases = evidence, l.counts.snapshot()
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	err = l.index.save(data)
	if l.unsaved = err != nil; err == nil {
		l.offerClaim()
	}
	return err
}
