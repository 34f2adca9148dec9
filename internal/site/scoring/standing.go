package scoring

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
)

// stallAfter is how long scoring must stand still before the line says why.
const stallAfter = 30 * time.Second

// Standing is what a line's references say now of one trial.
type Standing struct {
	// Report has exact figures, which must stay in the plant.
	Report health.References
	Due    poll.Scoring
	// Missed has the defects that the baseline catches and the candidate misses.
	Missed []reference.Key
	// Crashing has the ids of the references that crashed a version.
	Crashing []string
	// unscored has Due.Unscored by kind.
	unscored map[kindID][]plan.Version
}

type runID struct {
	track   fleet.TrackID
	rollout plan.Epoch
	kind    kindID
}

// run is what a Board remembers of one trial: how many answers both versions have given, whether the candidate is loaded,
// and when it last got on.
type run struct {
	answered int
	loaded   bool
	moved    time.Duration
}

// stalled reports whether the trial has had no new answer for a while, nor has its candidate just loaded.
func (b *Board) stalled(now time.Duration, t *Trial, answered int) bool {
	id, loaded := runID{t.Track(), t.Offered.Since, t.kind}, t.Loaded[t.Candidate.Version]
	if r := b.runs[id]; r == nil || r.answered != answered || loaded && !r.loaded {
		b.runs[id] = &run{answered: answered, moved: now}
	}
	b.runs[id].loaded = loaded
	return now >= b.runs[id].moved+stallAfter
}

func (b *Board) weighKind(now time.Duration, t *Trial) Standing {
	s := Standing{Report: health.References{Line: t.Line, Model: t.Model, Rollout: t.Offered.Since, Size: int64(len(t.Set.References))}}
	for _, r := range t.Set.References {
		if r.Defective {
			s.Report.Defects++
		}
	}
	offered := t.Candidate.Version != ""
	switch {
	case offered && (t.Baseline.Version == "" || t.Criteria.MaxRecallDrop == nil):
		s.Report.Outcome = health.ReferencesTooFew
		return s
	case offered && t.Partial:
		// Part of a set proves nothing. The other agent can still clear the candidate.
		s.Report.Outcome = health.ReferencesScoring
		if b.stalled(now, t, -1) {
			s.Report.Waits = health.ReferencesCopying
		}
		s.block(t)
		return s
	case t.Baseline.Version == "":
		return s
	}
	b.takeVerdicts(t)
	gaveUp := b.gaveUp(t)
	if !gaveUp {
		s.Due.Unscored = b.unscored(t)
	}
	for _, side := range t.sides() {
		for _, r := range b.crashing(t, side) {
			s.Crashing = append(s.Crashing, r.ID)
		}
	}
	if !offered {
		return s
	}
	test, missed, answered := b.count(t)
	s.Report.Counts, s.Missed = test.ReferenceCounts, missed
	s.Report.Outcome = test.Judge(t.Criteria)
	s.Report.OfClass, s.Report.Class = test.Class != "", test.Class
	if s.Report.Outcome == health.ReferencesLoss {
		s.Due.Unscored = nil
		if t.Offered.Back {
			// A person has sent the line back to a version that may well be the weaker.
			s.Report.Outcome = health.ReferencesDoubt
		}
	}
	s.block(t)
	stalled := b.stalled(now, t, answered)
	switch unloaded := func(v plan.Version) bool { return !t.Loaded[v] }; {
	case s.Report.Outcome != health.ReferencesScoring:
	case gaveUp:
		s.Report.Waits = health.ReferencesCrash
	case !stalled:
	case slices.ContainsFunc(s.Due.Unscored, unloaded):
		s.Report.Waits = health.ReferencesNoModel
	default:
		s.Report.Waits = health.ReferencesNoTime
	}
	return s
}

// block keeps nodes from starting to serve the offer, if the outcome asks for that. An objection does until the plan has
// cleared the line.
func (s *Standing) block(t *Trial) {
	outcome := s.Report.Outcome
	s.Due.Decided = outcome.Blocks(t.Offered.Cleared, t.Offered.LossAccepted) && !t.Offered.Back
	if s.Due.Decided || outcome == health.ReferencesScoring {
		s.Due.Blocked = t.Candidate.Version
	}
}

// Outgoing returns what may leave the plant of a report.
func (b *Board) Outgoing(exact health.References) health.References {
	id := fleet.TrackID{Line: exact.Line, Model: exact.Model}
	if b.outgoing[id] == nil {
		b.outgoing[id] = &outgoing{}
	}
	return b.outgoing[id].follow(exact)
}

// takeVerdicts notes what the versions said of collected references as live parts. So the serving model, whose time is
// the scarcest, need score little but imported ones.
func (b *Board) takeVerdicts(t *Trial) {
	for _, side := range t.sides() {
		for _, r := range t.Set.References {
			if r.Origin != reference.Collected {
				continue // a saved part may be from another line or cluster, where that name judged otherwise
			}
			switch side.Version {
			case r.CaughtBy:
				b.note(t.sheet(side), r.Key, reference.Rejects)
			case r.MissedBy:
				b.note(t.sheet(side), r.Key, reference.Passes)
			}
		}
	}
}

// count sorts the set by what the two versions said. answered is how many answers they have given.
func (b *Board) count(t *Trial) (test gate.ReferenceTest, missed []reference.Key, answered int) {
	candidate, baseline := b.answers(t, t.Candidate), b.answers(t, t.Baseline)
	test.Uses, test.FalseRejects, test.Unreadable = t.Set.Uses, t.Set.FalseRejects, t.Set.Lost
	for _, r := range t.Set.References {
		for _, side := range [...]answers{candidate, baseline} {
			if side.standing(r.Key) > reference.Lost {
				answered++
			}
		}
		if candidate.needs(r, baseline) || baseline.needs(r, candidate) {
			test.Left++
			continue
		}
		ours, theirs := candidate.answer(r.Key), baseline.answer(r.Key)
		if t.counts(r) && (theirs == reference.Fails || theirs == reference.Crashes) {
			test.Unreadable++
			continue
		}
		image := gate.Reference{
			Origin: t.origin(r), Defective: r.Defective, Class: r.Class,
			Candidate: opinion(ours), Baseline: opinion(theirs), Failed: ours == reference.Fails || ours == reference.Crashes,
		}
		if ours == reference.Crashes {
			// The baseline is spared such an image, so it counts against the candidate without that answer.
			image.Baseline = gate.Reject
		}
		if t.OnlyNode && t.counts(r) && theirs < reference.Passes {
			// Taken to be right on it, the baseline is flattered as it is by its own catches.
			image.Origin, image.Baseline = gate.CaughtByBaseline, gate.OpinionOf(r.Defective)
		}
		test.Count(image, 1)
		if r.Defective && image.Baseline == gate.Reject && ours == reference.Passes {
			missed = append(missed, r.Key)
		}
	}
	return test, missed, answered
}

func opinion(a reference.Answer) gate.Opinion {
	if a < reference.Passes {
		return gate.NoOpinion
	}
	return gate.OpinionOf(a == reference.Rejects)
}
