package rollout

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const (
	// epochLead is how far the epoch jumps past one that HQ is known to have issued, when the clock gives no higher one.
	epochLead = 1_000_000
	// epochStride is the most by which the epoch in a replica's Ended is behind.
	epochStride = 500
)

// Recovery is what HQ keeps once it has lost a part of its history.
type Recovery struct {
	// Backup is the last epoch before the part that was lost, and Epoch the one that HQ then leapt to.
	Backup plan.Epoch `json:"backup"`
	Epoch  plan.Epoch `json:"epoch"`
	// First is the first Backup, or the first Epoch where that was zero or an earlier release did not keep it.
	First plan.Epoch `json:"first,omitempty"`
	// Merged has the epoch of the last plan that HQ has merged from each plant.
	Merged map[fleet.PlantID]plan.Epoch `json:"merged,omitempty"`
	// Latest is the highest Latest of those plans. What HQ has taken from them comes from changes that its own history lacks.
	Latest int64 `json:"latest,omitempty"`
	// Shown has, for each plant that has called an empty HQ, the point of the last plan that it had from a working one.
	Shown map[fleet.PlantID]plan.Point `json:"shown,omitempty"`
	// InRollout lists the plants that showed an empty HQ a running rollout.
	InRollout []fleet.PlantID `json:"in_rollout,omitempty"`
	// Clashes has, for each plant whose merge waits for a person, the version that names other files there.
	Clashes map[fleet.PlantID]plan.Version `json:"clashes,omitempty"`
	// Plants is how many plants the fleet had in the newest plan that HQ has merged, unless a fleet file has been applied since.
	Plants int `json:"plants,omitempty"`
	// Spared is the hash of a revoked token that HQ has left in force as the last admin's. It shows no further loss.
	Spared plan.Digest `json:"spared,omitzero"`
	// Isolated says that no plant has reached HQ since its restore. It may be a copy on a spare machine.
	Isolated bool `json:"isolated,omitempty"`
	// Drill says that HQ was restored for practice, and must have no effect outside itself.
	Drill bool `json:"drill,omitempty"`
}

// recovery returns a copy, to change and save.
func (s *State) recovery() Recovery {
	if s.Recovery == nil {
		return Recovery{}
	}
	return *s.Recovery
}

// ForgottenPlants returns how many plants HQ knows that it has forgotten. They may be cut off, and running any version.
func (s *State) ForgottenPlants() int { return max(0, s.recovery().Plants-len(s.Fleet.Plants)) }

// trustRoster takes a person's fleet file for the whole fleet.
func (d *draft) trustRoster() {
	if r := d.recovery(); r.Plants > 0 {
		if d.ForgottenPlants() > 0 {
			d.raise() // plans carry the number
		}
		r.Plants = 0
		d.put(Patch{Recovery: &r})
	}
}

// awaitsFleetFile reports whether a merge could still put a plant's roster in the place of HQ's: nobody has applied a
// fleet file since the last leap. An empty HQ awaits its restore instead.
func (s *State) awaitsFleetFile() bool {
	return s.Recovery != nil && !s.Blank() && !s.fleetAppliedFrom(s.Recovery.Epoch)
}

// Drill reports whether HQ was restored for practice. It then signs no plan and no certificate.
func (s *State) Drill() bool { return s.recovery().Drill }

// Isolated reports whether HQ has yet to learn that it is the one which the plants use. It then sends no webhook.
func (s *State) Isolated() bool { return s.recovery().Isolated || s.Drill() }

// mayHaveForgotten reports whether the version may have gone to lines in a part of the history that HQ has lost.
func (s *State) mayHaveForgotten(v plan.Version) bool {
	r := s.Rollouts[v]
	return s.Recovery != nil && (r == nil || r.Since < s.Recovery.Epoch)
}

// MayHaveForgottenRetired reports whether a node that has left the fleet file since HQ's first loss may run with a key
// that HQ lacks: it has no key in force, and nobody has revoked its name since it left, or since the last leap.
func (s *State) MayHaveForgottenRetired(id fleet.NodeID) bool {
	m, enrolled := s.Machines[string(id)]
	_, revoked := s.Revoked[m.Key]
	r, left := s.recovery(), s.Left[id]
	return left > cmp.Or(r.First, r.Epoch) && (!enrolled || revoked) && s.Barred[string(id)] < min(left, r.Epoch)
}

// leap returns an epoch above any that HQ can have issued. That is the time in milliseconds wherever it will do, since
// an epoch that runs ahead of the clock is safe only while some disk remembers it.
func leap(known plan.Epoch, now time.Time) plan.Epoch {
	if clock := plan.Epoch(max(0, now.UnixMilli())); clock > known+epochStride {
		return clock
	}
	return known + epochLead
}

// leapPast leaves behind the epochs of a history that was lost after the epoch parted. It pauses the rollouts, which
// may have been paused or cancelled in that history. what completes "HQ was".
func (d *draft) leapPast(highest, parted plan.Epoch, what string) {
	d.Epoch, d.raised = leap(max(d.Epoch, highest), d.entry.Time), true
	r := d.recovery()
	r.First, r.Backup, r.Epoch = cmp.Or(r.First, r.Epoch, parted), parted, d.Epoch
	d.put(Patch{Recovery: &r})
	d.noteRestore()
	for _, r := range d.Active() {
		d.pause(*r, "paused because HQ was "+what)
		d.detail("paused the rollout of %s", r.Version)
		if r.Phase == api.Paused {
			d.retell(d.Rollouts[r.Version])
		}
	}
}

// Reached records that a plant has called an HQ which was Isolated.
type Reached struct{ Plant fleet.PlantID }

func (c Reached) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionMerge, "", "%s has reached HQ since its restore, so webhooks are sent again", c.Plant)
	if r := d.recovery(); r.Isolated {
		r.Isolated = false
		d.put(Patch{Recovery: &r})
	}
	return nil
}

// AwaitsRestore reports whether the plant must keep its plan for now. An empty HQ's would end a rollout that the backup has.
func (s *State) AwaitsRestore(plant fleet.PlantID) bool {
	return slices.Contains(s.recovery().InRollout, plant) && s.Blank()
}

// Blank reports whether nobody has changed anything at HQ. It may have learned things from its plants.
func (s *State) Blank() bool { return s.blankIn(s.History) }

func (s *State) blankIn(history []*api.Entry) bool {
	for _, e := range history {
		// A plant's token changes nothing at HQ, and may have the name under which that plant reports.
		if t, known := s.Tokens[e.By]; (known && t.Plant == "" || api.IsPerson(e.By)) && e.Action != api.ActionMerge || e.Action == api.ActionRestore {
			return false
		}
	}
	return true
}
