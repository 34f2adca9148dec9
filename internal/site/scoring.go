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
	trial scoring.Trial
	found scoring.Standing
	// outgoing may leave the plant. It has no line while the agent cannot tell what the set is.
	outgoing health.References
}

// covers reports whether the trial is the one that was weighed.
func (s standing) covers(t scoring.Trial) bool {
	return s.trial.Offered.Release == t.Offered.Release && s.trial.Incumbent == t.Incumbent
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
		r := known.found.Report
		if r.Rollout == 0 || r.Size == 0 && r.Outcome == health.ReferencesTooFew {
			continue
		}
		view := api.Scoring{References: r, Crashing: known.found.Crashing}
		if known.trial.Offered.Late {
			view.Promoted = known.trial.Candidate.Version
		}
		lines = append(lines, view)
	}
	return lines
}

func (s *site) trial(id fleet.LineID) scoring.Trial {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.trialLocked(clock.Now(), id)
}

func (s *site) trialLocked(now time.Duration, id fleet.LineID) scoring.Trial {
	return scoring.TrialOf(new(s.rules.Memory()), id, s.rules.Statements(now, id))
}

// weigh gives a line's trial its set, and brings its standing up to date. The agent must have a plan.
func (s *site) weigh(t scoring.Trial) standing {
	set, copying := s.references.Set(t.Line, t.Offered.Since)
	t.Set, t.Partial = set, copying != nil
	now, classes := standing{trial: t}, s.currentPlan().Site.Classes
	s.scores.mu.Lock()
	before := s.scores.standings[t.Line].found
	now.found = s.scores.board.Weigh(clock.Now(), &now.trial)
	if report := now.found.Report; report.Rollout != 0 || copying == nil {
		if !slices.Contains(classes, report.Class) {
			report.Class = "" // only the fleet file's names may leave the plant
		}
		now.outgoing = s.scores.board.Outgoing(report)
	}
	s.scores.standings[t.Line] = now
	s.scores.mu.Unlock()

	if missed := now.found.Missed; len(missed) > 0 && (before.Report.Rollout != now.found.Report.Rollout || !slices.Equal(before.Missed, missed)) {
		s.references.NoteMissed(t.Line, reference.Missed{Version: t.Candidate.Version, Against: t.Incumbent.Version, Keys: missed})
	}
	return now
}

// scoringDue returns what a line's references ask of one of its nodes. A new offer is weighed at once, or a node could start
// to serve it first. Nothing else is, since the answer may be a rollback's.
func (s *site) scoringDue(node poll.Statement, t scoring.Trial) poll.Scoring {
	known := s.scores.of(t.Line)
	if t.Candidate.Version != "" && !known.covers(t) {
		known = s.weigh(t)
	}
	due := known.found.Due
	if t.Candidate.Version == "" {
		due.Hold, due.Decided = "", false // it may be the line's head by now
	}
	due.Unscored = slices.DeleteFunc(slices.Clone(due.Unscored), func(v plan.Version) bool {
		// If a mate can score a held version, a node with one slot need not leave service for that.
		return due.Holds(v) && t.Loaded[v] && !slices.Contains(node.Loaded, v)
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
	known := s.weigh(s.trial(node.Line()))
	if len(known.found.Due.Unscored) == 0 {
		return reference.Task{}, nil
	}
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	return s.scores.board.Assign(clock.Now(), &known.trial, node, o), nil
}

// keepWeighing follows changes to the sets, and the answers that come from the other agent.
func (s *site) keepWeighing(ctx context.Context) {
	for clock.Sleep(ctx, weighEvery) {
		p := s.currentPlan()
		if p == nil {
			continue
		}
		for _, line := range p.Lines {
			s.weigh(s.trial(line.ID))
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
