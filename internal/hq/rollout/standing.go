package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// StandingOf returns what a track should serve. Its plant gets the same answer from its plan.
func (s *State) StandingOf(id fleet.TrackID) fence.Standing {
	t := trackView{s, id}
	track := t.releases()
	track.Candidate = t.offer()
	return fence.StandingOf(track, t)
}

// trackView is the state as one track's fence would see it.
type trackView struct {
	s  *State
	id fleet.TrackID
}

// releases returns the track without its offer. It shares the state's list, where a plan has a copy without what is withdrawn.
func (t trackView) releases() plan.Track {
	track := plan.Track{Model: t.id.Model, Good: t.s.Good.Of(t.id)}
	if len(track.Good) == 1 && track.Good[0].Taken() { // most of 2,000 names, for which it is not worth finding the line
		return track
	}
	for line := range t.s.Fleet.Lines(fleet.Scope(t.id.Line)) {
		track.Former = t.s.former(line, t.id.Model)
	}
	return track
}

// offer returns the candidate of a rollout that has reached the line, or else the late offer, or nil.
func (t trackView) offer() *plan.Candidate {
	plant := t.id.Line.Plant()
	if r, place := t.s.Occupant(t.id); r != nil && place.First <= r.WaveIn(plant) && !t.s.HasNamesake(plant, r.Version) {
		return &plan.Candidate{Release: r.Release, Wave: r.Wave(), Shadow: place.Live > r.WaveIn(plant), Back: place.Back}
	}
	if r, due := t.s.LateOffer(t.id); due {
		return &plan.Candidate{Release: r, Late: true, Back: r.SentBack}
	}
	return nil
}

// The methods of fence.Stops.

func (t trackView) Files(v plan.Version) plan.Files { return t.s.Files(v) }

func (t trackView) Withdrawn(v plan.Version) bool {
	return t.s.IsWithdrawn(v) || t.s.WithdrawnIn(t.id.Line.Plant(), v)
}

// Suspended is false, since the state has only what is committed.
func (trackView) Suspended(plan.Version) bool { return false }

func (t trackView) Held(r plan.Release) bool { return t.s.HeldOn(t.id.Line, r) }

func (t trackView) Deleted(r plan.Release) bool { return t.s.Models[r.Version].Deleted }

func (t trackView) Tripped(c plan.Candidate) bool {
	return slices.ContainsFunc(t.s.Locals[t.id.Line.Plant()], func(l plan.Local) bool { return l.Trips(t.id.Line, c.Since, c.Wave) })
}
