package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// A command never holds a line for its labels. It only records the basis on which a line may serve, and settle then holds
// each line whose turn has come without one. So a command that forgets a line leaves it waiting, where status shows it.
//
// A line needs a basis when its wave begins, whenever a wave passes after that, and when a release enters its list. It needs
// none to fall back, so a rollback gives settle nothing to do.

// releaseID names a release, whatever a line's copy of it says.
type releaseID struct {
	version plan.Version
	since   plan.Epoch
}

// bases has what the change has recorded of each release and line. An entry of NoBasis takes away any that the line had.
type bases map[releaseID]map[fleet.LineID]plan.Basis

func (b *bases) record(r plan.Release, line fleet.LineID, basis plan.Basis) {
	id := releaseID{r.Version, r.Since}
	if *b == nil {
		*b = bases{}
	}
	if (*b)[id] == nil {
		(*b)[id] = map[fleet.LineID]plan.Basis{}
	}
	(*b)[id][line] = basis
}

// settlement finds the lines that a change lets serve a release without a basis.
type settlement struct {
	*draft
	// due has the lines that need a basis for each release.
	due map[releaseID]map[fleet.LineID]plan.Release
}

// settle runs once after each command that alters a plan. It reads only the rollouts and tracks that the change has patched.
func (d *draft) settle() {
	s := settlement{d, map[releaseID]map[fleet.LineID]plan.Release{}}
	rollouts, tracks := map[plan.Version]bool{}, map[fleet.TrackID]bool{}
	for _, p := range d.patches {
		for v := range p.Rollouts {
			rollouts[v] = true
		}
		for v := range p.Targets {
			rollouts[v] = true
		}
		for _, group := range p.Good {
			for _, line := range group.Lines {
				tracks[group.Model.On(line)] = true
			}
		}
	}
	for id := range d.bases {
		rollouts[id.version] = true
	}
	for v := range rollouts {
		s.visitRollout(v)
	}
	for track := range tracks {
		s.visitTrack(track)
	}
	for _, id := range slices.SortedFunc(maps.Keys(s.due), func(a, b releaseID) int { return byAge(a.release(), b.release()) }) {
		s.holdWithoutBasis(id)
	}
}

func (id releaseID) release() plan.Release { return plan.Release{Version: id.version, Since: id.since} }

func (s settlement) needsBasis(line fleet.LineID, r plan.Release) {
	id := releaseID{r.Version, r.Since}
	if s.due[id] == nil {
		s.due[id] = map[fleet.LineID]plan.Release{}
	}
	s.due[id][line] = r
}

// turnHasCome reports whether no further wave lies between a line in that place and the rollout's version. A window may.
func (r *Rollout) turnHasCome(place Place) bool {
	wave := r.Wave()
	if len(r.Finished) > 0 { // the last wave has passed
		wave++
	}
	return place != Place{} && place.Live <= wave
}

// visitRollout finds the lines of a running rollout that need a basis.
func (s settlement) visitRollout(v plan.Version) {
	r, targets, old, oldTargets := s.Rollouts[v], s.Targets[v], s.before.Rollouts[v], s.before.Targets[v]
	if targets == nil {
		return
	}
	// A basis lasts until the next wave passes.
	lasts := oldTargets != nil && old.Same(r.Release) && old.Wave() == r.Wave() && len(old.Finished) == len(r.Finished)
	recorded := s.bases[releaseID{v, r.Since}]
	if lasts && oldTargets == targets && recorded == nil {
		return
	}
	for line, place := range targets.Lines {
		basis, said := recorded[line]
		takenAway := said && basis == plan.NoBasis
		hasOne := lasts && old.turnHasCome(oldTargets.Lines[line])
		if takenAway || r.turnHasCome(place) && !hasOne {
			s.needsBasis(line, r.Release)
		}
	}
}

// visitTrack finds the releases that have entered a track's list, or are no longer parked there.
func (s settlement) visitTrack(track fleet.TrackID) {
	before := s.before.Good.Of(track)
	if len(before) == 0 {
		before = s.before.RetiredGood.Of(track)
	}
	had := make(map[releaseID]bool, len(before))
	for _, r := range before {
		had[releaseID{r.Version, r.Since}] = r.Stage() != plan.Parked
	}
	for _, r := range s.Good.Of(track) {
		// A release that a rollback or a fleet file gives to a line brings its basis with it.
		given := r.Stage() == plan.Chosen || r.Since == oldest || r.Basis == plan.Inherited
		if !given && r.Stage() != plan.Parked && !had[releaseID{r.Version, r.Since}] {
			s.needsBasis(track.Line, r)
		}
	}
}

// holdWithoutBasis keeps lines on their old version until their own labels have ruled out a gross loss.
func (s settlement) holdWithoutBasis(id releaseID) {
	// A hold of the line's own either stands, or was lifted by its labels or by a person.
	hadHold := fleet.Scopes{}
	for _, h := range slices.Concat(s.HoldsOn(id.release())) {
		hadHold[h.Scope] = true
	}
	var holds []plan.Hold
	var late []fleet.LineID
	for line := range s.Fleet.Lines(fleet.Everything) {
		if r, due := s.due[id][line.ID]; due && !hadHold[fleet.Scope(line.ID)] && s.basis(line, r) == plan.NoBasis {
			holds, late = append(holds, plan.Hold{Version: r.Version, Since: r.Since, Scope: fleet.Scope(line.ID)}), append(late, line.ID)
		}
	}
	if len(holds) > 0 {
		s.hold(plan.GroundUntried, holds...)
		s.detail("%s will take %s late, once their own labels rule out a gross loss", prose.Some(late), id.version)
	}
}

// basis returns the one that the command has recorded, or else any that the line has whatever the command.
func (s settlement) basis(line fleet.Line, r plan.Release) plan.Basis {
	basis, said := s.bases[releaseID{r.Version, r.Since}][line.ID]
	switch {
	case basis != plan.NoBasis:
		return basis
	case !hasSecondSlot(line), !said && !s.canShadow(line, r):
		return plan.CannotCompare
	}
	standing := s.before.StandingOf(s.NameOf(r.Version).On(line.ID))
	if s.before.StaysOn(line.ID, r.Version) || s.SameFiles(standing.Fallback.Version, r.Version) && standing.LastResort == fence.Sound {
		return plan.HasFiles
	}
	return plan.NoBasis
}
