package poll

import (
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// OtherAgent is what one site agent says to the other, both as a question and as an answer.
type OtherAgent struct {
	Boot uint64 `json:"boot"`
	// Seq rises whenever anything else changes but a download's progress.
	Seq   uint64     `json:"seq"`
	Epoch plan.Epoch `json:"epoch"`
	// Level is the agent's build.Level.
	Level int `json:"level,omitempty"`
	// Plan is shown to an agent that is behind.
	Plan *plan.Signed `json:"plan,omitempty"`
	// Orders has those of the agent's stop orders that the other has yet to save, and SavedOrders names those on its disk.
	Orders      plan.Orders    `json:"orders,omitempty"`
	SavedOrders []plan.OrderID `json:"saved_orders,omitempty"`
	// AuditSum sums up the agent's audit, and SavedAuditSum the one on its disk. Audit is shown if the other's sum differs.
	AuditSum      uint64          `json:"audit_sum,omitempty"`
	SavedAuditSum uint64          `json:"saved_audit_sum,omitempty"`
	Audit         []plan.Decision `json:"decisions,omitempty"`
	OnDisk        []plan.Version  `json:"holds,omitempty"`
	Fetch         health.Fetch    `json:"fetch,omitzero"`
	Revocations   *Revocations    `json:"revocations,omitempty"`
	// Connected says that HQ answers this agent, and Pulling that its download crosses the plant's link.
	Connected bool `json:"connected,omitempty"`
	Pulling   bool `json:"pulling,omitempty"`
}
