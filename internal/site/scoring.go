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

type standing struct {
	scoring.Standing
	// rollout is that of the candidate that was weighed, or zero.
	rollout plan.Epoch
	// loaded lists the versions that the line's nodes had in memory.
	loaded []plan.Version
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
		if known := all.standings[id]; known.Report.Rollout != 0 && known.Report.Size > 0 {
			lines = append(lines, api.Scoring{References: known.Report, Crashing: known.Crashing})
		}
	}
	return lines
}

// trial returns what a line has to score, without its set. It has no incumbent if there is nothing to compare.
func (s *site) trial(id fleet.LineID) scoring.Trial {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, memory := scoring.Trial{Line: id}, s.rules.Memory()
	f := memory.Line(id)
	candidate, offered := f.Candidate()
	if !offered && f.Prefetch() == "" {
		return t
	}
	p := memory.Plan
	incumbent, loaded := s.rules.Running(clock.Now(), id)
	canTry := slices.ContainsFunc(f.Roster().Nodes, func(n fleet.Node) bool { return f.Roster().CanSwap(n, p.Settings) })
	if incumbent != "" && canTry {
		t.Incumbent, t.Loaded = plan.Item{Version: incumbent, Model: p.Models[incumbent]}, loaded
	}
	t.CanShadow = slices.ContainsFunc(f.Roster().Nodes, func(n fleet.Node) bool { return !n.OneSlot })
	if i := slices.IndexFunc(p.Rollouts, func(r plan.Rollout) bool { return r.Since == candidate.Since }); offered && i >= 0 {
		t.Candidate = plan.Item{Version: candidate.Version, Model: p.Models[candidate.Version]}
		t.Offered, t.Criteria = candidate, p.Rollouts[i].Criteria
	}
	return t
}

// weigh gives a trial its set, brings the line's standing up to date, and acts on it.
func (s *site) weigh(t *scoring.Trial) standing {
	id, now := t.Line, standing{rollout: t.Offered.Since, loaded: t.Loaded}
	var copying error
	t.Set, copying = s.references.Set(id, now.rollout)
	s.scores.mu.Lock()
	before := s.scores.standings[id]
	if copying == nil {
		now.Standing = s.scores.board.Weigh(clock.Now(), t)
	} else {
		// Part of a set proves nothing. The other agent can still clear the candidate.
		now.Due.Hold = t.Candidate.Version
	}
	s.scores.standings[id] = now
	s.scores.mu.Unlock()

	if !slices.Equal(now.Missed, before.Missed) && now.Report.Rollout != 0 {
		s.references.NoteMissed(id, reference.Missed{Version: t.Candidate.Version, Against: t.Incumbent.Version, Keys: now.Missed})
	}
	if a := now.Alarm; a != nil {
		loss := plan.Local{Kind: a.Kind, Version: t.Candidate.Version, Line: id, Ground: a.Ground}
		if slices.Contains(s.currentPlan().Site.Classes, a.Class) {
			loss.Class = a.Class
		}
		s.decideByCounts(loss, a.Reason)
	}
	return now
}

// scoringDue returns what a line's references ask of one of its nodes. A new candidate is weighed at once, or a node could start
// to serve it first. Nothing else is, since the answer may be a rollback's.
func (s *site) scoringDue(node poll.Statement) poll.Scoring {
	id := node.Report.ID.Line()
	s.mu.Lock()
	memory := s.rules.Memory()
	s.mu.Unlock()
	known := s.scores.of(id)
	if candidate, offered := memory.Line(id).Candidate(); offered && candidate.Since != known.rollout {
		t := s.trial(id)
		known = s.weigh(&t)
	}
	due := known.Due
	if slices.Contains(known.loaded, due.Hold) && !slices.Contains(node.Loaded, due.Hold) {
		// A mate can score the candidate, so a node with one slot need not leave service for that.
		due.Unscored = slices.DeleteFunc(slices.Clone(due.Unscored), func(v plan.Version) bool { return v == due.Hold })
	}
	return due
}

// referenceCounts returns what may leave the plant of each line's references.
func (s *site) referenceCounts() (lines []health.References) {
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	for _, known := range s.scores.standings {
		if known.Report.Line != "" {
			lines = append(lines, known.Report)
		}
	}
	return lines
}

func (s *site) mountScoring(mux *http.ServeMux) {
	mux.Handle("POST "+reference.PathScore, rpc.Only(rpc.Small(rpc.Handle(s.answerOffer)), pki.Node))
	mux.Handle("POST "+pathSheets, rpc.Only(rpc.Small(rpc.Handle(s.answerSheets)), pki.Site))
}

func (s *site) answerOffer(_ context.Context, from pki.Name, o reference.Offer) (reference.Task, error) {
	node := fleet.NodeID(from.ID)
	s.scores.mu.Lock()
	s.scores.board.Hear(clock.Now(), node, o)
	s.scores.mu.Unlock()
	t := s.trial(node.Line())
	if len(s.weigh(&t).Due.Unscored) == 0 {
		return reference.Task{}, nil
	}
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	return s.scores.board.Assign(clock.Now(), &t, node, o), nil
}

// keepWeighing follows changes to the sets, and the answers that come from the other agent.
func (s *site) keepWeighing(ctx context.Context) {
	for clock.Sleep(ctx, weighEvery) {
		p := s.currentPlan()
		if p == nil {
			continue
		}
		for _, line := range p.Lines {
			t := s.trial(line.ID)
			s.weigh(&t)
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
