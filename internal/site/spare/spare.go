// Package spare decides when a plant's agents let a spare machine take a dead node's name, without HQ. It does no I/O.
//
// The plant's operator opens an order for a silent node. The first key that then applies for the name with a join token
// is admitted, and every other key is shut out of it. Until then the order harms nobody, so repeating it is safe.
package spare

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Silence is how long a node must have been unheard. One that runs polls at least every poll.MaxHold.
const Silence = poll.MaxHold + poll.Window

// Stage is how far an order has come. Of two copies of one order, the one at the later stage is right.
type Stage int

// The stages of an order.
const (
	// Open waits for a spare.
	Open Stage = iota
	// Lapsed means that the node came back first.
	Lapsed
	// Admitted means that a spare has the name, and HQ has yet to hear of it.
	Admitted
	// Reported means that HQ has ratified the spare's key, or revoked it.
	Reported
)

// Order is one replacement of one node. It is also the audit entry.
type Order struct {
	Node fleet.NodeID `json:"node"`
	// Number counts the node's orders from 1. Two agents that get one command give it the same number.
	Number int       `json:"number"`
	By     string    `json:"by"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
	Stage  Stage     `json:"stage"`
	Spare
}

// Spare is a machine that has been admitted.
type Spare struct {
	Key plan.KeyID `json:"key,omitempty"`
	// Token is the hash of the join token that it showed, and Request its signed request, in base64. Both are for HQ.
	Token   plan.Digest `json:"token,omitzero"`
	Request string      `json:"request,omitempty"`
	// Bar is the epoch of the last bar on the name that the plant knew of then.
	Bar plan.Epoch `json:"bar,omitempty"`
}

// Orders is sorted by node and number, and is never modified. Any two copies merge into the same set.
type Orders []Order

func byPlace(a, b Order) int {
	return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Number, b.Number))
}

// With merges orders in. If each agent has admitted a spare of its own, the later order wins at both, and of one order the lower key.
func (s Orders) With(orders ...Order) Orders {
	all := slices.Concat(s, orders)
	slices.SortFunc(all, func(a, b Order) int {
		if a.Key != "" && b.Key != "" && a.Key != b.Key {
			return cmp.Or(byPlace(a, b), b.Time.Compare(a.Time), cmp.Compare(a.Key, b.Key))
		}
		return cmp.Or(byPlace(a, b), cmp.Compare(b.Stage, a.Stage), a.Time.Compare(b.Time))
	})
	return slices.CompactFunc(all, func(a, b Order) bool { return byPlace(a, b) == 0 })
}

// Latest returns the node's last order, and whether it has had one.
func (s Orders) Latest(node fleet.NodeID) (Order, bool) {
	return s.last(func(o Order) bool { return o.Node == node })
}

// Holder returns the order by which the node's present spare was admitted, and whether there is one.
func (s Orders) Holder(node fleet.NodeID) (Order, bool) {
	return s.last(func(o Order) bool { return o.Node == node && o.Key != "" })
}

func (s Orders) last(fits func(Order) bool) (Order, bool) {
	for _, o := range slices.Backward(s) {
		if fits(o) {
			return o, true
		}
	}
	return Order{}, false
}

// Waits reports whether an order for the node is open.
func (s Orders) Waits(node fleet.NodeID) bool {
	o, ok := s.Latest(node)
	return ok && o.Stage == Open
}

// Opening returns the orders with one open for the node. If one is open already, it stands.
func (s Orders) Opening(o Order) Orders {
	if s.Waits(o.Node) {
		return s
	}
	last, _ := s.Latest(o.Node)
	o.Number, o.Stage = last.Number+1, Open
	return s.With(o)
}

// Lapsing closes the open orders of nodes that answer again, so that none lies in wait for a later outage.
func (s Orders) Lapsing(answers func(fleet.NodeID) bool) Orders {
	for _, o := range s {
		if o.Stage == Open && answers(o.Node) {
			o.Stage = Lapsed
			s = s.With(o)
		}
	}
	return s
}

// Admitting gives the node's open order, if it has one, to the spare.
func (s Orders) Admitting(node fleet.NodeID, spare Spare) Orders {
	if !s.Waits(node) {
		return s
	}
	o, _ := s.Latest(node)
	o.Stage, o.Spare = Admitted, spare
	return s.With(o)
}
