package plan

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
)

// MaxReason is the most bytes that a decision's reason may have.
const MaxReason = 2000

// Decision is a Local with who took it and why. The reason may name parts, so a plant's decisions never leave it.
type Decision struct {
	Local
	// Epoch is that of the machine that took the decision.
	Epoch Epoch `json:"epoch,omitempty"`
	// By is the name of the operator's token, or of the agent whose counts decided.
	By     string    `json:"by,omitempty"`
	Time   time.Time `json:"time,omitzero"`
	Reason string    `json:"reason,omitempty"`
	// Request is the id of the request that a Suspension anticipates. In a Set it is one that only this version has.
	Request string    `json:"request,omitempty"`
	Set     *OrderSet `json:"set,omitempty"`
	// TokenMade tells that request's token from one of the same name in another of HQ's histories. Release 4 gives none.
	TokenMade time.Time `json:"token_made,omitzero"`
	// Claimed is the unverified address, if any, of the sign-on with which that request was made.
	Claimed string `json:"claimed,omitempty"`
	// Ending is what that sign-on's session carries. An order that release 3 has stored has it in Epoch, if it is higher.
	Ending Epoch `json:"ending,omitempty"`
	// Digest, Model and Generation are the Files of the version that is stopped, so that the order stops them under any name.
	Digest     Digest          `json:"files,omitzero"`
	Model      fleet.ModelName `json:"model,omitempty"`
	Generation int             `json:"generation,omitempty"`
	// Node is the node that a StartNode starts.
	Node fleet.NodeID `json:"node,omitempty"`
	// Permits lists what a permission covers: one boot, or the present refusal of each of a line's nodes.
	Permits []uint64 `json:"permits,omitempty"`
}

// Files returns those that the decision stops.
func (d Decision) Files() Files {
	return Files{Model: d.Model, Digest: d.Digest, Generation: d.Generation}
}

// Stopping returns the decision with the files that it stops.
func (d Decision) Stopping(f Files) Decision {
	d.Model, d.Digest, d.Generation = f.Model, f.Digest, f.Generation
	return d
}

// OrderID names a stop order.
type OrderID string

// ID leaves out the time and the reason, so that the replicas which all get one request issue one order between them.
func (d Decision) ID() OrderID {
	effect, _ := json.Marshal(d.Local) // it holds only plain values
	sum := sha256.Sum256(fmt.Appendf(effect, "%d %q %q", d.Epoch, d.By, d.Request))
	return OrderID(base64.RawURLEncoding.EncodeToString(sum[:12]))
}

// Order is a stop order: a decision that takes a version out of service, signed by the agent or replica that took it.
// Any machine passes on the orders that it holds, until its own plan settles them.
type Order struct {
	Decision
	ID     OrderID
	Signed SignedOrder
}

// SignedOrder is an order as it travels and is stored.
type SignedOrder struct {
	// Body is the Decision as JSON.
	Body []byte `json:"body"`
	// Certificate is the issuer's, so that any machine of the cluster can check the signature, however long after.
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

// NewOrder returns an order that has yet to be signed.
func NewOrder(d Decision) Order {
	body, _ := json.Marshal(d) // it holds only plain values
	return Order{Decision: d, ID: d.ID(), Signed: SignedOrder{Body: body}}
}

// MarshalJSON writes only what was signed.
func (o Order) MarshalJSON() ([]byte, error) { return json.Marshal(o.Signed) }

// UnmarshalJSON reads the decision from the signed bytes. It does not check the signature.
func (o *Order) UnmarshalJSON(data []byte) error {
	*o = Order{}
	if err := json.Unmarshal(data, &o.Signed); err != nil {
		return err
	}
	if err := json.Unmarshal(o.Signed.Body, &o.Decision); err != nil {
		return err
	}
	o.ID = o.Decision.ID()
	return nil
}

// Orders is a set of stop orders.
type Orders []Order

// Has reports whether the set holds the order.
func (s Orders) Has(id OrderID) bool {
	for i := range s { // slices.ContainsFunc would copy each order
		if s[i].ID == id {
			return true
		}
	}
	return false
}

// IDs returns the orders' ids.
func (s Orders) IDs() []OrderID {
	var ids []OrderID
	for i := range s {
		ids = append(ids, s[i].ID)
	}
	return ids
}

// Without returns the orders that ids does not name.
func (s Orders) Without(ids []OrderID) Orders {
	if len(s) == 0 {
		return nil
	}
	var rest Orders
	named := SetOf(ids...)
	for i := range s {
		if !named[s[i].ID] {
			rest = append(rest, s[i])
		}
	}
	return rest
}

// Pick returns the orders that ids names, in its sequence. It leaves out those that the set lacks.
func (s Orders) Pick(ids []OrderID) (picked Orders) {
	place := make(map[OrderID]int, len(s))
	for i := range slices.Backward(s) {
		place[s[i].ID] = i
	}
	for _, id := range ids {
		if i, has := place[id]; has {
			picked = append(picked, s[i])
		}
	}
	return picked
}

// Refusal records that HQ refused a rollback which a replica may have anticipated with a Suspension.
type Refusal struct {
	Token   string  `json:"token"`
	Version Version `json:"version"`
	Epoch   Epoch   `json:"epoch"`
}

// Voids reports whether the refusal lifts the suspension. It lifts all of the token's earlier ones, whatever their
// request, or a revoked token could go on suspending the version through a replica that is behind.
func (r Refusal) Voids(d Decision) bool {
	return r.Token == d.By && r.Version == d.Version && d.Epoch < r.Epoch
}

// Settles reports whether a machine that has this plan may drop the order.
func (p *Plan) Settles(d Decision) bool {
	switch {
	case slices.Contains(p.Withdrawn, d.Version):
		return !p.AwaitsHQ(d.Local)
	case d.Kind == Suspension:
		// No plan brings the withdrawal of a name that the plant has never had.
		foreign := d.Model != "" && p.Epoch > d.Epoch && !slices.ContainsFunc(p.Lines, func(l Line) bool { return l.Lists(d.Model) })
		return foreign || slices.ContainsFunc(p.Refusals, func(r Refusal) bool { return r.Voids(d) })
	case d.Kind == Held:
		return p.settlesHold(d)
	case d.Kind == DisagreementAlarm:
		// An older plan lacks the wave because it has not begun.
		return p.Epoch >= d.Epoch && !slices.ContainsFunc(p.Lines, func(l Line) bool {
			return l.Candidate != nil && !l.Candidate.Late && l.Candidate.Since == d.Rollout && l.Candidate.Wave <= d.Wave
		})
	}
	// A plant's rollback stands until the fleet's, or HQ's next plan would undo it.
	return false
}
