package rpc

import (
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// The calls that a site agent makes to HQ. The agent's certificate says which plant is asking.
const (
	// PathPlan takes a PlanRequest and gives a PlanAnswer. Any replica answers it.
	PathPlan = "/plant/v1/plan"
	// PathExchange takes an Exchange and gives a health.Confirmation. Only the leader answers it; the others refuse at once,
	// unless they are asked to relay it.
	PathExchange = "/plant/v1/exchange"
	// PathFinalTotals takes a health.FinalTotals, and answers once HQ has committed them. Any replica passes it on to the leader.
	PathFinalTotals = "/plant/v1/final-totals"
	// PathCopy takes a CopyRequest and gives a Copy, which is empty if nothing came within MaxPollWait. Any replica answers it.
	PathCopy = "/plant/v1/copy"
	// PathShowCopy takes the Copy that HQ has asked for. Any replica passes it on to the leader.
	PathShowCopy = "/plant/v1/show-copy"
	// PathShowSnapshot comes before that, for a copy with a Snapshot. It takes a SnapshotParcel and gives a Lack.
	PathShowSnapshot = "/plant/v1/show-snapshot"
)

// PlanRequest asks for the plant's plan once its epoch exceeds After.
type PlanRequest struct {
	After plan.Epoch `json:"after"`
	// Has is the place of the agent's plan. A replica that does not know that plan gives no other.
	Has plan.Point `json:"holds,omitzero"`
	// Strays has the places of the nodes' plans that the agent's does not cover. The same holds for them.
	Strays []plan.Point `json:"strays,omitempty"`
	// InSections says that every machine of the plant reads a plan in sections, and Sections names those that the agent has.
	InSections bool           `json:"in_sections,omitempty"`
	Sections   plan.Inventory `json:"sections,omitempty"`
	// Copy is where the agent's copy of HQ's log ends.
	Copy plan.LogPosition `json:"copy,omitzero"`
	// Versions lists those that the plant may run. An agent that lists none is given only plans.
	Versions []plan.Version `json:"versions,omitempty"`
	// Orders names those that this replica gave last. The agent has obeyed them, but for the Void ones, which a refusal
	// in its plan lifts.
	Orders []plan.OrderID `json:"orders,omitempty"`
	Void   []plan.OrderID `json:"void,omitempty"`
	// Ranked names the suspensions that the plant holds, as they arrived, unless that is how Orders lists them. Obeyed has
	// those that the replica may lack. An agent of release 5 gives them all in Obeyed.
	Ranked []plan.OrderID `json:"ranked,omitempty"`
	Obeyed plan.Orders    `json:"obeyed,omitempty"`
	// ByID says that the answer may leave out the orders that Orders or Ranked names.
	ByID bool `json:"by_id,omitempty"`
	// Revocations names the signed lists that the agent holds. It is nil from one of release 4, which reads none.
	Revocations []plan.ListID `json:"revocations,omitzero"`
}

// PlanAnswer is empty if nothing came within MaxPollWait.
type PlanAnswer struct {
	// Plan lacks the sections that the request names.
	Plan *plan.Signed `json:"plan,omitempty"`
	// Revocations has the plant's signed list, if the agent lacks it.
	Revocations []plan.Signed `json:"revocations,omitempty"`
	// Entries continues the request's copy up to the plan, if that takes little. An HQ that lacked them would not know the plan.
	Entries Copy `json:"entries,omitzero"`
	// Standing names all the suspensions that the replica holds, if one of them is new to the agent, and Orders has them.
	Standing []plan.OrderID `json:"standing,omitempty"`
	Orders   plan.Orders    `json:"orders,omitempty"`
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
	// Ranked names the suspensions that the plant holds, and Orders has those that this leader may lack. Like Plan, they are
	// bytes that HQ signed.
	Ranked []plan.OrderID `json:"ranked,omitempty"`
	Orders plan.Orders    `json:"orders,omitempty"`
	// WantTerms asks for the Terms of the plant's plan, since the agent has set a plan aside.
	WantTerms bool `json:"want_terms,omitempty"`
	// TotalsChecked says that an answer of HQ has settled whether this boot's record of totals came from an old disk.
	TotalsChecked bool `json:"totals_checked,omitempty"`
	// KeysTold is the run of HQ in which the agent has last reported its plant's keys.
	KeysTold plan.RunID `json:"keys_told"`
	// Revocations is that of a PlanRequest.
	Revocations []plan.ListID `json:"revocations,omitzero"`
	// Endings proves those to a closed HQ that has asked for them.
	Endings *pki.Endings `json:"endings,omitempty"`
	// Generation is that of the agent's Copy.
	Generation []byte `json:"generation,omitempty"`
	// Relay asks a follower to pass it on, since the agent may have no way to the leader.
	Relay bool `json:"relay,omitempty"`
}

// CopyRequest asks for what follows the agent's copy of HQ's log.
type CopyRequest struct {
	Has plan.LogPosition `json:"holds,omitzero"`
	// Plans has the places of the plant's plans. While HQ does not know them, the plant keeps a copy of another history.
	Plans []plan.Point `json:"plans,omitempty"`
	// Whole asks for a new snapshot, once there is any news.
	Whole bool `json:"whole,omitempty"`
	// Fetches says that the agent can fetch a Copy's Snapshot. One of release 5 cannot.
	Fetches bool `json:"fetches,omitempty"`
}

// Copy is HQ's log, or the part of it that follows the request's, in pieces that only HQ can read or make.
type Copy struct {
	At plan.LogPosition `json:"at,omitzero"`
	// Whole says that the first piece is a snapshot. Each other has entries.
	Whole  bool     `json:"whole,omitempty"`
	Pieces [][]byte `json:"pieces,omitempty"`
	// Snapshot names one that is too large for a message, and travels as a model does. The first piece is then only HQ's seal on it.
	Snapshot plan.Model `json:"snapshot,omitzero"`
	// Generation says, sealed, which set of replicas gave the last piece. An earlier set stops when it is shown that.
	Generation []byte `json:"generation,omitempty"`
}

// HasSnapshot reports whether the copy's snapshot lies in a model store.
func (c *Copy) HasSnapshot() bool { return c.Snapshot.Size > 0 }

// PieceBytes returns the size of all pieces.
func (c *Copy) PieceBytes() (size int) {
	for _, piece := range c.Pieces {
		size += len(piece)
	}
	return size
}

// FitsMessage reports whether a Call can give the copy's pieces, which take a third more in JSON.
func (c *Copy) FitsMessage() bool { return c.PieceBytes() < (maxMessage-1<<20)/4*3 }

// SnapshotParcel is a part of the Snapshot of an agent's Copy.
type SnapshotParcel struct {
	// At and Snapshot are the copy's, and Seal is its first piece.
	At       plan.LogPosition `json:"at"`
	Snapshot plan.Model       `json:"snapshot"`
	Seal     []byte           `json:"seal"`
	Parcel   Parcel           `json:"parcel"`
}
