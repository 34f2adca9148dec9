package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// recordFirstWave gives a basis to the lines that serve as soon as the rollout begins.
func (b *bases) recordFirstWave(s *State, r *Rollout) {
	t := s.Targets[r.Version]
	for line, place := range t.Lines {
		if place.Live != 1 {
			continue
		}
		target := s.Target(t.Model.On(line))
		switch {
		case place.Split:
			b.record(r.Release, line, plan.SplitLine)
		case s.heldFiles(line, r.Version) && !s.alarmOn(line, r.Version):
			// It still waits for its labels from an earlier rollout.
		case !r.PastFirst:
			b.record(r.Release, line, plan.FirstWave)
		case s.SameFiles(target.Version, r.Version) && target.Stage() != plan.Parked && !s.HeldOn(line, target):
			b.record(r.Release, line, plan.HasFiles)
		}
	}
	b.takeAway(r, freedUnseen(s, r, 1, s.Holds))
}

// recordPass gives a basis to the lines that the passing wave's gate or waiver covers. It returns the lines that are due
// to serve, and that neither does.
func (b *bases) recordPass(s *State, r *Rollout, decision gate.Decision) (wanting []fleet.LineID) {
	wave, t := r.Wave(), s.Targets[r.Version]
	if wave == 0 {
		b.recordFirstWave(s, r)
		return nil
	}
	next, waived, last := wave+1, r.Waived == wave, wave == len(r.Spec.Waves)
	// A waiver is for the evidence of its own wave. That of a shadow wave is the labels of the lines that serve next.
	covered := func(place Place) bool {
		return waived && (place.Live <= wave || place.First <= wave && (r.Spec.Waves[wave-1].Shadow || last) || last && place.Parked())
	}
	wanting = slices.Concat(decision.Untried, freedUnseen(s, r, next, s.Holds))
	if waived {
		wanting = without(slices.Concat(wanting, decision.Owing), func(line fleet.LineID) bool {
			return covered(t.Lines[line]) || t.Lines[line].Live != next
		})
	}
	var unseen []fleet.LineID
	for line, place := range t.Lines {
		switch {
		case covered(place):
			b.record(r.Release, line, plan.Waived)
		case place.Split:
			b.record(r.Release, line, plan.SplitLine)
		case place.First <= wave:
			b.record(r.Release, line, plan.OwnLabels)
		case place.Live == next:
			unseen = append(unseen, line)
		}
	}
	b.takeAway(r, wanting)
	return append(wanting, unseen...)
}

// untested returns the basis on which a promotion gives a line the version with no test of its own labels, or NoBasis.
func untested(s *State, r *Rollout, line fleet.Line) plan.Basis {
	place := s.Targets[r.Version].Lines[line.ID]
	switch inNoWave := place.First > r.Wave(); {
	case s.Fleet.Plant(line.ID.Plant()).NoLabels, inNoWave && !s.canShadow(line, r.Release):
		return plan.CannotCompare
	case place.Parked() && r.Waived == r.Wave():
		return plan.Waived
	}
	return plan.NoBasis
}

// takeAway makes lines wait even where nothing else would, as in a plant that is said to send no labels.
func (b *bases) takeAway(r *Rollout, lines []fleet.LineID) {
	for _, line := range lines {
		b.record(r.Release, line, plan.NoBasis)
	}
}

// freedUnseen returns the lines that begin to serve with the wave, where one of the holds is their plant's from an earlier
// rollout, and labels have lifted it. Those labels may be from other lines than the alarm was.
func freedUnseen(s *State, r *Rollout, wave int, holds []plan.HoldRecord) (lines []fleet.LineID) {
	for _, h := range holds {
		earlier := h.Scope.Kind() == "plant" && h.Since < r.Since && h.Files.Ends(s.Files(r.Version))
		if !earlier || !h.ByGate {
			continue
		}
		for line := range s.Fleet.Lines(h.Scope) {
			if s.Targets[r.Version].Lines[line.ID].Live == wave && !s.Fleet.Plant(line.ID.Plant()).NoLabels {
				lines = append(lines, line.ID)
			}
		}
	}
	return lines
}
