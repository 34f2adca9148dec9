package api

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// The calls that a plant's own operator makes to a site agent, with a bearer token. They work while HQ is cut off.
const (
	// PathPlantStatus answers a GET with a SiteStatus.
	PathPlantStatus = "/v1/status"
	// PathPlantOrder takes a posted Order and gives a Receipt, once two disks hold the decision.
	// 503 means that the outcome is unknown; sending the order again is safe.
	PathPlantOrder = "/v1/orders"
)

// TokenRevoked is the text of the 401 from a plant's machine that knows of the token's revocation. Any other 401 may come from
// one that has yet to hear of the token.
const TokenRevoked = "the token has been revoked"

// ReleaseRecords is the kind of the audit entry that says who ended the hold of a withdrawn version's passes.
const ReleaseRecords plan.LocalKind = "release_records"

// These are the kinds of the audit entries that say who changed a line's references. Their
// Reason says how many.
const (
	AddReferences    plan.LocalKind = "add_references"
	ChangeReferences plan.LocalKind = "change_references"
	RemoveReferences plan.LocalKind = "remove_references"
)

// SaveMapping and ForgetMapping are the kinds of those that say who changed how label files are read. Their Reason has the header.
const (
	SaveMapping   plan.LocalKind = "save_mapping"
	ForgetMapping plan.LocalKind = "forget_mapping"
)

// AcceptNormal is the kind of the audit entry that says who ended a line's alarms, or had its watch learn anew.
const AcceptNormal plan.LocalKind = "accept_normal"

// Order is a decision by a plant's operator.
type Order struct {
	// Kind is OperatorRollback with a Version, AllowStop with a Line, or StartNode with a Node.
	// AllowStop with a Version too is refused if the line waits to leave another.
	Kind    plan.LocalKind `json:"kind"`
	Version plan.Version   `json:"version,omitempty"`
	// Versions takes the place of Version for several that are rolled back together.
	Versions []plan.Version `json:"versions,omitempty"`
	Line     fleet.LineID   `json:"line,omitempty"`
	Node     fleet.NodeID   `json:"node,omitempty"`
	Reason   string         `json:"reason"`
	// WithoutFallback allows a rollback that leaves every line of the version with no good one.
	WithoutFallback bool `json:"without_fallback,omitempty"`
}

// Audit records who took a local decision and why. It stays in the plant.
type Audit struct {
	Order
	Time time.Time `json:"time"`
	By   string    `json:"by"`
	// Rollout and Wave tell one disagreement alarm from the next.
	Rollout plan.Epoch `json:"rollout,omitempty"`
	Wave    int        `json:"wave,omitempty"`
}

// Receipt is the answer to an order that two disks hold.
type Receipt struct {
	Audit
	// AuditDisks is how many site agents have the order in the audit on their disks.
	AuditDisks int `json:"audit_disks"`
	// Twins lists the versions with the same files, which a rollback has withdrawn too.
	Twins []plan.Version `json:"twins,omitempty"`
	// SameFiles lists the names under which HQ has published the files again since its own rollback. They stay in service.
	SameFiles []plan.Version `json:"same_files,omitempty"`
	// SameWeights lists the plant's other versions that have the weights of the one rolled back, and stay in service.
	SameWeights []plan.Version `json:"same_weights,omitempty"`
	// NoGoodVersion lists the lines that a rollback has left with no good version.
	NoGoodVersion []fleet.LineID `json:"held,omitempty"`
	// Unfit names the lines whose remaining good versions have failed there, were passed over, are suspended, or are for a former product.
	Unfit []Obstacle `json:"unfit_lines,omitempty"`
	// LastFallback lists the lines that keep their version, and have lost the only other good one.
	LastFallback []fleet.LineID `json:"last_fallback_of,omitempty"`
}

// SiteStatus is one site agent's view of its plant.
type SiteStatus struct {
	Plant fleet.PlantID `json:"plant"`
	Agent string        `json:"agent"`
	Epoch plan.Epoch    `json:"epoch"`
	// Connected says whether HQ has answered lately. HQAge is the time since it last did, or since the agent started.
	Connected bool         `json:"connected"`
	HQAge     float64      `json:"hq_age_s"`
	Fetch     health.Fetch `json:"fetch,omitzero"`
	// Isolated says that the agent hears no node and no other agent. It may be cut off from a plant that is well.
	Isolated bool `json:"isolated,omitempty"`
	// Agents lists the plant's site agents. Of another one, the age is the time since it last answered this one.
	Agents []AgentStatus `json:"agents"`
	Account
	// Holds lists the lines on which a version is set aside. Only HQ knows since when.
	Holds []Hold `json:"holds,omitempty"`
	// Ledger says what is wrong with this agent's records and labels.
	Ledger health.Ledger `json:"ledger,omitzero"`
	// Scoring has the lines whose references are being scored, or have been for the running rollout.
	Scoring []Scoring `json:"scoring,omitempty"`
	// Withdrawn lists the versions that HQ or the plant has rolled back.
	Withdrawn []plan.Version `json:"withdrawn"`
	Locals    plan.Locals    `json:"local_decisions"`
	Audit     []Audit        `json:"audit"`
}

// Scoring is how a line's references stand with a version that it has yet to serve.
type Scoring struct {
	health.References
	// Promoted is that version, if it has become good meanwhile. Otherwise it is the line's candidate.
	Promoted plan.Version `json:"promoted,omitempty"`
	// Crashing has the ids of the references that crashed a model.
	Crashing []string `json:"crashing,omitempty"`
}

// Decisions returns the audit with each decision of the plant's counts once, although every agent takes it by itself.
// One whose entry this agent lacks comes first, without a time.
func (s SiteStatus) Decisions() []Audit {
	var all []Audit
	listed := func(e Audit) bool {
		return slices.ContainsFunc(all, func(o Audit) bool {
			return o.Kind == e.Kind && o.Version == e.Version && o.Rollout == e.Rollout && o.Wave == e.Wave && (o.Kind != plan.Held || o.Line == e.Line)
		})
	}
	byCounts := func(kind plan.LocalKind) bool {
		return kind == plan.CountsRollback || kind == plan.Held || kind == plan.DisagreementAlarm
	}
	for _, e := range s.Audit {
		if !byCounts(e.Kind) || !listed(e) {
			all = append(all, e)
		}
	}
	for _, l := range slices.Backward(s.Locals) {
		e := Audit{Order: Order{Kind: l.Kind, Version: l.Version, Line: l.Line}, By: "the plant's counts", Rollout: l.Rollout, Wave: l.Wave}
		if byCounts(e.Kind) && !listed(e) {
			all = slices.Insert(all, 0, e)
		}
	}
	return all
}
