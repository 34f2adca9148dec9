// Package status is the leader's soft state.
package status

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/rollout"
)

// Tracker is what one leader has heard during one tenure. Make a new one for each tenure. It is not safe for concurrent
// use. Each call takes the newest committed state, and now from clock.Now.
type Tracker struct{}

// New returns a tracker that knows nothing. The seed must be random: beacons and the tenure come from it.
func New(seed [32]byte, now time.Duration) *Tracker { return &Tracker{} }

// Arrival is one agent's exchange.
type Arrival struct {
	// Plant and Agent come from the certificate. Agents count from 1.
	Plant  fleet.PlantID
	Agent  int
	Report health.Report
	// Plan is the plan that the agent showed, once its signature has been checked.
	Plan *plan.Plan
	// Wall is the leader's wall clock. It serves only to report skew.
	Wall time.Time
}

// Answer converts to a wire.Confirmation.
type Answer struct {
	Epoch    plan.Epoch
	Beacon   health.Beacon
	Tenure   uint64
	Starts   []plan.Version
	WantPlan bool
}

// Exchange takes in a report and answers it. The state must come from a linearizable read begun after it arrived.
func (t *Tracker) Exchange(s *rollout.State, a Arrival, now time.Duration) Answer { return Answer{} }

// Step returns the changes that HQ should make by itself, in order. Set each one's Time, then decide and commit it like an
// operator's; drop those that are refused or fail, since the next step repeats what is still due. Call it a few times a second.
func (t *Tracker) Step(s *rollout.State, now time.Duration) []rollout.Request { return nil }

// Status returns the view of a scope.
func (t *Tracker) Status(s *rollout.State, scope fleet.Scope, now time.Duration) (Status, error) {
	return Status{}, nil
}

// Rollout returns the view of a version's latest rollout.
func (t *Tracker) Rollout(s *rollout.State, v plan.Version, now time.Duration) (RolloutStatus, error) {
	return RolloutStatus{}, nil
}

// Rollback returns the progress of a version's withdrawal.
func (t *Tracker) Rollback(s *rollout.State, v plan.Version, now time.Duration) (RollbackStatus, error) {
	return RollbackStatus{}, nil
}

// Explain returns the evidence on a version's latest rollout.
func (t *Tracker) Explain(s *rollout.State, v plan.Version, now time.Duration) (Explanation, error) {
	return Explanation{}, nil
}

// Preview says what starting the rollout would do, or why it would be refused.
func (t *Tracker) Preview(s *rollout.State, spec rollout.Spec, now time.Duration) (Preview, error) {
	return Preview{}, nil
}
