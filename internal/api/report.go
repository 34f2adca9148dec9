package api

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Report is what a corrective-action report asks about a version that was rolled back. The lists of parts stay in the plants.
type Report struct {
	Cluster string      `json:"cluster"`
	Model   ModelRecord `json:"model"`
	// Made is when the report was made, by the leader's clock like all its times.
	Made time.Time `json:"made"`
	// Decision is the change that withdrew the version. It has the evidence that the gate had then, whoever decided.
	Decision *Entry `json:"decision"`
	// LastJudged is the gate's last decision with evidence before that, if Decision has none.
	LastJudged *Entry `json:"last_gate_decision,omitempty"`
	// Proofs has the counts on which plants proved a loss by themselves.
	Proofs []health.Proof `json:"plant_evidence,omitempty"`
	// Rollback says who has yet to confirm. Confirmed is when HQ recorded that all had.
	Rollback  RollbackStatus `json:"rollback"`
	Confirmed time.Time      `json:"confirmed,omitzero"`
	// Events is the version's history, oldest first and without evidence.
	Events []*Entry `json:"events"`
	// Quality has one row for each stage.
	Quality []Quality `json:"quality"`
	// Service is the sum of Plants. It lacks the parts of those in Unreported.
	Service
	Plants     []PlantReport   `json:"plants"`
	Unreported []fleet.PlantID `json:"unreported_plants,omitempty"`
}

// Service is what a version did. Each line's counts are rounded up to ten, and its time to a minute.
type Service struct {
	// From is when HQ made the plan under which it gave its first verdict, and so no later than that verdict.
	From time.Time `json:"from,omitzero"`
	// Minutes is the longest time on one line from its first verdict to its last.
	Minutes int64 `json:"minutes"`
	Passed  int64 `json:"passed"`
	// Suspect counts the passes that kestrel plant trace --suspect lists.
	Suspect int64 `json:"suspect"`
	// Incomplete says that records are missing or a plant has not reported, so that the true figures may be higher.
	Incomplete bool `json:"incomplete,omitempty"`
}

// PlantReport is a plant that has reported what the version did there.
type PlantReport struct {
	ID fleet.PlantID `json:"id"`
	Service
	// Open says that some of its nodes have not confirmed the rollback, so that its figures may rise.
	Open bool `json:"open,omitempty"`
	// Lines has those on which the version gave verdicts, or may have.
	Lines []LineReport `json:"lines"`
}

// LineReport is one line. An empty ID stands for those that have left the fleet file.
type LineReport struct {
	ID fleet.LineID `json:"id"`
	Service
}

// Add adds what the version did elsewhere.
func (s *Service) Add(other Service) {
	if s.From.IsZero() || !other.From.IsZero() && other.From.Before(s.From) {
		s.From = other.From
	}
	s.Minutes = max(s.Minutes, other.Minutes)
	s.Passed += other.Passed
	s.Suspect += other.Suspect
	s.Incomplete = s.Incomplete || other.Incomplete
}

// Ran returns on how many of the plant's lines the version is known to have given verdicts.
func (p PlantReport) Ran() (n int) {
	for _, line := range p.Lines {
		if line.Minutes > 0 {
			n++
		}
	}
	return n
}

// Ran returns on how many lines the version is known to have given verdicts.
func (r Report) Ran() (n int) {
	for _, p := range r.Plants {
		n += p.Ran()
	}
	return n
}

// Lines returns the lines of all plants.
func (r Report) Lines() (lines []LineReport) {
	for _, p := range r.Plants {
		lines = append(lines, p.Lines...)
	}
	return lines
}

// Version returns the version that the report is about.
func (r Report) Version() plan.Version { return r.Rollback.Version }
