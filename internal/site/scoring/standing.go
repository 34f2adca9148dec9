package scoring

import (
	"slices"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
)

// stallAfter is how long scoring must stand still before the line says why.
const stallAfter = 30 * time.Second

// Standing is what a line's references say now.
type Standing struct {
	// Report may leave the plant.
	Report health.References
	Due    poll.Scoring
	// Alarm is the proof of a loss, on which the plant must withdraw the candidate.
	Alarm *gate.Alarm
	// Missed has the defects that the incumbent catches and the candidate misses.
	Missed []reference.Key
	// Crashing has the ids of the references that crashed a version.
	Crashing []string
}

// run is what a Board remembers of one line in one rollout.
type run struct {
	rollout plan.Epoch
	// answered counts both versions' answers, and moved is when that last changed.
	answered int
	moved    time.Duration
	// reported has the counts that left the plant last.
	reported health.ReferenceCounts
	// doubtWave is the wave in which the references first left a doubt, or zero.
	doubtWave int
}

// Weigh returns the line's standing.
func (b *Board) Weigh(now time.Duration, t *Trial) Standing {
	s := Standing{Report: health.References{Line: t.Line}}
	for _, r := range t.Set.References {
		s.Report.Size++
		if r.Defective {
			s.Report.Defects++
		}
	}
	if t.Incumbent.Version == "" || s.Report.Size == 0 {
		delete(b.runs, t.Line)
		if t.Candidate.Version != "" {
			s.Report.Rollout, s.Report.Outcome = t.Offered.Since, health.ReferencesTooFew
		}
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
	if t.Candidate.Version == "" {
		delete(b.runs, t.Line)
		return s
	}
	r := b.runs[t.Line]
	if r == nil || r.rollout != t.Offered.Since {
		r = &run{rollout: t.Offered.Since, moved: now}
		b.runs[t.Line] = r
	}
	test, missed, answered := b.count(t)
	if answered != r.answered {
		r.answered, r.moved = answered, now
	}
	outcome, alarm := test.Judge(t.Line, t.Criteria)
	if t.Offered.SentBack {
		alarm = nil // other lines rely on it, so a loss only holds this line, and HQ cancels the rollout
	}
	if outcome == health.ReferencesLoss && t.Offered.Back {
		outcome = health.ReferencesDoubt
	}
	s.Alarm, s.Missed = alarm, missed
	s.Report.Rollout, s.Report.Outcome, s.Report.Counts = r.rollout, outcome, r.release(test.ReferenceCounts)
	if outcome != health.ReferencesScoring {
		s.Due.Unscored = nil
	}
	if r.holds(outcome, t) {
		s.Due.Hold = t.Candidate.Version
	}
	switch unloaded := func(v plan.Version) bool { return !slices.Contains(t.Loaded, v) }; {
	case outcome != health.ReferencesScoring:
	case gaveUp:
		s.Report.Waits = health.ReferencesCrash
	case now < r.moved+stallAfter:
	case slices.ContainsFunc(s.Due.Unscored, unloaded):
		s.Report.Waits = health.ReferencesNoModel
	default:
		s.Report.Waits = health.ReferencesNoTime
	}
	return s
}

// takeVerdicts notes what the versions said of collected references as live parts. So the serving model, whose time is
// the scarcest, need score little but imported ones.
func (b *Board) takeVerdicts(t *Trial) {
	for _, side := range t.sides() {
		for _, r := range t.Set.References {
			switch side.Version {
			case r.CaughtBy:
				b.note(t.sheet(side), r.Key, reference.Rejects)
			case r.MissedBy:
				b.note(t.sheet(side), r.Key, reference.Passes)
			}
		}
	}
}

// holds reports whether nodes must not start to serve the candidate. A doubt is for HQ to act on, but a line that can
// have no second opinion does not serve under one either, until a person has ended the wave.
func (r *run) holds(outcome health.ReferenceOutcome, t *Trial) bool {
	c := t.Offered
	if outcome != health.ReferencesDoubt {
		r.doubtWave = 0
		return outcome == health.ReferencesScoring || outcome == health.ReferencesLoss
	}
	if r.doubtWave == 0 {
		r.doubtWave = c.Wave
	}
	return r.doubtWave == c.Wave && !c.Back && !t.CanShadow
}

// release returns the counts that may leave the plant. They move by whole batches, so that none tells of one image.
func (r *run) release(counts health.ReferenceCounts) health.ReferenceCounts {
	scored, before := counts.Scored(), r.reported.Scored()
	switch {
	case scored < health.Batch:
		r.reported = health.ReferenceCounts{Unreadable: counts.Unreadable}
		if counts.Left > 0 {
			r.reported.Left = counts.Left + scored
		}
	case counts.Left == 0 || scored >= before+health.Batch || scored < before:
		r.reported = counts
	default:
		r.reported.Left = counts.Left + scored - before
	}
	return r.reported
}

// count sorts the set by what the two versions said. answered is how many answers they have given.
func (b *Board) count(t *Trial) (test gate.ReferenceTest, missed []reference.Key, answered int) {
	candidate, incumbent := b.sheets[t.sheet(t.Candidate)], b.sheets[t.sheet(t.Incumbent)]
	test.Uses, test.FalseRejects = t.Set.Uses, t.Set.FalseRejects
	for _, r := range t.Set.References {
		ours, theirs := candidate.answer(r.Key), incumbent.answer(r.Key)
		for _, a := range [...]reference.Answer{ours, theirs} {
			if a > reference.Lost {
				answered++
			}
		}
		if theirs == reference.Fails || theirs == reference.Crashes {
			test.Unreadable++
			continue
		}
		image := gate.Reference{
			Origin: t.origin(r), Defective: r.Defective, Class: r.Class,
			Candidate: opinion(ours), Incumbent: opinion(theirs), Failed: ours == reference.Fails || ours == reference.Crashes,
		}
		if ours == reference.Crashes {
			// The incumbent is spared such an image, so it counts against the candidate without that answer.
			image.Incumbent = gate.Reject
		}
		test.Count(image, 1)
		if r.Defective && theirs == reference.Rejects && ours == reference.Passes {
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

func (t *Trial) origin(r reference.Reference) gate.Origin {
	if r.Origin == reference.Imported {
		return gate.Imported
	}
	return gate.OriginOf([]plan.Version{r.CaughtBy}, t.Candidate.Version, t.Incumbent.Version)
}

// counts reports whether the gate would use the reference.
func (t *Trial) counts(r reference.Reference) bool { return t.origin(r) != gate.CaughtByCandidate }
