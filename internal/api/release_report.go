package api

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// ReleaseReport is what an auditor asks about a version that passed its rollout.
type ReleaseReport struct {
	Cluster string      `json:"cluster"`
	Model   ModelRecord `json:"model"`
	// Runner names the one that the version brings. Each of its Variants has its own.
	Runner   string    `json:"runner,omitempty"`
	Variants []Variant `json:"variants,omitempty"`
	// Made is when the report was made, by the leader's clock like all its times.
	Made      time.Time `json:"made"`
	Started   time.Time `json:"started"`
	StartedBy string    `json:"started_by"`
	Passed    time.Time `json:"passed"`
	// File is the rollout's file with its waves filled in, and Gate has every criterion, also those left at their defaults.
	File string   `json:"rollout_file"`
	Gate []string `json:"gate"`
	// Passes has the gate's decisions in that rollout, each with its evidence.
	Passes []*Entry `json:"passes"`
	// These say where people set the gate aside: the waves that passed on a waiver, the pauses that were resumed, what was
	// freed from being required, and what was taken out of the rollout. Events says who did so, and why.
	Waived    []int         `json:"waived_waves,omitempty"`
	Overruled []plan.Ground `json:"overruled,omitempty"`
	Excused   []fleet.Scope `json:"excused,omitempty"`
	Skipped   []fleet.Scope `json:"skipped,omitempty"`
	// Emergency says that the rollout could go on outside change windows, and in a freeze.
	Emergency bool `json:"emergency,omitempty"`
	// Taken covers the lines that count it among their good versions, and Held those on which it is set aside now.
	Taken []fleet.Scope `json:"taken_on,omitempty"`
	Held  []fleet.Scope `json:"held_on,omitempty"`
	// Ungated has those of Taken on which no gate has tested it.
	Ungated []Ungated `json:"ungated,omitempty"`
	// Withdrawn says that it has been rolled back since.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// Events is the version's history, oldest first and without evidence.
	Events []*Entry `json:"events"`
	// Quality has one row for each stage.
	Quality []Quality `json:"quality"`
}

// Ungated is lines that got a version in one way, and with no test of their own labels.
type Ungated struct {
	// Basis is initial, inherited, rollback_to, cannot_compare or waived.
	Basis plan.Basis    `json:"basis"`
	On    []fleet.Scope `json:"on"`
}

// Evidence returns what each wave passed on. A last wave that waits for change windows passes once in each, and the latest stands.
func (r ReleaseReport) Evidence() (waves []*gate.Evidence) {
	for _, pass := range r.Passes {
		if e := pass.Evidence; e != nil && e.Wave > 0 {
			waves = append(slices.DeleteFunc(waves, func(earlier *gate.Evidence) bool { return earlier.Wave == e.Wave }), e)
		}
	}
	return waves
}
