// Package told weighs what other machines say of the totals of labels that have left a plant.
//
// Two totals that were worked out apart can differ by single labels. So an agent works one out only where it has a receipt
// that none has left which its record lacks: from itself before its disk was put back, or from the other agent.
package told

import (
	"math"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/platform/watch"
)

const (
	// slack is more than lies between two copies from the other agent, or between two answers of HQ.
	slack = 6 * time.Second
	// leap takes the number of a record that begins again past any that the lost one can have reached.
	leap = 1 << 32
	// never is before any reading of the clock.
	never = time.Duration(math.MinInt64 / 2)
)

// Record says whether the record of totals that an agent has loaded has all that it had told.
type Record int

// The answers.
const (
	Unsure Record = iota
	// Whole holds unless the other agent's record shows more.
	Whole
	// Confirmed needs no word of the other agent, since both HQ's leader and a node know the record's number.
	Confirmed
	// Old is given once, and the record must then begin again.
	Old
)

// Receipts is what one start of an agent has heard. Times are readings of one steady clock.
type Receipts struct {
	// Due has a word once labels have been counted that may make a new total.
	Due chan struct{}
	// Published is the number of the record whose totals can be read.
	Published watch.Value[uint64]

	mu sync.Mutex
	// loaded is the record's serial number at the start, and serial the highest since, here or in a receipt.
	loaded, serial uint64
	// nodes has those that have shipped. A node's later shipments only repeat what this start has told it.
	nodes map[fleet.NodeID]bool
	// hqAnswered says that HQ has had its say. nodeVouches says that a node knows of the record, and of no later one.
	hqAnswered, nodeVouches bool
	// hqKnowsSerial is false if the earlier starts were of release 5, which tells HQ no number.
	hqKnowsSerial   bool
	old, begunAgain bool
	// copied is when the other agent's record was last copied, and answered when the report was sent that HQ last answered.
	// That agent may have told totals until unknownUntil that the copy lacks.
	copied, answered, unknownUntil time.Duration
}

// New takes the serial number of the record on the disk. It is zero for one of a release that kept none.
func New(loaded uint64) *Receipts {
	return &Receipts{
		Due: make(chan struct{}, 1), loaded: loaded, serial: loaded, nodes: map[fleet.NodeID]bool{}, copied: never, answered: never, unknownUntil: never,
	}
}

// Labelled notes that a label has been counted.
func (r *Receipts) Labelled() {
	select {
	case r.Due <- struct{}{}:
	default:
	}
}

// Serial returns the number for HQ. Call it after the totals have been read.
func (r *Receipts) Serial() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.serial
}

// Checked reports whether HQ has had its say on the record. Call it before Serial, which that may raise.
func (r *Receipts) Checked() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hqAnswered
}

// Reached takes the record's number, before its totals can be read.
func (r *Receipts) Reached(serial uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serial = max(r.serial, serial)
}

// NodeShipped takes the last number that a node has had from the agent. It is zero on a new disk.
func (r *Receipts) NodeShipped(node fleet.NodeID, serial uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.nodes[node] {
		r.nodes[node], r.nodeVouches = true, r.nodeVouches || serial != 0 || r.loaded == 0
		r.old = r.old || serial > r.loaded && !r.begunAgain
	}
	// An agent that was put back with its memory has no new start.
	r.old, r.serial = r.old || serial > r.serial, max(r.serial, serial)
}

// HQAnswered takes the answer to a report that was sent at the given time.
func (r *Receipts) HQAnswered(c *health.Confirmation, sent time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.Epoch == 0 { // HQ has not taken the report
		return
	}
	if earlier := c.EarlierTotals; earlier != nil {
		r.hqKnowsSerial, r.serial = *earlier != 0, max(r.serial, *earlier)
		r.old = r.old || *earlier > r.loaded && !r.begunAgain
	} else if !r.hqAnswered && r.loaded != 0 {
		// The nodes cannot vouch in HQ's place, since they may have been put back too.
		r.old, r.serial = r.old || !r.begunAgain, r.serial+leap
	}
	r.hqAnswered = true
	if told := sent - c.OtherTold; c.OtherTold != 0 && told > r.copied+slack {
		r.unknownUntil = max(r.unknownUntil, told+slack)
	}
	if elected := sent - c.Leading; elected > max(r.answered, r.copied)+slack {
		r.unknownUntil = max(r.unknownUntil, elected)
	}
	r.answered = max(r.answered, sent)
}

// Copied notes that the agent has the other's whole record.
func (r *Receipts) Copied(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.copied, r.unknownUntil = now, never
}

// OtherKnownFor returns for how long the other agent is known to have told nothing that this one lacks. ok is false
// without a recent receipt.
func (r *Receipts) OtherKnownFor(now time.Duration) (_ time.Duration, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now - r.unknownUntil, now <= max(r.answered, r.copied)+slack
}

// Record returns what the receipts say so far.
func (r *Receipts) Record() Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.old:
		r.old, r.begunAgain = false, true
		return Old
	case r.hqKnowsSerial && r.nodeVouches:
		return Confirmed
	case r.begunAgain || r.hqAnswered:
		return Whole
	}
	return Unsure
}
