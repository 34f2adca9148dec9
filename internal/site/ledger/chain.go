package ledger

import (
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// maxHoles bounds a node's holes. Beyond it the oldest two become one.
const maxHoles = 32

// chain follows one node's blocks, and notes where some are missing.
type chain struct {
	// Boots is in the order of arrival.
	Boots []boot `json:"boots"`
	// Closed says that the last boot ended in good order.
	Closed bool `json:"closed"`
	// Time and Epoch bound from below the node's records that are yet to come.
	Time  time.Time  `json:"time"`
	Epoch plan.Epoch `json:"epoch"`
	// Origin is what came before the node's disk, if that was new at the start of the chain. It is a hole only for an
	// agent that has lost a disk itself: another would have seen what came before.
	Origin *hole  `json:"origin,omitempty"`
	Holes  []hole `json:"holes,omitempty"`
	// Rests are the times between a boot that ended in good order and the next. They too are holes only for an agent
	// that has forgotten something. Heard is the agent's start in which the node last shipped all that it had.
	Rests []hole `json:"rests,omitempty"`
	Heard int64  `json:"heard,omitempty"`
	// Lag is how far the node's clock was behind the agent's when it last shipped live.
	Lag time.Duration `json:"lag,omitempty"`
	// Labels is how far the labels that the node holds are here.
	Labels seglog.Position `json:"labels"`
}

type boot struct {
	ID   uint64 `json:"id"`
	Next uint64 `json:"next"`
}

// hole is a gap, with the bounds of the epochs in it. Zero is no bound.
type hole struct {
	part.Gap
	After  plan.Epoch `json:"after"`
	Before plan.Epoch `json:"before"`
	// Heard is the chain's before the hole, and Learned the agent's start in which it saw the hole's end.
	Heard   int64 `json:"heard,omitempty"`
	Learned int64 `json:"learned,omitempty"`
}

// mayHide reports whether the release could have served during the hole. Epochs decide that, since clocks can be wrong.
func (h hole) mayHide(r release) bool {
	return (h.Before == 0 || h.Before >= r.first()) && (r.Withdrawn == 0 || h.After < r.Withdrawn)
}

func (c *chain) find(id uint64) *boot {
	for i := len(c.Boots) - 1; i >= 0; i-- {
		if c.Boots[i].ID == id {
			return &c.Boots[i]
		}
	}
	return nil
}

// has reports whether the block has come before, or has been given up.
func (c *chain) has(h part.Header) bool {
	b := c.find(h.Boot)
	return b != nil && h.Seq < b.Next
}

// add takes a block that the chain does not have, during the agent's given start.
func (c *chain) add(h part.Header, records []part.Record, start int64) {
	missing := hole{Gap: part.Gap{Node: h.Node, From: c.Time, To: h.Sealed, Cause: part.Lost}, After: c.Epoch}
	b := c.find(h.Boot)
	switch {
	case b != nil && b != &c.Boots[len(c.Boots)-1]: // held up on the way; the next boot has made a hole for it
		b.Next = h.Seq + 1
		return
	case b != nil:
		if h.Seq > b.Next {
			c.Holes = appendHole(c.Holes, missing)
		}
	case h.Seq == 0 && h.Previous == 0 && len(c.Boots) == 0:
		c.Origin = &missing
	case h.Seq > 0 || len(c.Boots) == 0 || h.Previous != c.Boots[len(c.Boots)-1].ID || h.OtherDisk && !c.Closed:
		c.Holes = appendHole(c.Holes, missing)
	case !c.Closed:
		missing.Cause = part.Crashed
		c.Holes = appendHole(c.Holes, missing)
	default:
		missing.Cause, missing.Heard, missing.Learned = part.Forgotten, c.Heard, start
		c.Rests = appendHole(c.Rests, missing)
	}
	if b == nil {
		c.Boots = append(c.Boots[max(0, len(c.Boots)+1-part.MaxBoots):], boot{ID: h.Boot})
	}
	c.Boots[len(c.Boots)-1].Next, c.Closed, c.Time = h.Seq+1, h.Last, h.Sealed
	if len(records) > 0 {
		c.reach(records[len(records)-1].Epoch)
	}
}

func appendHole(holes []hole, h hole) []hole {
	if len(holes) == maxHoles {
		holes[1].From, holes[1].After, holes[1].Heard = holes[0].From, holes[0].After, holes[0].Heard
		holes = slices.Delete(holes, 0, 1)
	}
	return append(holes, h)
}

// reach notes that the node had this epoch at the end of the chain, which bounds the holes before it.
func (c *chain) reach(epoch plan.Epoch) {
	c.Epoch = max(c.Epoch, epoch)
	if c.Origin != nil && c.Origin.Before == 0 {
		c.Origin.Before = c.Epoch
	}
	for _, holes := range [][]hole{c.Holes, c.Rests} {
		for i := len(holes) - 1; i >= 0 && holes[i].Before == 0; i-- {
			holes[i].Before = c.Epoch
		}
	}
}
