package coverage

import (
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
	// Cleared is an epoch whose plan withdraws none of their versions, not even by the plant's own rollback.
	Cleared plan.Epoch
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
	// Reached is the highest epoch at which that machine is known to have stood.
	Reached plan.Epoch
	// Machines counts those whose first boot is known.
	Machines int
	// Since is all time after the last block, which belongs to Last. Last is nil if no block is known.
	Since Hole
	Last  *Boot
}

// Life follows a node's blocks. live is the boot that is running at this moment, or zero if that is not known.
func (m Map) Life(node fleet.NodeID, live uint64, clocks Clocks) Life {
	life := Life{Since: Hole{Gap: part.Gap{Node: node, Cause: part.Unreachable}}}
	all := m.series(node, live, clocks)
	unbindLowered(all)
	var last *series
	for _, s := range all {
		if s.origin {
			life.Machines++
		}
		// Each series begins with a hole. Only those that are known to come before or after it may narrow its holes.
		first := true
		for _, other := range all {
			if other.precedes(s) {
				s.holes[0].follow(other.end)
			}
			if s.precedes(other) {
				s.bound(other.holes[0].To, other.opening)
			}
			first = first && (other == s || s.precedes(other))
		}
		life.Since.follow(s.end)
		if last == nil || !s.precedes(last) {
			last = s
		}
		if first && s.origin {
			life.Before, life.Reached = &s.holes[0], reached(all, s)
			life.Holes = append(life.Holes, s.holes[1:]...)
		} else {
			life.Holes = append(life.Holes, s.holes...)
		}
	}
	if last != nil {
		life.Last = last.boot
	}
	for i, h := range life.Holes {
		if h.Stepped() { // both clocks were wrong
			life.Holes[i].From, life.Holes[i].To = time.Time{}, time.Time{}
		}
	}
	return life
}

// unbindLowered drops the closing epochs of each series after which, by the clocks, the node opened at a lower one. It was
// put back from an image, or is now of another cluster, so those epochs say nothing of what it has judged since.
func unbindLowered(all []*series) {
	for _, s := range all {
		lower := func(later *series) bool {
			return later != s && s.ended.before(later.began) && later.opening != 0 && later.opening < s.end.After
		}
		if slices.ContainsFunc(all, lower) {
			s.end.After, s.end.Cleared = 0, 0
		}
	}
}

// reached returns the highest epoch of the machine that began with the first series. A later one is that machine's too, with
// some boots lost in between, unless another machine is known.
func reached(all []*series, first *series) plan.Epoch {
	epoch := first.end.After
	for _, s := range all {
		if s != first && s.origin {
			return first.end.After
		}
		epoch = max(epoch, s.end.After)
	}
	return epoch
}

// After returns all time after a boot's last block, without a cause. It has no bound if the boot is not known.
func (m Map) After(node fleet.NodeID, boot uint64, clocks Clocks) Hole {
	s := series{end: Hole{Gap: part.Gap{Node: node}}}
	if b := m.Boot(node, boot); b != nil {
		s.add(b, func(p Point) moment { return moment{p.Sealed, clocks(node, boot, p)} })
	}
	return s.end
}

// Pauses returns the stretches between an orderly stop and the next start, but for those that led up to the given boot.
// They have no cause.
func (m Map) Pauses(node fleet.NodeID, upTo uint64, clocks Clocks) (pauses []Hole) {
	earlier := map[uint64]bool{}
	for b := m.Boot(node, upTo); b != nil && !earlier[b.ID]; b = m.Boot(node, b.Previous) {
		earlier[b.ID] = true
	}
	first := slices.IndexFunc(m[node], func(b *Boot) bool { return b.ID == upTo })
	for _, b := range m[node][first+1:] {
		if previous := m.Boot(node, b.Previous); previous != nil && previous.Closed && !earlier[b.ID] {
			pause, opened := m.After(node, b.Previous, clocks), b.Runs[0].First
			_, to := clocks(node, b.ID, opened).Span(opened.Sealed)
			pause.Bound(to, 0)
			pauses = append(pauses, pause)
		}
	}
	return pauses
}

// follow narrows the hole to what comes after another's start.
func (h *Hole) follow(earlier Hole) {
	h.After, h.Cleared = max(h.After, earlier.After), max(h.Cleared, earlier.Cleared)
	if earlier.From.After(h.From) {
		h.From = earlier.From
	}
}

// Bound gives the hole an end where it has none: a time and an epoch that are known to come later, or zero.
func (h *Hole) Bound(to time.Time, before plan.Epoch) {
	h.Before = Earlier(h.Before, before)
	if h.To.IsZero() && h.From.Before(to) {
		h.To = to
	}
}

// series is boots that each name the one before.
type series struct {
	// holes begins with the one before the first boot, and end is the one after the last.
	holes []Hole
	end   Hole
	// origin says that it begins with a machine's first start, and live that it ends with the running boot.
	origin, live bool
	opening      plan.Epoch
	// began and ended are its first and last block, and boot is its last.
	began, ended moment
	boot         *Boot
}

// moment is a time by a node's clock.
type moment struct {
	at    time.Time
	wrong part.ClockError
}

// before reports whether the node's clock and the agents' agree that m came first.
func (m moment) before(other moment) bool {
	return !m.wrong.Unknown && !other.wrong.Unknown && !m.at.After(other.at) && !m.at.Add(m.wrong.Behind).After(other.at.Add(other.wrong.Behind))
}

// precedes reports whether s is known to have come before the other.
func (s *series) precedes(other *series) bool {
	if s == other || s.live {
		return false
	}
	return other.live || s.ended.before(other.began) || s.opening != 0 && s.opening < other.end.After
}

func (s *series) bound(to time.Time, before plan.Epoch) {
	for i := range s.holes {
		s.holes[i].Bound(to, before)
	}
}

func (m Map) series(node fleet.NodeID, live uint64, clocks Clocks) (all []*series) {
	known, next := map[uint64]bool{}, map[uint64]*Boot{}
	followers := map[uint64]int{}
	for _, b := range m[node] {
		known[b.ID] = true
		followers[b.Previous]++
	}
	for _, b := range m[node] {
		// If two name the same boot, the node has forgotten one of them, and the order in which they came does not say which.
		if known[b.Previous] && followers[b.Previous] == 1 {
			next[b.Previous] = b
		}
	}
	for _, first := range m[node] {
		if next[first.Previous] == first {
			continue
		}
		s := &series{end: Hole{Gap: part.Gap{Node: node}}, origin: first.Previous == 0 && first.Runs[0].First.Seq == 0}
		for b := first; b != nil; b = next[b.ID] {
			s.add(b, func(p Point) moment { return moment{p.Sealed, clocks(node, b.ID, p)} })
			s.live = b.ID == live
		}
		all = append(all, s)
	}
	return all
}

func (s *series) add(b *Boot, momentOf func(Point) moment) {
	for i, run := range b.Runs {
		opened := momentOf(run.First)
		if len(s.holes) == 0 {
			s.began = opened
		}
		_, to := opened.wrong.Span(opened.at)
		if cause := causeBefore(b, i, s.boot); cause != "" {
			hole := s.end
			hole.To, hole.Cause = to, cause
			s.holes = append(s.holes, hole)
		}
		before := run.Opening
		if before != 0 { // a node that was put back from an image opens below the epoch that it had reached
			before = max(before, s.end.After)
		}
		s.bound(to, before)
		s.opening = Earlier(s.opening, run.Opening)
		s.ended = momentOf(run.Last)
		// A record waits for its second opinion, so it can be older than the last block.
		from, _ := s.ended.wrong.Span(s.ended.at.Add(-part.MaxRecordDelay))
		if i == 0 && b.OtherDisk { // its plan may be older than the last boot's, and allow a withdrawn version
			s.end.After, s.end.Cleared = 0, 0
		}
		s.end.follow(Hole{Gap: part.Gap{From: from}, After: run.Closing, Cleared: run.Cleared})
	}
	s.boot = b
}

// causeBefore says why records may be missing before one of a boot's runs, or "" if none can be.
func causeBefore(b *Boot, run int, previous *Boot) part.GapCause {
	switch {
	case b.Runs[run].First.Seq > 0 || previous == nil:
		return part.Lost
	case previous.Closed:
		return ""
	case b.OtherDisk:
		return part.Lost
	}
	return part.Crashed
}
