package rollout

import (
	"math"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Consequence returns what an outcome of its gate does to the rollout. One that sends a line back, or brings some line's
// only version, is only ever cancelled. So is one that holds a good version to limits of a publisher, who may not roll back.
func (r *Rollout) Consequence(o gate.Outcome) gate.Outcome {
	if o == gate.RollBack && r.SentBack {
		return gate.Cancel
	}
	return o
}

// goesBack reports whether the line returns to files that it had before its present ones, which spares it the hold of its
// references. Only its own list can show that. The fleet's order of versions is a guess, and serves only to rule out
// that the present version was itself a way back.
func (l layout) goesBack(line fleet.Line) bool {
	good := l.Releases(l.trackOn(line.ID))
	if !slices.ContainsFunc(without(good, onlyPassed), l.hasFiles) || !l.mayGoBack(line.ID) {
		return false
	}
	offered, present := l.filesAge(l.rollout.Version), l.filesAge(good[0].Version)
	return l.isFor(good[0].Version, line) && offered.good <= present.good && (l.wentForward(good[0]) || offered.tried < present.tried)
}

// hasFiles reports whether the release is of the rollout's version, or of a twin.
func (l layout) hasFiles(r plan.Release) bool { return slices.Contains(l.names, r.Version) }

// mayGoBack reports whether there is a sign that the version's files would take the line back from a newer version.
func (l layout) mayGoBack(line fleet.LineID) bool {
	good := l.Releases(l.trackOn(line))
	if len(good) == 0 {
		return false
	}
	if l.hasFiles(good[0]) { // the line has them on offer already
		return good[0].SentBack
	}
	return slices.ContainsFunc(l.names, func(v plan.Version) bool {
		listed := slices.ContainsFunc(good, named(v))
		if listed && l.wentForward(good[0]) {
			return true
		}
		passed := l.Models[v].Proven && !l.Models[v].Stopgap && !l.IsWithdrawn(v)
		offered, present := l.filesAge(v), l.filesAge(good[0].Version)
		if offered.good < present.good {
			return listed || passed
		}
		// A short rollout of a later version can begin and end during a long one.
		return passed && offered.tried < present.tried && l.wentForward(good[0]) && l.wasRollingOut(v, good[0].Since)
	})
}

// wasRollingOut reports whether the version had a rollout that had started, and was not cancelled, when the epoch began.
func (s *State) wasRollingOut(v plan.Version, epoch plan.Epoch) bool {
	end, _ := s.opening(epoch)
	for _, e := range slices.Backward(s.History[:end]) {
		if slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == v && m.To == api.Cancelled }) {
			return false
		}
		if e.Version == v && e.Action == api.ActionStart {
			return true
		}
	}
	return false
}

// wentForward reports whether the release is known to have come after the rest of its line's list. Any other may have
// been a way back itself.
func (s *State) wentForward(r plan.Release) bool {
	brought := s.Rollouts[r.Version]
	return r.Compared() || !r.SentBack && brought != nil && sameRun(brought.Release, r)
}

// age has the epochs at which a version's files were first tried, and first became good.
type age struct{ tried, good plan.Epoch }

// filesAge returns the age of the version's files, under any name that stands and has been good.
func (l layout) filesAge(v plan.Version) age {
	a, known := l.ages[v]
	if !known {
		a = age{math.MaxInt64, math.MaxInt64}
		for _, name := range without(l.State.names(v), l.IsWithdrawn) {
			if l.Models[name].Proven {
				a = age{min(a.tried, l.First[name]), min(a.good, l.firstGood(name))}
			}
		}
		l.ages[v] = a
	}
	return a
}

// goingBack covers the lines that a rollout which has yet to start may send back.
func (l layout) goingBack(t *Targets) []fleet.Scope {
	return l.Fleet.Cover(func(line fleet.LineID) bool { return t.Lines[line] != Place{} && l.mayGoBack(line) })
}

// proven reports whether the files have been good on some line, under any name.
func (s *State) proven(v plan.Version) bool {
	return slices.ContainsFunc(s.names(v), func(name plan.Version) bool { return s.Models[name].Proven })
}

// reliedOn reports whether some line has no good version but these files.
func (s *State) reliedOn(v plan.Version) bool { return s.soleFiles(s.NameOf(v))[s.Models[v].Digest] }

// soleFiles returns the files that are the only good ones of some track of the name.
func (s *State) soleFiles(model fleet.ModelName) map[plan.Digest]bool {
	sole := map[plan.Digest]bool{}
	var last []plan.Release
	for line, releases := range s.Good[model] {
		good := without(s.usable(line.Plant(), releases), onlyPassed)
		if len(good) == 0 || slices.Equal(good, last) {
			continue
		}
		last = good
		files := s.Models[good[0].Version].Digest
		if !slices.ContainsFunc(good, func(r plan.Release) bool { return s.Models[r.Version].Digest != files }) {
			sole[files] = true
		}
	}
	return sole
}

// keepReliedOn follows each change to a plan, since any may leave a line with a running rollout's version alone.
func (d *draft) keepReliedOn() {
	sole := map[fleet.ModelName]map[plan.Digest]bool{}
	for _, r := range d.Active() {
		model := d.NameOf(r.Version)
		if sole[model] == nil {
			sole[model] = d.soleFiles(model)
		}
		if !r.SentBack && sole[model][d.Models[r.Version].Digest] {
			spared := *r
			spared.SentBack = true
			d.save(&spared)
		}
	}
}

// overtaken reports whether the version's last rollout was cancelled, and a later one has brought the line its present version.
func (l layout) overtaken(line fleet.LineID) bool {
	last, good := l.Rollouts[l.rollout.Version], l.Releases(l.trackOn(line))
	return last != nil && last.Phase == api.Cancelled && len(good) > 0 && good[0].Since > last.Since && l.wentForward(good[0])
}

// MaySendBack covers the rollout's lines on which a newer version has replaced its own.
func (s *State) MaySendBack(r *Rollout, t *Targets) []fleet.Scope {
	l := s.layout(r)
	return s.Fleet.Cover(func(line fleet.LineID) bool {
		return t.Lines[line] != Place{} && (l.mayGoBack(line) || l.overtaken(line))
	})
}

// checkSendingBack keeps a job that runs again from sending lines back.
func (d *draft) checkSendingBack(r *Rollout, t *Targets) error {
	v, l, back := r.Version, d.layout(r), d.MaySendBack(r, t)
	if len(back) == 0 {
		return nil
	}
	hadRollout := func(name plan.Version) bool { return d.Rollouts[name] != nil }
	if d.entry.Reason == "" && slices.ContainsFunc(d.names(v), hadRollout) {
		return refused("a newer version has replaced %s on %s: to send lines back to %[1]s, start it with a --reason, or else list them under except",
			v, prose.Some(back))
	}
	if d.entry.Reason != "" && d.startedFor(d.entry.Reason, v) {
		return refused("a newer version has replaced %s on %s, and an earlier start gave this reason: to send lines back to %[1]s, give a new --reason, or else list them under except",
			v, prose.Some(back))
	}
	if certain := d.Fleet.Cover(func(line fleet.LineID) bool { return t.Lines[line].Back }); len(certain) > 0 {
		d.detail("this sends %s back from a newer version", prose.List(certain, mostNamed))
	}
	doubtful := func(line fleet.LineID) bool {
		return t.Lines[line] != Place{} && !t.Lines[line].Back && l.mayGoBack(line)
	}
	if held := d.Fleet.Cover(doubtful); len(held) > 0 {
		d.detail("this may send %s back from a newer version: that is not certain, so references still count there", prose.List(held, mostNamed))
	}
	return nil
}
