package gate

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// ReferenceFindings is what the reference images of a rollout's lines have shown.
type ReferenceFindings struct {
	// Lines counts the lines that have a set, by its outcome.
	Lines map[health.ReferenceOutcome]int `json:"lines"`
	// Whole is their sum, and Worst has the few that speak most against the candidate.
	Whole ReferenceFinding   `json:"whole"`
	Worst []ReferenceFinding `json:"worst,omitempty"`
}

// ReferenceFinding compares the versions on the images that both have scored.
type ReferenceFinding struct {
	Scope   fleet.Scope             `json:"scope"`
	Outcome health.ReferenceOutcome `json:"outcome,omitempty"`
	// Defective sorts the known defects by which versions rejected them, and Good the images known to be good.
	Defective health.Opinions `json:"defective"`
	Good      health.Opinions `json:"good"`
	// Left counts the images that have yet to be scored.
	Left int64 `json:"left,omitempty"`
}

func (f *ReferenceFinding) add(c *health.ReferenceCounts) {
	add := func(to *health.Opinions, from health.Opinions) {
		to.Both += from.Both
		to.OnlyBaseline += from.OnlyBaseline
		to.OnlyCandidate += from.OnlyCandidate
		to.Neither += from.Neither
	}
	for _, g := range [...]health.ReferenceGroup{c.Imported, c.Earlier, c.Baseline} {
		add(&f.Defective, g.Defective)
		add(&f.Good, g.Good)
	}
	f.Left += c.Left
}

// ReferencesFound sums up what the input has on reference images. It returns nil if none of the lines has a set.
func ReferencesFound(in Input) *ReferenceFindings {
	const shown = 8
	found := &ReferenceFindings{Lines: map[health.ReferenceOutcome]int{}, Whole: ReferenceFinding{Scope: fleet.Everything}}
	for _, line := range in.Lines {
		entry := in.References[line.ID]
		if entry.Size == 0 && (entry.Outcome == "" || entry.Outcome == health.ReferencesTooFew) {
			continue
		}
		f := ReferenceFinding{Scope: fleet.Scope(line.ID), Outcome: entry.Outcome}
		f.add(&entry.Counts)
		found.Lines[entry.Outcome]++
		found.Whole.add(&entry.Counts)
		found.Worst = append(found.Worst, f)
	}
	if len(found.Worst) == 0 {
		return nil
	}
	gravity := func(f ReferenceFinding) int {
		return slices.Index([]health.ReferenceOutcome{health.ReferencesDoubt, health.ReferencesLoss}, f.Outcome)
	}
	lost := func(f ReferenceFinding) int64 { return f.Defective.OnlyBaseline - f.Defective.OnlyCandidate }
	slices.SortFunc(found.Worst, func(a, b ReferenceFinding) int {
		return cmp.Or(cmp.Compare(gravity(b), gravity(a)), cmp.Compare(lost(b), lost(a)), cmp.Compare(a.Scope, b.Scope))
	})
	found.Worst = slices.Clone(found.Worst[:min(shown, len(found.Worst))])
	return found
}
