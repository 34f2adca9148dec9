package rpc

import (
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// The calls that a site agent makes to HQ. The agent's certificate says which plant is asking.
const (
	// PathPlan takes a PlanRequest and gives a PlanAnswer. Any replica answers it.
	PathPlan = "/plant/v1/plan"
	// PathExchange takes an Exchange and gives a health.Confirmation. Only the leader answers it; the others refuse at once,
	// unless they are asked to relay it.
	PathExchange = "/plant/v1/exchange"
)

// PlanRequest asks for the plant's plan once its epoch exceeds After.
type PlanRequest struct {
	After plan.Epoch `json:"after"`
	// Holds is the place of the agent's plan. A replica that does not know that plan gives no other.
	Holds plan.Point `json:"holds,omitzero"`
	// Versions lists those that the plant may run. An agent that lists none is given only plans.
	Versions []plan.Version `json:"versions,omitempty"`
	// Orders names those that this replica gave last. The agent has obeyed them, but for the Void ones, which a refusal
	// in its plan lifts.
	Orders []plan.OrderID `json:"orders,omitempty"`
	Void   []plan.OrderID `json:"void,omitempty"`
	// FirstRelease says that the plant has nodes of the first release, which obey none of the orders.
	FirstRelease bool `json:"first_release,omitempty"`
	// Abreast counts the nodes that the agent has heard with its own plan or an older one. The others may hold a newer
	// one. An agent of release 2 gives no count.
	Abreast *int `json:"abreast,omitempty"`
}

// PlanAnswer is empty if nothing came within MaxHold.
type PlanAnswer struct {
	Plan *plan.Signed `json:"plan,omitempty"`
	// Orders has all the suspensions that the replica holds, if one of them is new to the agent.
	Orders plan.Orders `json:"orders,omitempty"`
	// Withdrawn has those of the request's versions that HQ has rolled back, if the replica can give no plan that says so.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
}

// Exchange carries a plant's report up.
type Exchange struct {
	// Nonce is random. An answer that repeats it was made after the request, whatever lies between the two machines.
	Nonce  uint64        `json:"nonce"`
	Report health.Report `json:"report"`
	// Plan is the agent's newest plan, sent when HQ has asked for it.
	Plan *plan.Signed `json:"plan,omitempty"`
	// Orders has the suspensions that the plant holds. Like Plan, they are bytes that HQ signed.
	Orders plan.Orders `json:"orders,omitempty"`
	// Relay asks a follower to pass it on, since the agent may have no way to the leader.
	Relay bool `json:"relay,omitempty"`
}
