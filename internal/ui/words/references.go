package words

import (
	"cmp"
	"fmt"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// EvidenceTitle says what some evidence is of.
func EvidenceTitle(e gate.Evidence) string {
	switch {
	case e.Wave == 0:
		return "Evidence after promotion, since the version last looked sound"
	case 0 < e.Since && e.Since < e.Wave:
		return fmt.Sprintf("Evidence of wave %d, with the labels since wave %d", e.Wave, e.Since)
	}
	return fmt.Sprintf("Evidence of wave %d", e.Wave)
}

// WatchEvidence words the evidence of the fleet-wide watch, which is one test on all plants together.
func WatchEvidence(v plan.Version, e gate.Evidence) string {
	w := e.Whole
	if w.Candidate.Recall == nil || w.Baseline.Recall == nil || len(w.Tests) == 0 {
		return "It has no figures."
	}
	of := ""
	if len(e.Classes) > 0 {
		of = " of the class " + e.Classes[0].Name
	}
	return fmt.Sprintf("Of %d labelled defects%s that either version rejected in all plants together, %s caught %s percent and the version before it %s, with 95%% intervals. "+
		"That proves a loss of over %s, after allowing for wrong labels.",
		w.LabelledDefects, of, v, Interval(*w.Candidate.Recall), Interval(*w.Baseline.Recall), Percent(w.Tests[0].Fail.Limit))
}

// ReferenceScope names the lines of a finding.
func ReferenceScope(f gate.ReferenceFinding) string {
	if f.Scope == fleet.Everything {
		return "all lines"
	}
	return string(f.Scope)
}

// referenceOutcomes has the gravest first.
var referenceOutcomes = []struct {
	health.ReferenceOutcome
	Note
}{
	{health.ReferencesLoss, Note{"proven worse", Alarm}},
	{health.ReferencesDoubt, Note{"in doubt", Alarm}},
	{health.ReferencesScoring, Note{"being scored", Active}},
	{health.ReferencesTooFew, Note{"left to live labels", Wary}},
	{health.ReferencesPassed, Note{"passed", Well}},
}

// ReferenceResult says what a line's references have shown, or for the whole, how many lines have each outcome.
func ReferenceResult(all *gate.ReferenceFindings, f gate.ReferenceFinding) (result Note) {
	var counts []string
	for _, o := range referenceOutcomes {
		if o.ReferenceOutcome == f.Outcome {
			return o.Note
		}
		if n := all.Lines[o.ReferenceOutcome]; n > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", n, o.Text))
			result.Tone = cmp.Or(result.Tone, o.Tone)
		}
	}
	result.Text = strings.Join(counts, ", ")
	return result
}
