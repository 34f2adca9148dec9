// Package spare decides when a plant's agents let a spare machine take a dead node's name, without HQ. It does no I/O.
//
// The plant's operator opens an order for a silent node. The first key that then applies for the name with a join token
// is admitted, which ends the keys that its agent knows to have held the name. Until then the order harms nobody, so
// repeating it is safe. Spares that two agents admit without hearing each other both stand.
package spare

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Silence is how long a node must have been unheard. One that runs polls at least every poll.MaxPollWait.
const Silence = poll.MaxPollWait + poll.Window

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

// Order is one replacement of one node. It is also the audit entry. Its node and time identify it.
type Order struct {
	Node   fleet.NodeID `json:"node"`
	By     string       `json:"by"`
	Time   time.Time    `json:"time"`
	Reason string       `json:"reason"`
	Stage  Stage        `json:"stage"`
	Spare
	// Ends has the keys that had held the name, as far as the agent knew when it admitted the spare.
	Ends []plan.KeyID `json:"ends,omitempty"`
}

// Spare is a machine that has been admitted.
type Spare struct {
	Key plan.KeyID `json:"key,omitempty"`
	// Token is the hash of the join token that it showed, and Request its signed request, in base64. Both are for HQ.
	Token   plan.Digest `json:"token,omitzero"`
	Request string      `json:"request,omitempty"`
	// Bar is the epoch of the last bar on the name that the plant knew of then.
	Bar plan.Epoch `json:"bar,omitempty"`
	// Sponsor is the key of the agent that admitted it.
	Sponsor plan.KeyID `json:"sponsor,omitempty"`
}

// Holder is a key that has held a name.
type Holder struct {
	Node fleet.NodeID `json:"node"`
	Key  plan.KeyID   `json:"key"`
	// Request and Certificate, in base64, are set if the name is an agent's. They prove its key to HQ.
	Request     string `json:"request,omitempty"`
	Certificate string `json:"certificate,omitempty"`
	// Admission is set for a spare, and Ratified says that HQ has taken the key since.
	Admission plan.Admission `json:"admission,omitzero"`
	Ratified  bool           `json:"ratified,omitempty"`
}

// rank orders what is known of one key, the most first.
func (h Holder) rank() int {
	switch {
	case h.Ratified:
		return 0
	case h.Admission.Token != plan.Digest{} && h.Admission.Sponsor != "":
		return 1
	case h.Admission != plan.Admission{}:
		return 2
	}
	return 3
}

// Book is what an agent knows of its plant's keys. It is sorted, and never modified. Any two merge into the same book.
type Book struct {
	Orders  []Order  `json:"orders,omitempty"`
	Holders []Holder `json:"holders,omitempty"`
}

// FromList reads the orders of releases 2 and 3, in which each of a node's spares has ended those before it.
func FromList(orders []Order) (b Book) {
	for _, o := range orders {
		b = b.with(o)
	}
	return b
}

// With merges another book in.
func (b Book) With(other Book) Book {
	holders := slices.Concat(b.Holders, other.Holders)
	slices.SortFunc(holders, func(x, y Holder) int {
		return cmp.Or(cmp.Compare(x.Node, y.Node), cmp.Compare(x.Key, y.Key), cmp.Compare(x.Request, y.Request),
			cmp.Compare(x.rank(), y.rank()), cmp.Compare(y.Admission.Sponsor, x.Admission.Sponsor))
	})
	merged := Book{Holders: slices.CompactFunc(holders, func(x, y Holder) bool { return x.Node == y.Node && x.Key == y.Key })}

	orders := slices.Concat(b.Orders, other.Orders)
	slices.SortFunc(orders, func(x, y Order) int {
		return cmp.Or(cmp.Compare(x.Node, y.Node), x.Time.Compare(y.Time), cmp.Compare(y.Stage, x.Stage), cmp.Compare(x.Key, y.Key), slices.Compare(x.Ends, y.Ends))
	})
	for _, o := range orders {
		// Two agents that get one command both open an order, and the earlier will do.
		covers := func(kept Order) bool {
			return kept.Node == o.Node && (kept.Time.Equal(o.Time) && (o.Key == "" || o.Key == kept.Key) || kept.Stage == Open && o.Stage == Open)
		}
		if !slices.ContainsFunc(merged.Orders, covers) {
			merged.Orders = append(merged.Orders, o)
		}
	}
	return merged
}

// with adds an order. If that admits a spare, it ends the name's other keys.
func (b Book) with(o Order) Book {
	if o.Key == "" {
		return b.With(Book{Orders: []Order{o}})
	}
	for _, h := range b.Holders {
		if h.Node == o.Node && h.Key != o.Key {
			o.Ends = append(o.Ends, h.Key)
		}
	}
	admitted := Holder{Node: o.Node, Key: o.Key, Admission: plan.Admission{Token: o.Token, Sponsor: o.Sponsor}}
	return b.With(Book{Orders: []Order{o}, Holders: []Holder{admitted}})
}

// Ended returns the keys that admissions have ended. One that several names share, as from a disk image, ends with the last.
func (b Book) Ended() (keys []plan.KeyID) {
	standing := map[plan.KeyID]bool{}
	for _, h := range b.Holders {
		replaced := slices.ContainsFunc(b.Orders, func(o Order) bool { return o.Node == h.Node && slices.Contains(o.Ends, h.Key) })
		standing[h.Key] = standing[h.Key] || !replaced
	}
	for _, h := range b.Holders {
		if !standing[h.Key] {
			keys = append(keys, h.Key)
		}
	}
	return keys
}

// Spares returns how many may have taken each name from another machine. replaced has the names that HQ has revoked a key of.
func (b Book) Spares(replaced map[fleet.NodeID]plan.Epoch) map[fleet.NodeID]int {
	spares, ended := map[fleet.NodeID]int{}, b.Ended()
	for _, h := range b.Holders {
		o, admitted := b.Last(h.Node, func(o Order) bool { return o.Key == h.Key })
		endedNone := len(o.Ends) == 0 && (replaced[h.Node] == 0 || slices.Contains(ended, h.Key))
		if o.Stage == Reported && h.Ratified && endedNone { // the node before it never enrolled
			continue
		}
		if admitted || h.Admission != (plan.Admission{}) {
			spares[h.Node]++
		}
	}
	return spares
}

// Last returns the node's last order that fits, and whether there is one.
func (b Book) Last(node fleet.NodeID, fits func(Order) bool) (Order, bool) {
	for _, o := range slices.Backward(b.Orders) {
		if o.Node == node && fits(o) {
			return o, true
		}
	}
	return Order{}, false
}

// Waiting returns the node's open order, and whether it has one.
func (b Book) Waiting(node fleet.NodeID) (Order, bool) {
	return b.Last(node, func(o Order) bool { return o.Stage == Open })
}

// Opening returns the book with an order open for the node. If one is open already, it stands.
func (b Book) Opening(o Order) Book {
	if _, open := b.Waiting(o.Node); open {
		return b
	}
	return b.with(o)
}

// Lapsing closes the open orders of nodes that answer again, so that none lies in wait for a later outage.
func (b Book) Lapsing(answers func(fleet.NodeID) bool) Book {
	for _, o := range b.Orders {
		if o.Stage == Open && answers(o.Node) {
			o.Stage = Lapsed
			b = b.with(o)
		}
	}
	return b
}

// Admitting gives the node's open order, if it has one, to the spare. One with another node's key is not admitted.
func (b Book) Admitting(node fleet.NodeID, spare Spare) Book {
	o, open := b.Waiting(node)
	if !open || slices.ContainsFunc(b.Holders, func(h Holder) bool { return h.Key == spare.Key && h.Node != node }) {
		return b
	}
	o.Stage, o.Spare = Admitted, spare
	return b.with(o)
}
