package site

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/rpc"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/scoring"
)

// weighEvery is how often an agent weighs each line's references, besides whenever a node brings answers.
const weighEvery = time.Second

// scores is the agent's part in scoring references. Its lock is never held across I/O, nor while taking the agent's.
type scores struct {
	mu        sync.Mutex
	board     *scoring.Board
	standings map[fleet.LineID]standing
}

// standing is what a line's references said when they were last weighed.
type standing struct {
	// trials has their trials, and found what each gave.
	trials []scoring.Trial
	found  []scoring.Standing
	// outgoing may leave the plant. It has no line while the agent cannot tell what the set is.
	outgoing health.References
}

// covers reports whether the trial is among those that were weighed.
func (s standing) covers(t scoring.Trial) bool {
	return t.Candidate.Version == "" || slices.ContainsFunc(s.trials, func(known scoring.Trial) bool {
		return known.Offered.Release == t.Offered.Release && known.Promoted == t.Promoted && known.Incumbent.Version == t.Incumbent.Version
	})
}

func (all *scores) of(id fleet.LineID) standing {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.standings[id]
}

func (all *scores) status() (lines []api.Scoring) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(all.standings)) {
		known := all.standings[id]
		for i, found := range known.found {
			r := found.Report
			if r.Rollout == 0 || r.Size == 0 && r.Outcome == health.ReferencesTooFew {
				continue
			}
			view := api.Scoring{References: r, Crashing: found.Crashing}
			if t := known.trials[i]; t.Promoted {
				view.Promoted = t.Candidate.Version
			}
			lines = append(lines, view)
		}
	}
	return lines
}

func (s *site) trials(id fleet.LineID) []scoring.Trial {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.trialsLocked(clock.Now(), id)
}

func (s *site) trialsLocked(now time.Duration, id fleet.LineID) []scoring.Trial {
	return scoring.Trials(new(s.rules.Memory()), id, s.rules.Statements(now, id))
}

// weigh gives a line's trials their set, and brings its standing up to date. The agent must have a plan.
func (s *site) weigh(id fleet.LineID, trials []scoring.Trial) standing {
	var newest plan.Epoch
	for _, t := range trials {
		newest = max(newest, t.Offered.Since)
	}
	set, copying := s.references.Set(id, newest)
	now := standing{trials: trials}
	s.scores.mu.Lock()
	before := s.scores.standings[id]
	for i := range trials {
		trials[i].Set, trials[i].Partial = set, copying != nil
		now.found = append(now.found, s.scores.board.Weigh(clock.Now(), &trials[i]))
	}
	if report := now.found[len(trials)-1].Report; report.Rollout != 0 || copying == nil {
		now.outgoing = s.scores.board.Outgoing(report)
	}
	s.scores.standings[id] = now
	s.scores.mu.Unlock()

	for i, found := range now.found {
		t := &trials[i]
		if len(found.Missed) > 0 && !slices.ContainsFunc(before.found, func(old scoring.Standing) bool {
			return old.Report.Rollout == found.Report.Rollout && slices.Equal(old.Missed, found.Missed)
		}) {
			s.references.NoteMissed(id, reference.Missed{Version: t.Candidate.Version, Against: t.Incumbent.Version, Keys: found.Missed})
		}
	}
	return now
}

// scoringDue returns what a line's references ask of one of its nodes. A new trial is weighed at once, or a node could start
// to serve its version first. Nothing else is, since the answer may be a rollback's.
func (s *site) scoringDue(node poll.Statement, trials []scoring.Trial) (due poll.Scoring) {
	id := node.Report.ID.Line()
	known := s.scores.of(id)
	if slices.ContainsFunc(trials, func(t scoring.Trial) bool { return !known.covers(t) }) {
		known = s.weigh(id, trials)
	}
	for _, found := range known.found {
		due = due.Plus(found.Due)
	}
	due.Unscored = slices.DeleteFunc(due.Unscored, func(v plan.Version) bool {
		// If a mate can score a held version, a node with one slot need not leave service for that.
		return due.Holds(v) && trials[0].Loaded[v] && !slices.Contains(node.Loaded, v)
	})
	return due
}

// referenceCounts returns what may leave the plant of each line's references.
func (s *site) referenceCounts() (lines []health.References) {
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	for _, known := range s.scores.standings {
		if known.outgoing.Line != "" {
			lines = append(lines, known.outgoing)
		}
	}
	return lines
}

func (s *site) mountScoring(mux *http.ServeMux) {
	mux.Handle("POST "+reference.PathScore, rpc.Only(rpc.Small(rpc.Handle(s.answerOffer)), pki.Node))
	mux.Handle("POST "+pathSheets, rpc.Only(rpc.Small(rpc.Handle(s.answerSheets)), pki.Site))
}

func (s *site) answerOffer(_ context.Context, from pki.Name, o reference.Offer) (reference.Task, error) {
	node, p := fleet.NodeID(from.ID), s.currentPlan()
	if p == nil {
		return reference.Task{}, nil
	}
	s.scores.mu.Lock()
	s.scores.board.Hear(clock.Now(), p.Epoch, node, o)
	s.scores.mu.Unlock()
	known := s.weigh(node.Line(), s.trials(node.Line()))
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	var none reference.Task
	for i, found := range known.found {
		if len(found.Due.Unscored) == 0 {
			continue
		}
		task := s.scores.board.Assign(clock.Now(), &known.trials[i], node, o)
		if task.Version != "" {
			return task, nil
		}
		none.Wait = none.Wait || task.Wait
	}
	return none, nil
}

// keepWeighing follows changes to the sets, and the answers that come from the other agent.
func (s *site) keepWeighing(ctx context.Context) {
	for clock.Sleep(ctx, weighEvery) {
		p := s.currentPlan()
		if p == nil {
			continue
		}
		for _, line := range p.Lines {
			s.weigh(line.ID, s.trials(line.ID))
		}
		s.scores.mu.Lock()
		for id := range s.scores.standings {
			if p.Line(id) == nil {
				delete(s.scores.standings, id)
			}
		}
		s.scores.mu.Unlock()
	}
}
