package rollout

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Waiver says how a rollout file asks for less than its author may waive, or returns "". Its first wave then needs approval.
func (s *State) Waiver(spec Spec) string {
	switch two := s.Fleet.Settings.TwoPeople; {
	case !two && !spec.ByPublisher:
		return ""
	case spec.Gate.Loosened() != "":
		return "the file loosens " + spec.Gate.Loosened()
	case spec.ReinspectCap != 0 && spec.ReinspectCap < plan.DefaultMaxReinspect:
		return "the file lowers max_reinspect_share"
	case spec.Emergency:
		return "it is an emergency, which opens windows and freezes"
	case two && len(spec.Waves) > 0:
		return "the file names its own waves"
	case two && s.underObjection(spec.Version):
		return "somebody other than its starter has paused a rollout of these weights"
	}
	l, t := s.draftLayout(spec)
	if why := l.skipsCanaries(t); why != "" {
		return why
	}
	// A track that is not running now gets the version on the same terms later.
	spec.allRun = true
	if l, t := s.draftLayout(spec); l.restsOnFloor(t) {
		return "some lines cannot compare two versions, and have only the file's min_recall to pass"
	}
	return ""
}

// draftLayout lays out a file's waves without checking them.
func (s *State) draftLayout(spec Spec) (layout, *Targets) {
	r := &Rollout{Release: plan.Release{Version: spec.Version}, Spec: spec, DefaultWaves: len(spec.Waves) == 0}
	r.Spec.Except = slices.Concat(spec.Except, s.refusingPlants(spec))
	if r.DefaultWaves {
		r.Spec.Waves = s.layout(r).defaultWaves()
	}
	l := s.layout(r)
	return l, l.targets(&Targets{}, func(fleet.LineID) bool { return true })
}

// underObjection reports whether a start of the version would undo a pause that the starter could not. Ending the paused
// rollout answers no pause, and neither does another name for its weights.
func (s *State) underObjection(v plan.Version) bool {
	for _, e := range slices.Backward(s.History) {
		moves := e.Moves
		switch {
		case e.Action == api.ActionPause: // it moves nothing if the starter has paused first
			moves = []api.Move{{Version: e.Version, To: api.Paused}}
		case (e.Action == api.ActionApprove || e.Action == api.ActionPass) && s.shareWeights(e.Version, v):
			return false
		}
		for _, m := range moves {
			if m.To.Active() && s.shareWeights(m.Version, v) && !s.samePerson(authorOf(e), s.starter(m.Version)) {
				return m.To == api.Paused
			}
		}
	}
	return false
}

// restsOnFloor reports whether min_recall is the only limit on recall in some stratum.
func (l layout) restsOnFloor(t *Targets) bool {
	if l.rollout.Spec.Gate.MinRecall == nil {
		return false
	}
	l.rollout = new(*l.rollout)
	l.rollout.Spec.Gate.MinRecall = nil
	for i := range l.rollout.Spec.Waves {
		if l.checkStrata(t, i+1) != nil {
			return true
		}
	}
	return false
}

// firstToServe returns the lines that give the rollout's first verdicts, and their wave.
func (t *Targets) firstToServe() (lines []fleet.LineID, wave int) {
	wave = parkedPlace.Live - 1
	for _, place := range t.Lines {
		wave = min(wave, place.Live)
	}
	return without(slices.Collect(maps.Keys(t.Lines)), func(line fleet.LineID) bool { return t.Lines[line].Live != wave }), wave
}

// skipsCanaries says how more lines would be the first to serve the version's weights than in the default waves, or returns "".
// It counts every running rollout of them that has yet to pass such a wave.
func (l layout) skipsCanaries(t *Targets) string {
	wanted, serving := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}
	for line := range l.Fleet.Lines(fleet.Everything) {
		if l.wants(line.ID) && !l.parked(line) {
			wanted[line.ID] = true
		}
	}
	lines, _ := t.firstToServe()
	var beside []plan.Version
	for _, r := range l.Active() {
		if r.Version == l.rollout.Version || !l.shareWeights(r.Version, l.rollout.Version) {
			continue
		}
		if theirs, wave := l.Targets[r.Version].firstToServe(); r.Wave() <= wave {
			lines, beside = append(lines, theirs...), append(beside, r.Version)
			for line, place := range l.Targets[r.Version].Lines {
				if !place.Parked() {
					wanted[line] = true
				}
			}
		}
	}
	for _, line := range lines {
		serving[line] = true
	}
	switch {
	case len(serving) <= mostCanaries(len(wanted)):
	case len(beside) > 0:
		return fmt.Sprintf("with %s, the same weights would first give verdicts on more lines than the default canaries", prose.Some(beside))
	case !l.rollout.DefaultWaves:
		return "the file's first wave that gives verdicts has more lines than the default canaries"
	}
	return ""
}

// shareWeights reports whether two versions of one model name have the same files, or differ only beside their weights.
func (s *State) shareWeights(a, b plan.Version) bool {
	return s.SameFiles(a, b) || s.NameOf(a) == s.NameOf(b) && s.Models[a].Needs.SharesWeights(s.Models[b].Needs)
}
