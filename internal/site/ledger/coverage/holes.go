package coverage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// Hole is a gap, with the bounds of the epochs of its verdicts, both included. Zero is no bound.
type Hole struct {
	part.Gap
	After, Before plan.Epoch
}

// Clocks says how wrong a node's clock was at a block.
type Clocks func(node fleet.NodeID, boot uint64, at Point) part.ClockError

// Life is what a node's blocks say of its whole life. What they cannot say is for the caller to weigh: whether another
// machine had its name before, and whether it has judged parts since.
type Life struct {
	// Holes are those up to the last block that is known.
	Holes []Hole
	// Before is all time up to the machine's first boot, if that is known.
	Before *Hole
	// Since is all time after the last block, which belongs to Last. Last is nil if no block is known.
	Since Hole
	Last  *Boot
}

// Life follows a node's blocks. live is the boot that is running, or zero if that is not known.
func (m Map) Life(node fleet.NodeID, live uint64, clocks Clocks) Life {
	var life Life
	var holes []*Hole
	// open is the hole that follows the last block, unless the next one links up with that.
	open := Hole{Gap: part.Gap{Node: node}}
	for _, b := range m.ordered(node, live, clocks) {
		for i, run := range b.Runs {
			hole := open
			_, opened := clocks(node, b.ID, run.First).Span(run.First.Sealed)
			hole.To = opened
			if hole.Stepped() || run.Opening != 0 && run.Opening < hole.After {
				hole = Hole{Gap: part.Gap{Node: node}} // the order of the boots is in doubt
			}
			hole.Cause = causeBefore(b, i, life.Last)
			if hole.Cause != "" {
				holes = append(holes, &hole)
			}
			for _, earlier := range holes {
				earlier.Before = cmp.Or(earlier.Before, run.Opening)
				if earlier.To.IsZero() && earlier.From.Before(opened) && earlier != &hole {
					earlier.To = opened
				}
			}
			if life.Last == nil && i == 0 && run.First.Seq == 0 && b.Previous == 0 {
				life.Before = &hole
			}
			// A record waits for its second opinion, so it can be older than the last block.
			if closed, _ := clocks(node, b.ID, run.Last).Span(run.Last.Sealed.Add(-part.MaxRecordDelay)); !closed.IsZero() {
				open.From = closed
			}
			open.After = max(open.After, run.Closing)
		}
		life.Last = b
	}
	for _, hole := range holes {
		if hole != life.Before {
			life.Holes = append(life.Holes, *hole)
		}
	}
	life.Since = open
	life.Since.Cause = part.Unreachable
	return life
}

// causeBefore says why records may be missing before one of a boot's runs, or "" if none can be.
func causeBefore(b *Boot, run int, previous *Boot) part.GapCause {
	switch {
	case b.Runs[run].First.Seq > 0 || previous == nil || previous.ID != b.Previous:
		return part.Lost
	case previous.Closed:
		return ""
	case b.OtherDisk:
		return part.Lost
	}
	return part.Crashed
}

// ordered returns a node's boots, oldest first. Those that name each other stay together, and the resulting series are
// ordered by epoch and then by time.
func (m Map) ordered(node fleet.NodeID, live uint64, clocks Clocks) []*Boot {
	type series struct {
		boots []*Boot
		epoch plan.Epoch
		start time.Time
	}
	next, followers := map[uint64]*Boot{}, map[*Boot]bool{}
	for _, b := range m[node] {
		if next[b.Previous] == nil && m.Boot(node, b.Previous) != nil {
			next[b.Previous] = b
			followers[b] = true
		}
	}
	var all []series
	for _, first := range m[node] {
		if followers[first] {
			continue
		}
		at := first.Runs[0].First
		s := series{epoch: math.MaxUint64 - 1, start: at.Sealed.Add(clocks(node, first.ID, at).Behind)}
		running := false
		for b := first; b != nil; b = next[b.ID] {
			s.boots = append(s.boots, b)
			running = running || b.ID == live
			for _, run := range b.Runs {
				s.epoch = Earlier(s.epoch, run.Opening)
			}
		}
		if running {
			s.epoch = math.MaxUint64
		}
		all = append(all, s)
	}
	slices.SortStableFunc(all, func(a, b series) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), a.start.Compare(b.start)) })
	var boots []*Boot
	for _, s := range all {
		boots = append(boots, s.boots...)
	}
	return boots
}
