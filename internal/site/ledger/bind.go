package ledger

import (
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

// bindingsPerWrite bounds the memory for bindings, of which an upgrade can bring many.
const bindingsPerWrite = 10_000

// lateReadings is more messages of one run than can be on their way at once.
const lateReadings = 10

// noteRun takes the uptime that a run had when its message arrived, by clock.Now. A delay can only make its start seem
// later. So a later one must show in lateReadings messages in a row, as it does if the clocks drift. It needs the turn.
func (l *Ledger) noteRun(boot uint64, uptime, arrived time.Duration) {
	run := part.Run(boot)
	known, heard := l.timeline.Began[run]
	l.laterStarts[run] = append(l.laterStarts[run], arrived-uptime)
	if began := slices.Min(l.laterStarts[run]); !heard || began <= known || len(l.laterStarts[run]) == lateReadings {
		l.timeline.Began[run] = began
		delete(l.laterStarts, run)
	}
}

// noteEnded takes a boot whose blocks have come from a later one. It needs the turn.
func (l *Ledger) noteEnded(boot, later uint64) {
	if _, known := l.timeline.Ended[part.Run(boot)]; !known {
		l.timeline.Ended[part.Run(boot)] = l.timeline.Began[part.Run(later)]
	}
}

// moments returns a reading of clock.Now, for any line, as the uptimes of this agent and of that line's nodes. It needs the turn.
func (l *Ledger) moments(at time.Duration) func(fleet.LineID) part.Moment {
	uptime := func(run uint64) int64 { return int64((at - l.timeline.Began[part.Run(run)]) / time.Second) }
	byLine := map[fleet.LineID]part.Moment{}
	momentOn := func(line fleet.LineID) part.Moment {
		if byLine[line] == nil {
			byLine[line] = part.Moment{part.Run(l.run): uptime(l.run)}
		}
		return byLine[line]
	}
	for node, boot := range l.heard {
		momentOn(node.Line())[part.Run(boot)] = uptime(boot)
	}
	return momentOn
}

// lacksRecordsOf reports whether the line may have judged parts whose records have not come. It needs the turn.
func (l *Ledger) lacksRecordsOf(line fleet.LineID) bool {
	silent := func(n fleet.Node) bool { return l.silent[n.ID] && !n.Maintenance }
	p := l.plan.Load()
	return l.freshness.isBehind() || p != nil && p.Line(line) != nil && slices.ContainsFunc(p.Line(line).Nodes, silent)
}

func (s *lineState) notePending(id string, period int64) {
	if s.Pending == nil {
		s.Pending = map[string][]int64{}
	}
	if !slices.Contains(s.Pending[id], period) {
		s.Pending[strings.Clone(id)] = append(s.Pending[id], period) // the id shares its memory with its block
	}
}

// bindPending stores a binding for each label whose record has come after it. Either agent does that, since the one that
// took the label may be lost. An agent in the middle of a long copy or count knows too little. It needs the turn.
func (l *Ledger) bindPending() error {
	if l.freshness.hasBacklog() || l.state.Uncounted != nil || clock.Now() < l.bindAfter {
		return nil
	}
	for id, line := range l.state.Lines {
		if len(l.deferred[id]) > 0 && !l.lacksRecordsOf(id) {
			for d := range l.deferred[id] {
				line.notePending(d.id, d.period)
			}
			delete(l.deferred, id)
		}
		for ids := range slices.Chunk(slices.Collect(maps.Keys(line.Pending)), bindingsPerWrite) {
			if err := l.bind(id, ids); err != nil {
				l.bindAfter = clock.Now() + tick // or every shipment would try them all on a disk that is full
				return err
			}
		}
	}
	return nil
}

// idPeriod names the labels of an id whose times lie in one of join's periods.
type idPeriod struct {
	id     string
	period int64
}

func (l *Ledger) bind(line fleet.LineID, ids []string) error {
	joiner, pending := l.joiner(line), l.state.line(line).Pending
	joiner.Behind = l.lacksRecordsOf(line)
	var bindings []part.Entry
	for _, id := range ids {
		for _, period := range pending[id] {
			some, again, err := joiner.Bindings(id, period, l.run)
			if err != nil {
				return err
			}
			if again {
				l.deferBinding(line, idPeriod{id, period})
			}
			bindings = append(bindings, some...)
		}
	}
	for i := range bindings {
		bindings[i].ID = l.nextID()
	}
	if err := l.addLabels(bindings); err != nil {
		return err
	}
	for _, id := range ids {
		delete(pending, id)
	}
	return nil
}

func (l *Ledger) deferBinding(line fleet.LineID, labels idPeriod) {
	if l.deferred[line] == nil {
		l.deferred[line] = map[idPeriod]bool{}
	}
	l.deferred[line][labels] = true
}
