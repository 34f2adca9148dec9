package site

import (
	"cmp"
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
	standings map[fleet.TrackID]standing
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
	return s.trial.Offered.Release == t.Offered.Release && s.trial.Baseline == t.Baseline && s.trial.Parked == t.Parked
}

func (all *scores) of(id fleet.TrackID) standing {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.standings[id]
}

func (all *scores) status() (lines []api.Scoring) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, known := range all.standings {
		r := known.found.Report
		if known.trial.Parked || r.Rollout == 0 || r.Size == 0 && r.Outcome == health.ReferencesTooFew {
			continue
		}
		view := api.Scoring{References: r, Crashing: known.found.Crashing}
		if known.trial.Offered.Late {
			view.Promoted = known.trial.Candidate.Version
		}
		lines = append(lines, view)
	}
	slices.SortFunc(lines, func(a, b api.Scoring) int { return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(a.Model, b.Model)) })
	return lines
}

func (s *site) trials(id fleet.LineID) []scoring.Trial {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.trialsLocked(clock.Now(), id)
}

// trialsLocked returns one for each of the line's tracks that runs or has an offer.
func (s *site) trialsLocked(now time.Duration, id fleet.LineID) (trials []scoring.Trial) {
	memory := s.rules.Memory()
	if memory.Plan == nil || memory.Plan.Line(id) == nil {
		return nil
	}
	line, nodes := memory.Plan.Line(id), s.rules.Statements(now, id)
	for _, t := range line.AllTracks() {
		if t.Candidate != nil || !scoring.Parked(line.Line, t.Model, nodes) {
			trials = append(trials, scoring.TrialOf(&memory, fleet.TrackID{Line: id, Model: t.Model}, nodes))
		}
	}
	return trials
}

// addScoring gives a node's answer what the references of each track ask of it.
func (s *site) addScoring(answer *poll.Answer, node poll.Statement, trials []scoring.Trial) {
	answer.NamedReferences = map[fleet.ModelName]poll.Scoring{}
	for _, t := range trials {
		if due := s.scoringDue(node, t); t.Model == "" {
			answer.References = due
		} else if due.Blocked != "" || len(due.Unscored) > 0 {
			answer.NamedReferences[t.Model] = due
		}
	}
}

// weigh gives a line's trial its set, and brings its standing up to date. The agent must have a plan.
func (s *site) weigh(t scoring.Trial) standing {
	set, copying := s.references.Set(t.Track(), t.Offered.Since)
	t.Set, t.Partial = set, copying != nil
	now, classes := standing{trial: t}, s.currentPlan().Site.Classes
	s.scores.mu.Lock()
	before := s.scores.standings[t.Track()].found
	now.found = s.scores.board.Weigh(clock.Now(), &now.trial)
	if report := now.found.Report; report.Rollout != 0 || copying == nil {
		if !slices.Contains(classes, report.Class) {
			report.Class = "" // only the fleet file's names may leave the plant
		}
		now.outgoing = s.scores.board.Outgoing(report)
	}
	s.scores.standings[t.Track()] = now
	s.scores.mu.Unlock()

	if missed := now.found.Missed; len(missed) > 0 && (before.Report.Rollout != now.found.Report.Rollout || !slices.Equal(before.Missed, missed)) {
		s.references.NoteMissed(t.Track(), reference.Missed{Version: t.Candidate.Version, Against: t.Baseline.Version, Keys: missed})
	}
	return now
}

// scoringDue returns what a line's references ask of one of its nodes. A new offer is weighed at once, or a node could start
// to serve it first. Nothing else is, since the answer may be a rollback's.
func (s *site) scoringDue(node poll.Statement, t scoring.Trial) poll.Scoring {
	known := s.scores.of(t.Track())
	if t.Candidate.Version != "" && !known.covers(t) {
		known = s.weigh(t)
	}
	due := known.found.Due
	if t.Candidate.Version == "" {
		due.Blocked, due.Decided = "", false // it may be the line's head by now
	}
	own := t.On(node.Report.ID)
	due.Unscored = slices.DeleteFunc(slices.Clone(known.found.UnscoredBy(own)), func(v plan.Version) bool {
		// If a line mate can score a held version, a node with one slot need not leave service for that.
		return due.OnDisk(v) && own.Loaded[v] && !slices.Contains(node.Loaded, v)
	})
	return due
}

// referenceCounts returns what may leave the plant of each line's references.
func (s *site) referenceCounts() (lines []health.References) {
	s.scores.mu.Lock()
	defer s.scores.mu.Unlock()
	for _, known := range s.scores.standings {
		if known.outgoing.Line != "" && !known.trial.Parked {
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
	var known standing
	for _, t := range s.trials(node.Line()) {
		if t.Model == o.Model {
			known = s.weigh(t)
		}
	}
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
		weighed := map[fleet.TrackID]bool{}
		for _, line := range p.Lines {
			for _, t := range s.trials(line.ID) {
				// A parked track's offer is weighed once, and again when the model runs.
				if !t.Parked || !s.scores.of(t.Track()).trial.Parked {
					s.weigh(t)
				}
				weighed[t.Track()] = true
			}
		}
		s.scores.mu.Lock()
		maps.DeleteFunc(s.scores.standings, func(id fleet.TrackID, _ standing) bool { return !weighed[id] })
		s.scores.mu.Unlock()
	}
}
