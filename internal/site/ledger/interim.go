package ledger

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/index"
	"kestrel/internal/site/ledger/join"
)

// Counting all records again can take a day, and a version may go bad meanwhile. So unless the other agent has its counts,
// the parts since the start are joined a second time, apart from the old ones. That can hold or withdraw a version, and fills
// the queue. It lifts no hold and tells HQ no count, since the losses that it lacks would speak against those.

const interimName = "interim-index"

// interim is that second count. Nothing of it outlives the agent's run.
type interim struct {
	// state has how far it has read the logs, and its lines.
	state state
	// since is the time on the steady clock from which every view of a part comes after its start in the log.
	since int64
	// index is nil until then.
	index    *index.Index
	evidence evidence
	// lastBinding numbers its bindings, which no log gets.
	lastBinding part.EntryID
}

// watchInterim starts, feeds and ends it. It needs the turn.
func (l *Ledger) watchInterim(p *plan.Plan, limits limits) {
	otherCounts := len(l.unrevokedOtherAgents()) > 0 && !l.otherRecounts && !l.freshness.isApart()
	switch m := l.interim; {
	case l.state.Uncounted == nil || otherCounts:
		l.dropInterim()
	case m == nil:
		m = &interim{state: newCheckpoint().state, since: l.steadyNow() + join.Rest.Milliseconds()}
		m.state.Records, m.state.Labels, m.lastBinding.Origin = l.records.End(), l.labels.End(), rand.Uint64()|1
		l.interim = m
	case p != nil && l.steadyNow() >= m.since:
		if err := m.advance(l, p, limits); err != nil {
			slog.Warn("cannot watch the newest parts while the records are counted again", "error", err)
			l.dropInterim()
		}
	}
}

// dropInterim needs the turn.
func (l *Ledger) dropInterim() {
	if m := l.interim; m != nil && m.index != nil {
		_ = m.index.Clear() // the next start tries again
	}
	l.interim = nil
}

// newestLines returns the state of the lines that has their latest parts. It needs the turn.
func (l *Ledger) newestLines() map[fleet.LineID]*lineState {
	if m := l.interim; m != nil && m.index != nil {
		return m.state.Lines
	}
	return l.state.Lines
}

// advance reads a page of each log, and decides once it has reached their ends.
func (m *interim) advance(l *Ledger, p *plan.Plan, limits limits) error {
	if err := m.open(filepath.Join(l.Dir, interimName)); err != nil {
		return err
	}
	m.index.SetAge(l.state.Age, fleet.DefaultRetention)
	if err := errors.Join(m.readRecords(l), m.makeRoom(limits.index)); err != nil || m.state.Records != l.records.End() {
		return err
	}
	if err := m.readLabels(l); err != nil || m.state.Labels != l.labels.End() || l.freshness.hasBacklog() {
		return err
	}
	if err := m.bind(l); err != nil {
		return err
	}
	l.evidence.mu.Lock()
	m.evidence.shipped = maps.Clone(l.evidence.shipped)
	l.evidence.mu.Unlock()
	m.evidence.tidy(p, l.Now())
	for _, d := range m.evidence.decisions(l.memory(p), l.Now()) {
		l.alarms.raise(d)
	}
	return nil
}

func (m *interim) open(dir string) (err error) {
	if m.index != nil {
		return nil
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if m.index, err = index.New(dir); err == nil {
		_, err = m.index.Load()
	}
	return err
}

func (m *interim) makeRoom(limit int64) error {
	if m.index.Unsaved() < maxUnsaved {
		return nil
	}
	var dropped string
	var err error
	if m.index.Size() > limit {
		dropped, err = m.index.DropOldest()
	}
	return errors.Join(err, m.index.Save([]byte("null")), os.RemoveAll(dropped))
}

func (m *interim) joiner(l *Ledger, id fleet.LineID) *join.Line {
	line := m.state.line(id)
	count := func(c join.Change) {
		before, after := m.observe(c.Before, id), m.observe(c.After, id)
		line.requeue(c, c.Before.Want(before.Want()), c.After.Want(after.Want()))
		line.noteDispute(c, l.state.Age)
		if before != after {
			m.evidence.update(c.Model, before, after)
		}
	}
	return &join.Line{
		ID: id, Store: m.index, Reuses: line.reuses(), Behind: true, Cameras: camerasOf(l.plan.Load(), id), Laps: &line.Laps, Timeline: l.timeline, Stepped: l.history.Stepped,
		Changed: count, Waiting: func(time.Time, int) {}, Pending: line.notePending,
	}
}

// observe leaves out a part that may have had earlier views.
func (m *interim) observe(p join.Part, line fleet.LineID) gate.Observation {
	if o := p.Observation(line); o.Steady >= m.since {
		return o
	}
	return gate.Observation{}
}

func (m *interim) readRecords(l *Ledger) error {
	blocks, next, err := l.records.Batch(m.state.Records, pageSize)
	m.state.Records = next
	for _, block := range blocks {
		h, records, malformed := l.decoder.Decode(block)
		if malformed != nil || m.state.Counted.Has(h) {
			continue
		}
		m.state.Counted.Add(h, nil)
		l.timeline.Dated[part.Run(h.Boot)] = !l.history.Starts[h.Boot].IsZero()
		line, joiner, behind := m.state.line(h.Node.Line()), m.joiner(l, h.Node.Line()), l.behindAt(h)
		joiner.Block = h
		for i := range records {
			use, err := joiner.Judge(&records[i], behind)
			if err != nil {
				return err
			}
			line.noteUse(use, records[i].ID, l.state.Age)
			joiner.Reuses = line.reuses()
		}
	}
	return err
}

// readLabels passes over a bare id on a line that reuses them, since it may be that of an earlier part.
func (m *interim) readLabels(l *Ledger) error {
	labels, next, err := part.LoadLabels(l.labels, m.state.Labels)
	m.state.Labels = next
	for _, e := range labels {
		if line := l.lineOf(e.Label); !e.Judged.IsZero() || !l.state.line(line).wraps() {
			err = errors.Join(err, m.joiner(l, line).Label(e))
		}
	}
	return err
}

// bind gives the labels to their parts, as the ledger will once it has counted those.
func (m *interim) bind(l *Ledger) error {
	for name, line := range m.state.Lines {
		joiner, pending := m.joiner(l, name), line.Pending
		line.Pending = nil
		for id, periods := range pending {
			for _, period := range periods {
				bindings, _, err := joiner.Bindings(id, period, l.run)
				for _, binding := range bindings {
					m.lastBinding.Number++
					binding.ID = m.lastBinding
					err = errors.Join(err, joiner.Label(binding))
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}
