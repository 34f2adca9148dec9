package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// watches holds the plant's part-by-part tests, and the decisions that they and the rollback tests lead to.
type watches struct {
	byVersion map[plan.Version]*watch // needs the ledger's turn

	mu      sync.Mutex
	raised  map[plan.Local]bool
	pending chan decision
}

// watch follows one version. The tripwire has a watch of its own, because parts scored in shadow must not move it.
type watch struct{ all, served gate.Watch }

type decision struct {
	local    plan.Local
	evidence string
}

func newWatches() *watches {
	return &watches{byVersion: map[plan.Version]*watch{}, raised: map[plan.Local]bool{}, pending: make(chan decision, 64)}
}

// raise queues a decision once. One that finds the queue full is raised again later.
func (w *watches) raise(local plan.Local, evidence string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := local
	if key.Line = ""; w.raised[key] {
		return
	}
	select {
	case w.pending <- decision{local, evidence}:
		w.raised[key] = true
	default:
	}
}

func (w *watches) deliver(ctx context.Context, decide func(plan.Local, string)) {
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-w.pending:
			decide(d.local, d.evidence)
		}
	}
}

// watchFor returns the watch on the entry's candidate, or nil if it has none on this line.
func (l *Ledger) watchFor(line fleet.LineID, e entry) *watch {
	p := l.plan.Load()
	if p == nil || !inUse(p.Line(line), e) || l.counts.release(e.candidate).Unwatched {
		return nil
	}
	all := l.watches.byVersion
	if all[e.candidate] == nil {
		maps.DeleteFunc(all, func(v plan.Version, _ *watch) bool { return p.Models[v] == plan.Model{} })
		all[e.candidate] = &watch{}
	}
	return all[e.candidate]
}

// inUse reports whether the line still has the release that the entry is about. Late labels must not withdraw one
// whose rollout was cancelled.
func inUse(line *plan.Line, e entry) bool {
	is := func(r plan.Release) bool { return r.Version == e.candidate && (e.rollout == 0 || r.Since == e.rollout) }
	return line != nil && (line.Candidate != nil && is(line.Candidate.Release) || slices.ContainsFunc(line.Good, is))
}

// watchPart shows a part to its candidate's watch. served says that the candidate gave the verdict.
//
// A backlog comes node by node and not in the order of production, so no watch sees it. It also ends the watch:
// one that went on across the break could raise an alarm that the parts left out would have prevented.
func (l *Ledger) watchPart(line fleet.LineID, e entry, served, live bool) {
	if !live {
		delete(l.watches.byVersion, e.candidate)
		return
	}
	w := l.watchFor(line, e)
	if w == nil {
		return
	}
	w.all.Judge(line, e.part)
	if !served || !running(l.plan.Load(), plan.Release{Version: e.candidate, Since: e.rollout}) {
		return
	}
	if alarm := w.served.Judge(line, e.part); alarm != nil {
		w.served = gate.Watch{} // the next wave must trip on its own parts
		l.watches.raise(plan.Local{Kind: plan.Tripwire, Version: e.candidate, Rollout: e.rollout, Wave: e.wave}, alarm.Reason)
	}
}

func (l *Ledger) watchLabel(line fleet.LineID, e entry) {
	if w := l.watchFor(line, e); w != nil {
		l.rollBack(e.candidate, w.all.Label(line, e.part, e.label == defective))
	}
}

// check runs the rollback tests of the running rollouts. They rest on sums, so order cannot mislead them.
func (l *Ledger) check() {
	if p := l.plan.Load(); p != nil {
		for _, r := range p.Rollouts {
			l.rollBack(r.Version, gate.Check(r, l.counts.of(r.Release)))
		}
	}
}

func (l *Ledger) rollBack(v plan.Version, alarm *gate.Alarm) {
	if alarm != nil {
		l.watches.raise(plan.Local{Kind: plan.CountsRollback, Version: v, Line: alarm.Line}, alarm.Reason)
	}
}
