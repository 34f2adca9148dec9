package ledger

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/join"
)

// lineState is what the ledger keeps of a line beside the index. Its times are values of the state's Age.
type lineState struct {
	// Streak counts the reused ids since the last new one, up to wrapped. LastReused is the latest of them.
	Streak     int           `json:"streak,omitempty"`
	LastReused string        `json:"last_reused,omitempty"`
	ReusedAt   time.Duration `json:"reused_at,omitempty"`
	// Overruns are verdicts whose id had not rested, and Undated the labels that were refused for want of a time.
	Overruns breaches  `json:"overruns,omitzero"`
	Undated  breaches  `json:"undated,omitzero"`
	Laps     join.Laps `json:"laps,omitzero"`
	// Pending has the ids with a label that may be ready for its binding, each with the periods that join has named.
	Pending map[string][]int64 `json:"pending,omitempty"`
	// Disputes has the parts that await a second look for their labels, whether or not the gate counts them.
	Disputes []dispute                      `json:"disputes,omitempty"`
	Queues   map[fleet.ModelName]trackQueue `json:"queues,omitempty"`
}

// wrapped is the streak that shows a counter coming round, and not just a reworked part or a test piece.
const wrapped = 10

func (s *lineState) reuses() bool { return s.LastReused != "" }

func (s *lineState) wraps() bool { return s.Streak >= wrapped }

func (s *lineState) noteUse(use join.Use, id string, now time.Duration) {
	switch {
	case use == join.ReusedID && id != s.LastReused:
		s.Streak, s.LastReused, s.ReusedAt = min(s.Streak+1, wrapped), id, now
	case use == join.NewID && !s.wraps():
		s.Streak = 0
	case use == join.Overrun:
		s.Overruns.note(now)
	}
}

// breaches counts how often a line breaks the rule for ids, so that a test piece raises no alarm and a counter does.
type breaches struct {
	Count int           `json:"count"`
	Since time.Duration `json:"since"`
	Until time.Duration `json:"until"`
}

const (
	// breachesForAlarm within breachPeriod raise an alarm, which stands for that long.
	breachesForAlarm = 30
	breachPeriod     = time.Hour
)

func (b *breaches) note(now time.Duration) {
	if now-b.Since > breachPeriod {
		b.Count, b.Since = 0, now
	}
	b.Count++
	if b.Count >= breachesForAlarm {
		b.Until = now + breachPeriod
	}
}

func (s *state) line(id fleet.LineID) *lineState {
	if s.Lines[id] == nil {
		s.Lines[id] = &lineState{}
	}
	return s.Lines[id]
}

// joiner returns the rules that join the line's verdicts and labels in the index, and count the result.
func (l *Ledger) joiner(line fleet.LineID) *join.Line {
	state := l.state.line(line)
	return &join.Line{
		ID: line, Store: l.index, Reuses: state.reuses(), Cameras: camerasOf(l.plan.Load(), line), Laps: &state.Laps, Timeline: l.timeline, Stepped: l.history.Stepped,
		Changed: l.count, Waiting: l.countUnmatched, Pending: state.notePending,
	}
}

// camerasOf takes a plan that may be nil.
func camerasOf(p *plan.Plan, id fleet.LineID) fleet.Cameras {
	if p == nil || p.Line(id) == nil {
		return fleet.Cameras{}
	}
	return p.Line(id).Cameras
}

func (l *Ledger) count(c join.Change) {
	if finding, news := c.Finding(); news && l.Labelled != nil {
		l.Labelled(c.Line, finding)
	}
	before, after := c.Before.Observation(c.Line), c.After.Observation(c.Line)
	l.state.line(c.Line).requeue(c, c.Before.Want(before.Want()), c.After.Want(after.Want()))
	l.state.line(c.Line).noteDispute(c, l.state.Age)
	if before != after {
		l.evidence.update(c.Model, before, after)
		if after.Label != gate.Unlabelled {
			l.Told.Labelled()
		}
	}
}

func minuteOf(t time.Time) int64 { return t.Unix() / 60 }

func (l *Ledger) countUnmatched(received time.Time, n int) {
	minute := minuteOf(received)
	l.state.Unmatched[minute] += n
	if l.state.Unmatched[minute] <= 0 {
		delete(l.state.Unmatched, minute)
	}
}

// countBlock takes a block that is in the log. Even a part that counts for nothing is noted, or its label could go to
// another with its id.
func (l *Ledger) countBlock(h part.Header, records []part.Record) error {
	if l.state.Counted.Has(h) {
		return nil
	}
	l.state.Counted.Add(h, nil)
	line, joiner := l.state.line(h.Node.Line()), l.joiner(h.Node.Line())
	joiner.Block = h
	l.timeline.Dated[part.Run(h.Boot)] = !l.history.Starts[h.Boot].IsZero()
	behind := l.behindAt(h)
	if !l.state.InServices.Has(h) {
		l.state.countVerdicts(h.Node.Line(), records, behind)
	}
	for i := range records {
		r := &records[i]
		if r.Version != "" && (i == 0 || r.Version != records[i-1].Version) {
			l.history.noteVersion(r.Version, lifetime{Stamped: r.Epoch})
		}
		use, err := joiner.Judge(r, behind)
		if err != nil {
			return err
		}
		line.noteUse(use, r.ID, l.state.Age)
		joiner.Reuses = line.reuses()
	}
	return nil
}

func (l *Ledger) lineOf(label part.Label) fleet.LineID {
	return fleet.LineID(string(l.Self.Plant()) + "/" + label.Line)
}
