package words

import (
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

// Phase names where a rollout stands.
func Phase(phase api.Phase) Note {
	tone := Wary
	switch phase {
	case api.Done:
		tone = Well
	case api.Running:
		tone = Active
	case api.RolledBack:
		tone = Alarm
	}
	return Note{strings.ReplaceAll(string(phase), "_", " "), tone}
}

// Wave says which wave a rollout is in.
func Wave(r api.RolloutStatus) string {
	if NextWave(r) == 1 {
		return "before its first wave"
	}
	return fmt.Sprintf("wave %d of %d", r.Wave, len(r.Waves))
}

// NextWave returns the number of the first wave that has not begun.
func NextWave(r api.RolloutStatus) int {
	// A rollout whose first wave waits for approval is in wave 1 too.
	if len(r.Waves) > 0 && r.Waves[0].State == api.WaveAhead {
		return 1
	}
	return r.Wave + 1
}

// WaveStanding is WaveKind for a wave of a rollout that has started.
func WaveStanding(w api.WaveStatus) string {
	if w.Approved {
		return strings.TrimPrefix(WaveKind(w.Shadow, false)+", approved", ", ")
	}
	return WaveKind(w.Shadow, w.Approve)
}

// WaveKind says how a wave differs from an ordinary one.
func WaveKind(shadow, approve bool) string {
	var kinds []string
	if shadow {
		kinds = append(kinds, "shadow")
	}
	if approve {
		kinds = append(kinds, "on approval")
	}
	return strings.Join(kinds, ", ")
}

// WithoutSubject shortens a reason that stands beside the name of what it is about.
func WithoutSubject(o api.Obstacle) string {
	return strings.Replace(strings.TrimPrefix(o.Reason, string(o.Scope)+" "), " from "+string(o.Scope)+" ", " ", 1)
}

// Stratum names a part of a wave.
func Stratum(scope fleet.Scope) string {
	if scope == fleet.Everything {
		return "whole wave"
	}
	return string(scope)
}

// Test says how far one of the gate's tests has come.
func Test(t gate.Test) Note {
	switch {
	case t.Fail.Proven():
		return Alarm.Of("failed: proven above %s", Percent(t.Fail.Limit))
	case t.Pass.Proven():
		return Well.Of("passed: proven below %s", Percent(t.Pass.Limit))
	}
	return Wary.Of("open: %.0f%% of the evidence that it is below %s", 100*max(0, t.Pass.LnE/t.Pass.Threshold), Percent(t.Pass.Limit))
}

// Harm says what one of the gate's tests measures.
func Harm(c gate.Criterion) string {
	return map[gate.Criterion]string{
		gate.RecallDrop: "defects lost, net", gate.FalseRejectRise: "more good parts rejected", gate.MinRecall: "defects missed",
		gate.FalseRejectRate: "good parts rejected", gate.LateFraction: "more parts late or failed",
		gate.ClassDrop: "defects of one class lost, net", gate.SplitDrop: "fewer defects caught, on split lines",
	}[c]
}

// Consequence says what follows once a rule's harm is proven.
func Consequence(r gate.Rule) string {
	then := map[gate.Outcome]string{
		gate.RollBack: "rolls back", gate.Pause: "pauses", gate.Cancel: "cancels", gate.Wait: "holds the line on the old version",
	}[r.Then]
	if r.Criterion == gate.FalseRejectRate {
		return then + " if also above the old version; else pauses"
	}
	return then
}

// Interval writes an estimate and its interval as percentages.
func Interval(i gate.Interval) string {
	return fmt.Sprintf("%.1f (%.1f-%.1f)", 100*i.Value, 100*i.Low, 100*i.High)
}

// OfCaught explains the rates that have gate.Rates.OfCaught set.
const OfCaught = "few passed parts have labels, so recall counts only the defects that at least one version caught"

// Rates lists the rates worth showing: the whole wave's, each stratum's, and those of the lines with the lowest recall.
func Rates(e gate.Evidence, lines int) []gate.Rates {
	rates := []gate.Rates{e.Whole.Rates}
	for _, stratum := range e.Strata {
		rates = append(rates, stratum.Rates)
	}
	for _, line := range e.Lines[:min(lines, len(e.Lines))] {
		if !slices.ContainsFunc(rates, func(r gate.Rates) bool { return r.Scope == line.Scope }) {
			rates = append(rates, line)
		}
	}
	return rates
}

// Finding is one of the gate's tests, with where it was made.
type Finding struct {
	Scope fleet.Scope
	gate.Test
}

// Findings lists the tests worth showing: the whole wave's, and those that have proven a harm in a stratum.
func Findings(e gate.Evidence) (findings []Finding) {
	for i, finding := range append([]gate.Finding{e.Whole}, e.Strata...) {
		for _, test := range finding.Tests {
			if i == 0 || test.Fail.Proven() {
				findings = append(findings, Finding{finding.Scope, test})
			}
		}
	}
	return findings
}
