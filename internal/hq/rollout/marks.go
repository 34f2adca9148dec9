package rollout

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// markOf must never change, or every plan that plants hold would seem to be from another history.
func markOf(e *api.Entry) plan.Mark {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %q %q %q", e.Seq, e.Epoch, e.Time.UnixNano(), e.By, e.Request, e.Summary))
	return max(1, plan.Mark(binary.BigEndian.Uint32(sum[:])))
}

// opening returns the index in the history of the change that began the epoch, or else that of the first later one.
func (s *State) opening(epoch plan.Epoch) (i int, found bool) {
	return slices.BinarySearchFunc(s.History, epoch, func(e *api.Entry, epoch plan.Epoch) int { return cmp.Compare(e.Epoch, epoch) })
}

// BeganEpoch reports whether the entry is the first of its epoch.
func (s *State) BeganEpoch(e *api.Entry) bool {
	i, found := s.opening(e.Epoch)
	return found && s.History[i].Seq == e.Seq
}

// pointsFrom yields the points of the history that are no later than the epoch, newest first.
func (s *State) pointsFrom(epoch plan.Epoch) func(yield func(plan.Point) bool) {
	return func(yield func(plan.Point) bool) {
		for i, _ := s.opening(epoch + 1); i > 0; {
			i, _ = s.opening(s.History[i-1].Epoch)
			if e := s.History[i]; !yield(plan.Point{Epoch: e.Epoch, Mark: markOf(e)}) {
				return
			}
		}
	}
}

// planHistory returns the marks that the plans of this epoch carry.
func (s *State) planHistory() (h plan.History) {
	count := 0
	for point := range s.pointsFrom(s.Epoch) {
		h = h.With(point.Mark)
		if count++; count == plan.HistoryLength {
			break
		}
	}
	return h
}

// Knows reports whether HQ has all that a plant's plan at the point can tell it: the plan is from HQ's own history, or
// HQ has merged it or a later one. HQ gives a plant no plan until that is so, since it may be HQ that is behind.
func (s *State) Knows(plant fleet.PlantID, at plan.Point) bool {
	if at.Epoch == 0 || s.Recovery != nil && at.Epoch <= s.Recovery.Merged[plant] {
		return true
	}
	i, found := s.opening(at.Epoch)
	return found && (at.Mark == 0 || at.Mark == markOf(s.History[i]))
}

// parting returns the last epoch of HQ's history whose changes the plan has: those that its own history shares, and those
// that a merge has brought into it. Where that is not certain, it returns the latest that the plan could have. That errs
// towards ending tokens and rollouts, not keeping them.
func (s *State) parting(p *plan.Plan) plan.Epoch {
	latest := max(s.lastShared(p), p.Merged)
	// The entries' times are compared only as records, so a wrong clock can weaken this bound, and never falsify it.
	switch i := slices.IndexFunc(s.History, func(e *api.Entry) bool { return e.Time.UnixMilli() > p.Latest }); {
	case p.Latest == 0 || i < 0:
	case i == 0:
		return 0
	default:
		latest = min(latest, s.History[i-1].Epoch)
	}
	for point := range s.pointsFrom(latest) {
		return point.Epoch
	}
	return 0
}

// lastShared returns the last epoch that the plan's history shares with HQ's, or a bound on it if the plan's marks do not
// reach back that far.
func (s *State) lastShared(p *plan.Plan) plan.Epoch {
	marks := slices.Collect(p.History.Marks())
	for point := range s.pointsFrom(p.Epoch) {
		if slices.Contains(marks, point.Mark) {
			return point.Epoch
		}
	}
	latest := p.Epoch - min(p.Epoch, plan.Epoch(len(marks)))
	var next *api.Entry
	for e := range s.fleetFiles {
		if markOf(e) == p.Roster && next != nil {
			// Both histories have this fleet file, and only HQ's has the next.
			latest = min(latest, next.Epoch-1)
		}
		next = e
	}
	return latest
}

// latestChange returns the plans' Latest. Changes that came after this epoch began do not count, since they alter no plan.
func (s *State) latestChange() int64 {
	latest := s.recovery().Latest
	i, _ := s.opening(s.Epoch)
	for _, e := range first(s.History, i+1) {
		latest = max(latest, e.Time.UnixMilli())
	}
	return latest
}

// fleetFiles yields the fleet files that began an epoch, newest first.
func (s *State) fleetFiles(yield func(*api.Entry) bool) {
	for i, e := range slices.Backward(s.History) {
		if e.Action == api.ActionApplyFleet && (i == 0 || s.History[i-1].Epoch < e.Epoch) && !yield(e) {
			return
		}
	}
}

func (s *State) rosterMark() plan.Mark {
	for e := range s.fleetFiles {
		return markOf(e)
	}
	return 0
}

// repeats returns the point of the plant's own plan, if nobody had changed anything at HQ when this epoch began.
func (s *State) repeats(plant fleet.PlantID) plan.Point {
	shown, merged := s.recovery().Shown[plant]
	if i, found := s.opening(s.Epoch); merged && found && s.blankIn(s.History[:i+1]) {
		return shown
	}
	return plan.Point{}
}

// isEcho reports whether the plan is an empty HQ's copy of one that this HQ knows, and so older than its epoch says.
func (s *State) isEcho(p *plan.Plan) bool { return p.Repeats.Epoch > 0 && s.Knows(p.Plant, p.Repeats) }

// Head identifies the state's last change, whether or not that began an epoch.
func (s *State) Head() (seq uint64, mark plan.Mark) {
	if len(s.History) == 0 {
		return 0, 0
	}
	last := s.History[len(s.History)-1]
	return last.Seq, markOf(last)
}

// Continues reports whether the state has every change of the one with the given Head.
func (s *State) Continues(seq uint64, mark plan.Mark) bool {
	return seq == 0 || seq <= uint64(len(s.History)) && markOf(s.History[seq-1]) == mark
}

// NodesToHear returns how many of its nodes an agent must have caught up with before it gets HQ's plan. If that has leapt
// over the agent's, the nodes may hold one from a history that HQ has lost, and would take HQ's over it. Half of them
// and the agent cannot all be behind while only a minority of the plant's disks is old.
func (s *State) NodesToHear(plant fleet.PlantID, agent plan.Epoch) int {
	if s.Epoch <= agent+epochStride || agent >= s.recovery().Epoch {
		return 0
	}
	// A node that is revoked or in maintenance is not waited for, but may be among those that the agent has heard.
	nodes, expected := 0, 0
	for line := range s.Fleet.Lines(fleet.Scope(plant)) {
		for _, node := range line.Nodes {
			m, enrolled := s.Machines[string(node.ID)]
			_, revoked := s.Revoked[m.Key]
			// HQ may have forgotten an enrolment too. But an agent without any plan may be a new plant's, whose nodes need one.
			mayRun := enrolled && !revoked || !enrolled && agent > 0 && s.Barred[string(node.ID)] == 0
			nodes++
			if mayRun && !node.Maintenance {
				expected++
			}
		}
	}
	// Only a plan can name a line's next version, and a rollback must not wait for nodes that are off.
	for _, w := range s.Withdrawn {
		if w.To != "" && w.Finished == 0 && slices.ContainsFunc(w.Exposed, func(on fleet.Scope) bool { return on.Touches(string(plant)) }) {
			return min(expected, 1)
		}
	}
	return min(expected, (nodes+1)/2)
}
