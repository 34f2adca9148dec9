package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
	"kestrel/internal/platform/prose"
)

func (c Rollback) decide(d *draft) error {
	if c.IsSet() {
		return c.decideSet(d)
	}
	if err := checkKnown(d, c.Version); err != nil {
		return err
	}
	if c.To != "" && c.To == c.Version {
		return BadInput("--to names the version that is being rolled back")
	}
	if c.To != "" {
		if err := d.available(c.To); err != nil {
			return BadInput("nothing was rolled back, because of --to: %w", err)
		}
		if _, known := d.Models[c.Version]; known && d.NameOf(c.To) != d.NameOf(c.Version) {
			return BadInput("nothing was rolled back, because --to names a version of the model %s, and %s is one of %s", d.NameOf(c.To), c.Version, d.NameOf(c.Version))
		}
		if d.SameFiles(c.To, c.Version) && !d.IsWithdrawn(c.Version) {
			return BadInput("nothing was rolled back, because --to names %s, which has the same files as %s", c.To, c.Version)
		}
	}
	before, leaving, model := d.State, d.running(c.Version), d.NameOf(c.Version)
	d.say(api.ActionRollback, c.Version, "%s is already rolled back", c.Version)
	if !d.IsWithdrawn(c.Version) {
		if r := d.Rollouts[c.Version]; c.Evidence != nil && r != nil && r.Phase.Active() {
			d.keepEvidence(*c.Evidence)
		}
		d.withdraw(c.Version, d.why("rolled back by %s", d.entry.By))
		d.say(api.ActionRollback, c.Version, "rolled back %s", c.Version)
		if err := c.checkFallback(&before, d, leaving); err != nil {
			return err
		}
	} else {
		d.nameSameWeights(c.Version)
	}
	if c.To != "" {
		c.redirect(d, &before, leaving)
	}
	warnOfFallbacks(&before, d, model)
	if len(d.patches) == 0 && d.isNewReason(c.Version, api.ActionRollback) {
		d.say(api.ActionNote, c.Version, "%s is already rolled back; this reason is added to its history", c.Version)
	}
	return nil
}

// checkKnown refuses the rollback of a version that neither HQ nor a diverged plant has had.
func checkKnown(d *draft, v plan.Version) error {
	if _, err := plan.ParseVersion(string(v)); err != nil {
		return BadInput("%w", err)
	}
	if _, known := d.Models[v]; !known && !d.IsWithdrawn(v) && !d.keepNotedVersion(v) {
		return unpublished(v)
	}
	return nil
}

// warnOfFallbacks names the lines that a rollback leaves without a sound version of the model name, or with only one.
func warnOfFallbacks(before *State, d *draft, model fleet.ModelName) {
	if bare := d.Fleet.Cover(func(line fleet.LineID) bool {
		return preview.LosesLastFallback(d.undeleted(before.Fallbacks(model.On(line))), d.undeleted(d.Fallbacks(model.On(line))))
	}); len(bare) > 0 {
		d.detail("no version to fall back to is left on %s, should the one in service there be rolled back too", prose.Some(bare))
	}
	for v, lines := range groupLines(d.Fleet, func(line fleet.LineID) string { return string(d.deletedHead(model.On(line))) }) {
		d.detail("%s would fall back to %s, whose files are deleted: publish them again, or name another version with --to", prose.Some(lines), v)
	}
	for remedy, held := range groupLines(d.Fleet, d.remedyIf(model, d.NoGoodVersion)) {
		d.detail("no good version is left on %s: %s", prose.Some(held), remedy)
	}
	marks := func(track fleet.TrackID) bool {
		return len(d.Good.Of(track)) > 0 && d.StandingOf(track).Marked() != fence.Sound
	}
	for remedy, on := range groupLines(d.Fleet, d.remedyIf(model, marks)) {
		d.detail("%s has only versions left that it has not taken, that are held, or that are for its former product, so its verdicts are marked: %s",
			prose.Some(on), remedy)
	}
}

// isNewReason reports whether the request gives a reason for the action that the version's history lacks.
func (d *draft) isNewReason(v plan.Version, action api.Action) bool {
	return d.entry.Reason != "" && !slices.ContainsFunc(d.History, func(e *api.Entry) bool {
		return e.IsAbout(v) && e.By == d.entry.By && e.Reason == d.entry.Reason && (e.Action == action || e.Action == api.ActionNote)
	})
}

// checkFallback refuses a rollback that leaves none of its lines a good version, unless the operator has said so.
// It is most likely typed for "back to this version".
func (c Rollback) checkFallback(before *State, after *draft, leaving map[fleet.LineID]bool) error {
	model := after.NameOf(c.Version)
	lines, stranded := leavers{model: leaving}.strands(before, after)
	if !stranded || c.To != "" || c.WithoutFallback {
		return nil
	}
	names := string(c.Version)
	if twins := without(before.twins(c.Version), before.IsWithdrawn); len(twins) > 0 {
		names += fmt.Sprintf(" and %s, with the same files,", prose.Some(twins))
	}
	return refused("nothing was rolled back: this would withdraw %s for ever, and leave no good version on any of its lines (%s). "+
		"To go back to %s, roll back the version after it. To withdraw it, %sname a replacement with --to, or add --without-fallback",
		names, prose.Some(lines), c.Version, publishAgain(after, lines[0], model))
}

// publishAgain returns that way out of a refusal, if one of the lines lacks only the files of its fallback.
func publishAgain(after *draft, lines fleet.Scope, models ...fleet.ModelName) string {
	for line := range after.Fleet.Lines(lines) {
		for _, model := range models {
			if v := after.deletedHead(model.On(line.ID)); v != "" {
				return fmt.Sprintf("publish the deleted %s again, ", v)
			}
		}
	}
	return ""
}

// deletedHead returns the version that a track is to run if its files are deleted, or "".
func (s *State) deletedHead(track fleet.TrackID) plan.Version {
	if v := s.Releases(track).Head().Version; s.Models[v].Deleted {
		return v
	}
	return ""
}

// stays reports whether a version in a diverged plant's plan is rolled back neither by HQ nor by that plant.
func (s *State) stays(plant fleet.PlantID, v plan.Version, ended plan.Withdrawals) bool {
	return !s.IsWithdrawn(v) && !ended.End(s.Unconfirmed[plant].Files[v]) && !s.WithdrawnIn(plant, s.NameIn(plant, v))
}

// divergedHead returns the index of the first good version that stays on a track of a diverged plant, or -1.
func (s *State) divergedHead(track fleet.TrackID) int {
	plant, ended := track.Line.Plant(), s.WithdrawnFiles()
	return slices.IndexFunc(s.Unconfirmed[plant].Good.Of(track), func(v plan.Version) bool { return s.stays(plant, v, ended) })
}

// GoodInOwnPlan reports whether the track's plant has diverged, and keeps a plan that still gives it a good version.
func (s *State) GoodInOwnPlan(track fleet.TrackID) bool {
	return s.HasDiverged(track.Line.Plant()) && s.divergedHead(track) >= 0
}

// divergedLosses looks at the lines of diverged plants whose version has been withdrawn since before. It returns those that
// have no other, and whether any has.
func (s *State) divergedLosses(before *State, model fleet.ModelName) (bare []fleet.Scope, fallsBack bool) {
	for _, u := range s.Unconfirmed {
		for line := range u.Good[model] {
			switch now := s.divergedHead(model.On(line)); {
			case now == before.divergedHead(model.On(line)):
			case now < 0:
				bare = append(bare, fleet.Scope(line))
			default:
				fallsBack = true
			}
		}
	}
	slices.Sort(bare)
	return bare, fallsBack
}

func (c Confirmed) decide(d *draft) error {
	w, withdrawn := d.Withdrawn[c.Version]
	if !withdrawn {
		return refused("%s has not been rolled back", c.Version)
	}
	if c.Epoch != d.Epoch {
		return refused("the fleet may have gained nodes since the confirmations of %s were counted", c.Version)
	}
	d.say(api.ActionConfirm, c.Version, "%d of %s confirmed that %s is out of service", c.Count, prose.Count(c.Nodes, "node"), c.Version)
	finished := w.Finished
	if finished == 0 && c.Count == c.Nodes {
		finished = d.Epoch
	}
	if finished != w.Finished || !slices.Equal(w.Confirmed, c.On) {
		w.Confirmed, w.Finished = c.On, finished
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{c.Version: w}})
	}
	return nil
}

// unconfirmNewcomers forgets that a plant or line has confirmed a rollback if it gains a node, which may be one that left the
// fleet unheard. The leader then records again who it has heard.
func (d *draft) unconfirmNewcomers(next *fleet.File) {
	known, grown := map[fleet.NodeID]bool{}, fleet.Scopes{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		for _, n := range line.Nodes {
			known[n.ID] = true
		}
	}
	for line := range next.Lines(fleet.Everything) {
		if slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !known[n.ID] }) {
			grown[fleet.Scope(line.ID)], grown[fleet.Scope(line.ID.Plant())] = true, true
		}
	}
	doubted := map[plan.Version]Withdrawal{}
	for v, w := range d.Withdrawn {
		if kept := slices.DeleteFunc(slices.Clone(w.Confirmed), func(s fleet.Scope) bool { return grown[s] }); len(kept) < len(w.Confirmed) {
			w.Confirmed = kept
			doubted[v] = w
		}
	}
	if len(doubted) > 0 {
		d.put(Patch{Withdrawn: doubted})
	}
}

// canJudge reports whether the track has a release left that is not deleted, that no alarm holds, and that it has taken or is for its product.
func (s *State) canJudge(track fleet.TrackID) bool {
	return slices.ContainsFunc(s.undeleted(s.Releases(track)), func(r plan.Release) bool {
		return (r.Taken() || s.fits(r.Version, track.Line)) && !s.suspected(track.Line, r)
	})
}

// NoGoodVersion reports whether a track has had good versions, and all of them are withdrawn.
func (s *State) NoGoodVersion(track fleet.TrackID) bool {
	return len(s.Good.Of(track)) > 0 && len(s.Releases(track)) == 0
}

// remedyIf gives the chosen lines their Remedy, and the others "".
func (s *State) remedyIf(model fleet.ModelName, chosen func(fleet.TrackID) bool) func(fleet.LineID) string {
	return func(line fleet.LineID) string {
		if !chosen(model.On(line)) {
			return ""
		}
		return s.Remedy(model.On(line))
	}
}

// Remedy says how to give a version to a line that is held, or left with one whose verdicts are marked. Its command names the last
// of the line's versions that HQ withdrew, and one that only the plant has withdrawn if there is no other.
func (s *State) Remedy(track fleet.TrackID) string {
	v := slices.MaxFunc(s.Good.Of(track), func(a, b plan.Release) int {
		return cmp.Compare(s.Withdrawn[a.Version].Epoch, s.Withdrawn[b.Version].Epoch)
	}).Version
	remedy := fmt.Sprintf("name one with kestrel rollback %s --to VERSION", v)
	if !s.IsWithdrawn(v) {
		remedy += fmt.Sprintf(", which withdraws %s in the other plants too", v)
	}
	if target := s.Target(track); s.HeldOn(track.Line, target) && !s.alarmOn(track.Line, target.Version) {
		remedy += fmt.Sprintf(" (to name %s, first end its wait for labels: kestrel rollout lift %[1]s %s)", target.Version, track.Line)
	}
	return remedy
}

// withdrawOnly rolls back one name, and ends the rollouts that bring it or would fall back to it.
func (d *draft) withdrawOnly(v plan.Version, why string) {
	d.noteFirst(v)
	w := Withdrawal{Epoch: d.raise(), Time: d.entry.Time, By: d.entry.By, Reason: d.entry.Reason, Exposed: d.exposed(v)}
	if len(w.Exposed) == 0 {
		w.Finished = w.Epoch
	}
	for _, r := range d.Active() {
		if r.Version != v && d.NameOf(r.Version) == d.NameOf(v) && d.fallsBackTo(r, v) {
			d.end(*r, api.Cancelled, fmt.Sprintf("cancelled because its fallback %s was rolled back", v))
			d.detail("cancelled the rollout of %s, which would have fallen back to %s", r.Version, v)
		}
	}
	if r := d.Rollouts[v]; r != nil {
		d.end(*r, api.RolledBack, why)
	}
	d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
	tidyFallbacks(d, d.NameOf(v))
}

// isHead reports whether v is the line's head or serves in the place of a held one, or did until it was withdrawn.
func (s *State) isHead(line fleet.LineID, v plan.Version) bool {
	passedOver := func(r plan.Release) bool { return !r.Taken() || r.Version != v && s.HeldOn(line, r) }
	return s.isTarget(line.Plant(), without(s.Good[s.NameOf(v)][line], passedOver), v)
}

// isTarget reports whether v is the newest of the releases, or was until it was withdrawn.
func (s *State) isTarget(plant fleet.PlantID, releases []plan.Release, v plan.Version) bool {
	i := slices.IndexFunc(releases, named(v))
	return i >= 0 && len(s.usable(plant, releases[:i])) == 0
}

func (s *State) fallsBackTo(r *Rollout, v plan.Version) bool {
	for line := range s.Targets[r.Version].Lines {
		if s.isHead(line, v) {
			return true
		}
	}
	return false
}

// exposed covers the lines on which the version may be running. Only for a candidate that has had one rollout is that known.
func (s *State) exposed(v plan.Version) []fleet.Scope {
	switch r := s.Rollouts[v]; {
	case s.Models[v].Proven || r != nil && r.Again:
		return []fleet.Scope{fleet.Everything}
	case r != nil:
		return r.reached()
	}
	return nil
}
