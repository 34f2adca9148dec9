package rollout

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// mostNamed is how many scopes a result lists when each of them matters.
const mostNamed = 30

// fallenWith returns v, and the twins that were withdrawn with it or have yet to be.
func (s *State) fallenWith(v plan.Version) []plan.Version {
	return without(s.names(v), func(name plan.Version) bool { return s.Withdrawn[name].Epoch != s.Withdrawn[v].Epoch })
}

// reached covers the lines that the version's latest rollout is known to have given it to.
func (s *State) reached(v plan.Version) fleet.Scopes {
	if r := s.Rollouts[v]; r != nil {
		return fleet.NewScopes(r.Reached...)
	}
	return nil
}

// leftTrial returns a test for the lines that had a withdrawn version when its last rollout ended, and nothing newer since.
func (s *State) leftTrial(v plan.Version) func(fleet.LineID) bool {
	r := s.Rollouts[v]
	if r == nil {
		return noLine
	}
	reached, skipped := s.reached(v), fleet.NewScopes(r.Skipped...)
	return func(line fleet.LineID) bool {
		return reached.CoversLine(line) && !skipped.CoversLine(line) && s.Target(s.NameOf(v).On(line)).Since < r.Since
	}
}

// onTrial returns a test for the lines that the version's running rollout has reached.
func onTrial(s *State, v plan.Version) func(fleet.LineID) bool {
	return func(line fleet.LineID) bool {
		r, place := s.Occupant(s.NameOf(v).On(line))
		return r != nil && r.Version == v && place.First <= r.WaveIn(line.Plant())
	}
}

// endedTrial is onTrial for a rollout that the version's rollback has ended, so that --to moves the same lines after a plain
// rollback as in its place. A later fleet file may have added lines to the recorded scopes, so none counts then.
func endedTrial(s *State, v plan.Version) func(fleet.LineID) bool {
	r := s.Rollouts[v]
	since, _ := s.opening(s.Withdrawn[v].Epoch)
	if r == nil || len(r.OnTrial) == 0 || slices.ContainsFunc(s.History[since:], func(e *api.Entry) bool { return e.Action == api.ActionApplyFleet }) {
		return noLine
	}
	was, left := fleet.NewScopes(r.OnTrial...), s.leftTrial(v)
	return func(line fleet.LineID) bool { return was.CoversLine(line) && left(line) }
}

// running returns the lines whose plan puts them on the version's files, or did until those were withdrawn.
func (s *State) running(v plan.Version) map[fleet.LineID]bool {
	lines, model := map[fleet.LineID]bool{}, s.NameOf(v)
	for _, name := range s.fallenWith(v) {
		reached, isOnTrial, wasOnTrial := s.reached(name), onTrial(s, name), endedTrial(s, name)
		for line := range s.Good[model] {
			lines[line] = lines[line] || s.isHead(line, name) || s.waitsOn(line, name) || s.isTarget(line.Plant(), s.Good[model][line], name) ||
				isOnTrial(line) || wasOnTrial(line) || reached.CoversLine(line) && s.NoGoodVersion(model.On(line))
		}
	}
	return lines
}

// waitsOn reports whether a hold has sent the line to v, and it has not returned since the lift.
func (s *State) waitsOn(line fleet.LineID, v plan.Version) bool {
	passedOver := func(r plan.Release) bool { return r.AwaitsTake() || s.HeldOn(line, r) }
	return s.isTarget(line.Plant(), without(s.Good[s.NameOf(v)][line], passedOver), v)
}

// redirect makes a version the newest good one of the lines that leave another, and says what each will serve.
// A version that no gate has passed goes only where there is nothing else, or where it is good already: otherwise a
// rollback would be a way around the gates.
func (c Rollback) redirect(d *draft, before *State, leaving map[fleet.LineID]bool) {
	const isHeld = "it is held there: kestrel rollout lift"
	from, to, stuck, inShadow := c.Version, c.To, among(c.Stuck), before.inShadow(c.Version)
	repeat, model := d.noteTo(from, to), d.NameOf(to)
	held, moved, whyNot := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}, map[fleet.LineID]string{}
	// interim is what each moved line falls back to by itself.
	interim := map[fleet.LineID]plan.Version{}
	hasFiles := func(r plan.Release) bool { return d.SameFiles(r.Version, to) }
	untried := func(r plan.Release) bool { return hasFiles(r) && r.Stage() == plan.Parked }
	trusted := d.Models[to].Proven && !d.Models[to].Stopgap
	others, ofTo := d.otherLines(to), d.layout(&Rollout{Release: plan.Release{Version: to}, Spec: Spec{Version: to}})
	for l := range d.Fleet.Lines(fleet.Everything) {
		line := l.ID
		good, standing := d.Fallbacks(model.On(line)), d.StandingOf(model.On(line))
		serves := hasFiles(plan.Releases(good).BeforeReturn())
		// Left alone, such a line would go on to a version that it has missed, and that the command passes over.
		wouldLeave := serves && !hasFiles(d.Target(model.On(line))) && !d.outranked(line, from)
		switch later, _ := d.Occupant(model.On(line)); {
		case !leaving[line] && !stuck(line):
		case d.HasNamesake(line.Plant(), to):
			whyNot[line] = WhyNamesake(line.Plant(), to)
		case d.WithdrawnIn(line.Plant(), to):
			whyNot[line] = "their plant has rolled it back"
		case others[line]:
			whyNot[line] = d.onlyFor(to)
		case ofTo.revived(line) != "":
			whyNot[line] = fmt.Sprintf("it has the threshold of %s there, which is rolled back or held", ofTo.revived(line))
		case len(d.Releases(model.On(line))) == 0:
			held[line] = true
		case later != nil:
			whyNot[line] = fmt.Sprintf("the rollout of %s has started there since", later.Version)
		case len(d.undeleted(d.Releases(model.On(line)))) == 0:
			moved[line] = true
		case standing.Marked() != fence.Sound:
			moved[line], interim[line] = true, standing.Serves.Version
		case inShadow(line) && !stuck(line) && !wouldLeave:
			whyNot[line] = fmt.Sprintf("%s was only in shadow there", from)
		case serves && !wouldLeave:
			whyNot[line] = "those are the same files"
		case d.heldAbove(line, from) != "" && standing.Serves.Version == to:
			// It falls back by itself, and a new release would bury the held one.
		case stuck(line):
			moved[line] = true
		case !slices.ContainsFunc(good, hasFiles) && slices.ContainsFunc(d.Releases(model.On(line)), untried):
			whyNot[line] = "it must first show its own labels there, in shadow, when the product next runs"
		case !trusted && !slices.ContainsFunc(d.Releases(model.On(line)), named(to)):
			whyNot[line] = "it has passed no gate, so it needs a rollout ('kestrel rollout advance' hurries one)"
		case repeat:
			whyNot[line] = "a repeat moves only lines that have no good version, so it needs a rollout"
		default:
			moved[line], interim[line] = true, standing.Serves.Version
		}
	}
	untaken, replaced := map[fleet.LineID]bool{}, map[fleet.LineID]plan.Version{}
	for line := range moved {
		replaced[line] = d.heldAbove(line, from)
		untaken[line] = slices.ContainsFunc(d.Good[model][line], hasFiles) && !slices.ContainsFunc(d.Fallbacks(model.On(line)), hasFiles)
	}
	for _, line := range slices.Concat(d.standIn(to, oldest, held), d.standIn(to, d.nextEpoch(), moved)) {
		held[line], moved[line], interim[line], replaced[line], whyNot[line] = false, false, "", "", isHeld
	}
	for v, on := range groupLines(d.Fleet, func(line fleet.LineID) string { return string(replaced[line]) }) {
		d.detail("on %s, %s also replaces %s, which is held: status shows that hold again only if a rollout or rollback brings %[3]s back", prose.List(on, mostNamed), to, v)
	}
	if overruled := d.Fleet.Cover(func(line fleet.LineID) bool { return moved[line] && untaken[line] }); len(overruled) > 0 {
		d.detail("%s had not taken %s, which is unscored or fell short on the reference images there, and --to does not wait for them: "+
			"'kestrel plant references missed %[2]s' shows any known misses",
			prose.List(overruled, mostNamed), to)
	}
	if changed := d.Fleet.Cover(func(line fleet.LineID) bool { return held[line] || moved[line] }); len(changed) > 0 {
		d.entry.Summary += fmt.Sprintf("; %s is now the good version of %s", to, prose.Some(changed))
	}
	reached := d.reached(from)
	hadIt := func(line fleet.LineID) bool {
		return leaving[line] || whyNot[line] == isHeld || held[line] || moved[line] || reached.CoversLine(line) || slices.ContainsFunc(d.Good[model][line], named(from))
	}
	d.sayWhatServes(hadIt, to, func(line fleet.LineID) string {
		if head := d.Releases(model.On(line)).Head(); head.Version == to && d.HeldOn(line, head) {
			return isHeld
		}
		return cmp.Or(whyNot[line], fmt.Sprintf("--to moves only lines that are on %s", from))
	})
	leftTrial := d.leftTrial(from)
	d.entry.LeftOut = d.Fleet.Cover(func(line fleet.LineID) bool {
		standing := d.StandingOf(model.On(line))
		getsIt := d.SameFiles(standing.Serves.Version, to) && standing.Marked() == fence.Sound
		gaveVerdicts := stuck(line) || !inShadow(line)
		return (whyNot[line] != "" || leftTrial(line)) && gaveVerdicts && !getsIt
	})
	maps.DeleteFunc(interim, func(_ fleet.LineID, v plan.Version) bool { return v == to })
	for v, on := range groupLines(d.Fleet, func(line fleet.LineID) string { return string(interim[line]) }) {
		d.detail("%s will serve %s until %s has loaded, since leaving %s waits for no load. If %[2]s must not serve, roll it back too",
			prose.List(on, mostNamed), v, to, from)
	}
}

// standIn makes good a version that a rollback has named. That does not count as passing a gate.
func (d *draft) standIn(v plan.Version, since plan.Epoch, lines map[fleet.LineID]bool) (held []fleet.LineID) {
	was := d.Models[v]
	// The operator has chosen it over the versions in between, so it is not compared with them.
	held = d.addRelease(plan.Release{Version: v, Since: since, Unwatched: true}.At(plan.Chosen), in(lines))
	if len(held) < len(lines) {
		m := d.Models[v]
		m.Stopgap = !was.Proven || was.Stopgap
		d.saveModel(m)
	}
	return held
}

// inShadow returns a test for the lines on which the version's files wait for their wave or for the line's own labels, or
// did when their rollout was stopped. They have given no verdicts there.
func (s *State) inShadow(v plan.Version) func(fleet.LineID) bool {
	names, model := s.fallenWith(v), s.NameOf(v)
	stoppedInShadow := map[plan.Epoch]fleet.Scopes{}
	for _, name := range names {
		if r := s.Rollouts[name]; r != nil {
			stoppedInShadow[r.Since] = fleet.NewScopes(r.Shadowed...)
		}
	}
	hasFiles := func(r plan.Release) bool { return slices.Contains(names, r.Version) }
	return func(line fleet.LineID) bool {
		awaitsLabels := func(r plan.Release) bool {
			return slices.ContainsFunc(s.index.unlifted[fleet.Scope(line)], func(h plan.HoldRecord) bool { return !h.Alarm() && h.Covers(line, r, s) })
		}
		if r, place := s.Occupant(model.On(line)); r != nil && hasFiles(r.Release) {
			return place.Live > r.WaveIn(line.Plant()) || awaitsLabels(r.Release)
		}
		releases := s.Releases(model.On(line))
		if i := slices.IndexFunc(releases, hasFiles); i >= 0 {
			return awaitsLabels(releases[i])
		}
		for since, stopped := range stoppedInShadow {
			broughtLater := func(r plan.Release) bool { return hasFiles(r) && r.Since > since }
			if stopped.CoversLine(line) && !slices.ContainsFunc(s.Good[model][line], broughtLater) {
				return true
			}
		}
		return false
	}
}

// outranked reports whether the line's target is newer than its release of v. A rollback of v does not pass over that one.
func (s *State) outranked(line fleet.LineID, v plan.Version) bool {
	track := s.NameOf(v).On(line)
	good := s.Good.Of(track)
	i := slices.IndexFunc(good, named(v))
	return i >= 0 && good[i].Since < s.Target(track).Since
}

// heldAbove returns a release that a hold keeps from the line, and that is newer than its release of v.
func (s *State) heldAbove(line fleet.LineID, v plan.Version) plan.Version {
	if target := s.Target(s.NameOf(v).On(line)); s.outranked(line, v) && s.HeldOn(line, target) {
		return target.Version
	}
	return ""
}

// noteTo records the version that a rollback names, and reports whether it had named that one already.
func (d *draft) noteTo(from, to plan.Version) (repeat bool) {
	if d.Withdrawn[from].To == to {
		return true
	}
	for _, name := range d.fallenWith(from) {
		w := d.Withdrawn[name]
		w.To = to
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{name: w}})
	}
	return false
}

// sayWhatServes names the version of each chosen line, and the reason wherever that is not the one asked for.
func (d *draft) sayWhatServes(chosen func(fleet.LineID) bool, asked plan.Version, whyNot func(fleet.LineID) string) {
	lines, missed := 0, 0
	outcome := func(line fleet.LineID) string {
		if !chosen(line) {
			return ""
		}
		lines++
		track := d.NameOf(asked).On(line)
		standing, target := d.StandingOf(track), d.Target(track)
		v := standing.Serves.Version
		if v == asked && standing.Marked() == fence.Sound {
			if target.AwaitsTake() && !d.SameFiles(target.Version, v) && !d.suspected(line, target) {
				return fmt.Sprintf("will serve %s only until it takes the newer %s: if that must not serve, roll it back too", v, target.Version)
			}
			return fmt.Sprintf("will serve %s", v)
		}
		missed++
		if v == asked {
			return fmt.Sprintf("will mark every verdict of %s: %s", v, whyNot(line))
		}
		if v == "" {
			return fmt.Sprintf("will not serve %s: %s", asked, whyNot(line))
		}
		return fmt.Sprintf("will serve %s, not %s: %s", v, asked, whyNot(line))
	}
	for words, on := range groupLines(d.Fleet, outcome) {
		d.detail("%s %s", prose.List(on, mostNamed), words)
	}
	switch {
	case lines == 0:
		d.entry.Summary += fmt.Sprintf("; no line was on it, so none goes to %s", asked)
	case missed > 0:
		d.entry.Summary += fmt.Sprintf("; %s will NOT serve %s", prose.Count(missed, "line"), asked)
	}
}

// groupLines asks once for each line's kind, and yields each kind but "" with the scopes that cover its lines.
func groupLines(roster *fleet.File, kindOf func(fleet.LineID) string) iter.Seq2[string, []fleet.Scope] {
	return func(yield func(string, []fleet.Scope) bool) {
		var kinds []string
		of := map[fleet.LineID]string{}
		for line := range roster.Lines(fleet.Everything) {
			if kind := kindOf(line.ID); kind != "" {
				if of[line.ID] = kind; !slices.Contains(kinds, kind) {
					kinds = append(kinds, kind)
				}
			}
		}
		for _, kind := range kinds {
			if !yield(kind, roster.Cover(func(line fleet.LineID) bool { return of[line] == kind })) {
				return
			}
		}
	}
}
