package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// sameHold reports whether two holds are rounds of one release, scope and class.
func sameHold(a, b plan.Hold) bool {
	a.Round = b.Round
	return a == b
}

// withHolds returns the records with newer ones in the place of their like, and without those that are dropped.
func withHolds(all, news []plan.HoldRecord, dropped []plan.Hold) []plan.HoldRecord {
	all = without(all, func(old plan.HoldRecord) bool {
		// A lift outlasts the next hold, so that a plant knows the round of the one after.
		replaces := func(h plan.HoldRecord) bool { return sameHold(old.Hold, h.Hold) && (old.Ended == 0 || h.Ended != 0) }
		return slices.ContainsFunc(news, replaces) || slices.Contains(dropped, old.Hold)
	})
	return slices.Concat(all, news)
}

// holdRecord returns a hold as HQ would record it, but for its epochs.
func (s *State) holdRecord(h plan.Hold, ground plan.Ground) plan.HoldRecord {
	record := plan.HoldRecord{Hold: h, Ground: ground}
	if !record.Alarm() {
		return record
	}
	record.Files = s.heldFilesOf(h)
	model, reached := s.NameOf(h.Version), s.reached(h.Version)
	for line := range s.Fleet.Lines(h.Scope) {
		record = record.ReachingLine(s.Releases(model.On(line.ID)), reached.CoversLine(line.ID), s)
	}
	for line, releases := range s.RetiredGood[model] {
		if h.Scope.Covers(string(line)) && len(s.Good[model][line]) == 0 {
			record = record.ReachingLine(releases, false, s)
		}
	}
	return record
}

// ShortHolds returns the alarms that spare a line on their files, as those of release 4 do, with the From that covers it.
// A line of the alarm's own rollout may still fall back to those.
func (s *State) ShortHolds() (extended []plan.HoldRecord) {
	for _, h := range s.Holds {
		if !h.Unanswered() || s.IsWithdrawn(h.Version) {
			continue
		}
		record, reached := h, s.reached(h.Version)
		for line := range s.Fleet.Lines(h.Scope) {
			track := s.NameOf(h.Version).On(line.ID)
			standing := s.StandingOf(track)
			for _, due := range [...]plan.Release{standing.Intended, standing.Fallback} {
				if due.Version != "" && (!reached.CoversLine(line.ID) || due.Same(plan.Releases(s.Good.Of(track)).Target())) {
					record = record.Reaching(due, s)
				}
			}
		}
		if record != h {
			extended = append(extended, record)
		}
	}
	return extended
}

// ExtendHolds records ShortHolds.
type ExtendHolds struct{}

func (ExtendHolds) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionNote, "", "holds now also cover the lines that have the same files from earlier")
	for _, h := range d.ShortHolds() {
		d.raise()
		d.put(Patch{Holds: []plan.HoldRecord{h}})
		d.detail("%s", DescribeHold(h.Hold, h.Ground))
	}
	return nil
}

// heldFilesOf returns the files that an alarm sets aside. Publishing them again undoes a rollback, and so ends no hold of
// a plant that has rolled nothing back.
func (s *State) heldFilesOf(h plan.Hold) plan.Files {
	files := s.Files(h.Version)
	if s.IsWithdrawn(h.Version) || s.WithdrawnIn(fleet.LineID(h.Scope).Plant(), h.Version) {
		return files
	}
	for _, twin := range s.twins(h.Version) {
		files.Generation = max(files.Generation, s.Files(twin).Generation)
	}
	return files
}

// carryHolds extends the alarms on a version's files to its generation.
func (d *draft) carryHolds(v plan.Version) {
	for _, h := range d.unlifted(v) {
		if files := d.heldFilesOf(h.Hold); h.Alarm() && files.Generation > h.Files.Generation {
			h.Files = files
			d.raise()
			d.put(Patch{Holds: []plan.HoldRecord{h}})
		}
	}
}

func (s *State) coversAny(h plan.HoldRecord, line fleet.LineID, releases ...plan.Release) bool {
	return slices.ContainsFunc(releases, func(r plan.Release) bool { return h.Covers(line, r, s) })
}

// holdsAny reports whether the hold covers what a rollout has or will have on some track, or what pick leaves of its releases.
func (s *State) holdsAny(h plan.HoldRecord, pick func(fleet.TrackID) plan.Releases) bool {
	model := s.NameOf(h.Version)
	for line := range s.Fleet.Lines(h.Scope) {
		if s.coversAny(h, line.ID, pick(model.On(line.ID))...) {
			return true
		}
		if r, _ := s.Occupant(model.On(line.ID)); r != nil && s.coversAny(h, line.ID, r.Release) {
			return true
		}
	}
	return false
}

// lasts reports whether a hold is not lifted, and a line could still come to what it covers: by rollbacks, by being listed
// again or, for an alarm, by another rollout.
func (s *State) lasts(h plan.HoldRecord) bool {
	if h.Alarm() || h.Ended != 0 {
		return h.Unanswered() && !s.IsWithdrawn(h.Version)
	}
	model, line := s.NameOf(h.Version), fleet.LineID(h.Scope)
	retired := len(s.Good[model][line]) == 0 && s.coversAny(h, line, s.usable(line.Plant(), s.RetiredGood[model][line])...)
	return retired || s.holdsAny(h, s.Releases)
}

// watched reports whether the hold would bear on some plan, now or after another start. Its lift must be kept for so long,
// since a plant repeats its latest decisions. A version that was never used here is from another history, and may return.
func (s *State) watched(h plan.HoldRecord) bool {
	m, published := s.Models[h.Version]
	return published && !s.IsWithdrawn(h.Version) &&
		(h.Alarm() && (!m.Deleted || m.Used == 0) || s.holdsAny(h, func(t fleet.TrackID) plan.Releases { return s.stocked(s.Good.Of(t)) }))
}

// wanted returns the releases that a track would serve if their holds were lifted, and no rollout ran there.
func (s *State) wanted(track fleet.TrackID) plan.Releases {
	t := trackView{s, track}
	return fence.StandingOf(t.releases(), t).BarredReleases()
}

// HoldsOn returns the holds that stand on a release, and the last that was lifted of each scope and class.
func (s *State) HoldsOn(r plan.Release) (standing, lifted []plan.HoldRecord) {
	for _, h := range s.Holds {
		switch {
		case !h.StoodOn(r, s):
		case h.Ended == 0:
			standing = append(standing, h)
		default:
			lifted = append(lifted, h)
		}
	}
	return standing, lifted
}

// Standing returns the holds that keep a version from serving somewhere. The others that nobody has lifted stand again
// if a rollback or another rollout brings their files back.
func (s *State) Standing() []plan.HoldRecord {
	return without(s.Holds, func(h plan.HoldRecord) bool { return !s.Stands(h) })
}

// Stands reports whether one of the state's holds is among Standing.
func (s *State) Stands(h plan.HoldRecord) bool {
	if h.Alarm() {
		return h.Ended == 0 && s.holdsAny(h, s.wanted)
	}
	// A line gathers labels only for what it is offered, so a rollout's candidate takes the place of an earlier wait.
	return h.Ended == 0 && s.holdsAny(h, func(t fleet.TrackID) plan.Releases { return s.StandingOf(t).BarredReleases() })
}

// unlifted returns the holds of a version's files that a lift would end.
func (s *State) unlifted(v plan.Version) []plan.HoldRecord {
	return without(s.Holds, func(h plan.HoldRecord) bool { return !s.SameFiles(h.Version, v) || !s.lasts(h) })
}

// HeldOn reports whether a hold sets the release aside on the line.
func (s *State) HeldOn(line fleet.LineID, r plan.Release) bool {
	for _, scope := range [...]fleet.Scope{fleet.Everything, fleet.Scope(line.Plant()), fleet.Scope(line)} {
		if slices.ContainsFunc(s.index.unlifted[scope], func(h plan.HoldRecord) bool { return h.Covers(line, r, s) }) {
			return true
		}
	}
	return false
}

// alarmOn reports whether an alarm would hold a new release of the version on the line.
func (s *State) alarmOn(line fleet.LineID, v plan.Version) bool {
	return s.HeldOn(line, plan.Release{Version: v, Since: s.Epoch + 1})
}

// suspected reports whether the release is held on the line, and evidence speaks against it there.
func (s *State) suspected(line fleet.LineID, r plan.Release) bool {
	return s.HeldOn(line, r) && s.alarmOn(line, r.Version)
}

// heldFiles reports whether a hold keeps the version's files from the line: an alarm on them, or the line's wait for its
// own labels on a release that has them, unless it has taken another that does.
func (s *State) heldFiles(line fleet.LineID, v plan.Version) bool {
	listed := without(s.Releases(s.NameOf(v).On(line)), func(r plan.Release) bool { return !s.SameFiles(r.Version, v) })
	free := s.unheld(line, listed)
	return s.alarmOn(line, v) || len(free) < len(listed) && free.Head().Version == ""
}

// unheld leaves out the releases that a hold sets aside on the line.
func (s *State) unheld(line fleet.LineID, releases []plan.Release) plan.Releases {
	return without(releases, func(r plan.Release) bool { return s.HeldOn(line, r) })
}

// HeldBy reports whether the hold was recorded by that epoch, and a lift would end it.
func (s *State) HeldBy(h plan.Hold, epoch plan.Epoch) bool {
	return slices.ContainsFunc(s.Holds, func(old plan.HoldRecord) bool { return old.Hold == h && old.Began <= epoch && s.lasts(old) })
}

// knowsHold reports whether recording the hold would change nothing. A wait for a line's labels does not stand for an
// alarm that its plant raised before it knew of that.
func (s *State) knowsHold(h plan.HoldRecord) bool {
	return slices.ContainsFunc(s.Holds, func(old plan.HoldRecord) bool { return old.Lifts(h.Hold) && (old.Alarm() || !h.Alarm()) }) || !s.watched(h)
}

// HeldRelease returns the newest release that a standing hold keeps from serving. It may have the files under another name.
func (s *State) HeldRelease(h plan.HoldRecord) plan.Release {
	newest := plan.Release{Version: h.Version, Since: h.Since}
	for line := range s.Fleet.Lines(h.Scope) {
		track := s.NameOf(h.Version).On(line.ID)
		releases := s.wanted(track)
		if r, _ := s.Occupant(track); r != nil {
			releases = append(slices.Clip(releases), r.Release)
		}
		for _, r := range releases {
			if r.Since > newest.Since && h.Covers(line.ID, r, s) {
				newest = r
			}
		}
	}
	return newest
}

// HeldSince returns when a hold was recorded, and since when labels could decide it. That is later if the held version's
// running rollout started after the hold.
func (s *State) HeldSince(h plan.HoldRecord, v plan.Version) (began, counted time.Time) {
	if r := s.Rollouts[v]; r != nil && r.Phase.Active() {
		return s.timeOf(h.Began), s.timeOf(max(h.Began, r.Since))
	}
	return s.timeOf(h.Began), s.timeOf(h.Began)
}

// addHolds gives a plan the holds that bear on its plant. An alarm's stays however old its release, since a plant's own
// rollbacks can lead back to that. It needs the plan's Generations.
func (s *State) addHolds(p *plan.Plan) {
	for _, h := range s.Holds {
		switch {
		case h.Scope != fleet.Everything && !fleet.Scope(p.Plant).Covers(string(h.Scope)):
		case h.Unanswered() && !p.Lists(h), !h.Unanswered() && !p.Watches(h):
		case h.Ended == 0:
			p.Holds = append(p.Holds, h)
		default:
			p.Lifted = append(p.Lifted, h)
		}
	}
}

// nextHold returns the next round of a hold that HQ itself issues.
func (s *State) nextHold(h plan.Hold) plan.Hold {
	for _, old := range s.Holds {
		if sameHold(old.Hold, h) && old.Ended != 0 {
			h.Round = old.Round + 1
		}
	}
	return h
}

// hold records holds. Their sums begin with the parts of the epoch that this raises.
func (d *draft) hold(ground plan.Ground, holds ...plan.Hold) {
	var p Patch
	for _, h := range holds {
		if record := d.holdRecord(h, ground); !d.knowsHold(record) {
			record.Began = d.raise()
			p.Holds = append(p.Holds, record)
			d.entry.Held = append(d.entry.Held, h)
		}
	}
	if len(p.Holds) == 0 {
		return
	}
	for _, old := range d.Holds {
		if !d.lasts(old) && !d.watched(old) {
			p.Unheld = append(p.Unheld, old.Hold)
		}
	}
	d.put(p)
}

// sayStillHeld tells of the earlier alarms that hold a rollout which has just started.
func (d *draft) sayStillHeld(r plan.Release) {
	held := func(line fleet.LineID) bool {
		_, taken := d.Targets[r.Version].Lines[line]
		return taken && d.HeldOn(line, r)
	}
	if scopes := d.Fleet.Cover(held); len(scopes) > 0 {
		d.entry.StaysHeld = scopes
		d.detail("%s stays held on %s, as in an earlier rollout of its files: 'kestrel status' says why", r.Version, prose.Some(scopes))
	}
}

// BeyondLabels reports whether a standing hold covers only later releases, whose labels may not lift it. See plan.Plan.MayClear.
func (s *State) BeyondLabels(h plan.HoldRecord) bool {
	own := plan.HoldRecord{Hold: h.Hold, Ground: plan.GroundUntried} // which covers one release
	return h.Scope.Kind() != "line" && !s.holdsAny(own, s.wanted) && (h.Scope == fleet.Everything || s.watched(own))
}

// DescribeHold words a hold, as in "on p01/l02, v7 seems to have a lower recall than the version before it".
func DescribeHold(h plan.Hold, ground plan.Ground) string {
	where := map[string]string{"line": "on ", "plant": "in "}[h.Scope.Kind()] + string(h.Scope)
	if h.Scope == fleet.Everything {
		where = "on all lines together"
	}
	return fmt.Sprintf("%s, %s %s", where, h.Version, cmp.Or(ground.Words(h.Class), "is in doubt"))
}

// HoldFleet sets a promoted release aside everywhere, on the fleet's alarm.
type HoldFleet struct {
	Release plan.Release
	Class   string
	Ground  plan.Ground
	// Seq is that of the state on which the alarm rang. A lift since then has answered it.
	Seq uint64
}

func (c HoldFleet) decide(d *draft) error {
	if c.Seq != d.Seq {
		return refused("the fleet has changed since the alarm rang")
	}
	d.sayHeld(d.nextHold(plan.Hold{Version: c.Release.Version, Since: c.Release.Since, Scope: fleet.Everything, Class: c.Class}), c.Ground)
	return nil
}

func (d *draft) sayHeld(h plan.Hold, ground plan.Ground) {
	until := "labels clear or withdraw it"
	if ground.NeedsPerson() {
		until = "a person decides"
	}
	d.say(api.ActionHold, h.Version, "%s, so it is held: the version before it serves until %s", DescribeHold(h, ground), until)
	d.hold(ground, h)
}

// LiftHolds lets a release serve again where labels have cleared it, or a person has waived the wave that waits for that.
type LiftHolds struct {
	Version plan.Version
	Holds   []plan.Hold
}

func (c LiftHolds) decide(d *draft) error { //nolint:unparam // Command needs the result
	lifted := d.lift(c.Version, func(h plan.Hold) bool { return slices.Contains(c.Holds, h) })
	// A line whose wave has begun may have stood still while the others' labels came.
	for _, r := range d.Active() {
		var unseen []fleet.LineID
		for wave := range r.Wave() {
			unseen = append(unseen, freedUnseen(&d.State, r, wave+1, lifted)...)
		}
		if len(unseen) > 0 && r.Waived != r.Wave() {
			d.bases.takeAway(r, unseen)
		}
	}
	return nil
}

// Lift is a person's end of a scope's hold of a version or, if it has never had one, of those within it. It needs a reason.
type Lift struct {
	Version plan.Version
	Scope   fleet.Scope
	// Seen, unless zero, is the last change that the person knew of. A later hold is not theirs to lift.
	Seen uint64 `json:",omitempty"`
}

func (c Lift) decide(d *draft) error {
	if err := d.needReason(); err != nil {
		return err
	}
	if _, known := d.Models[c.Version]; !known {
		return BadInput("no version %.80q has been published", c.Version)
	}
	if c.Scope != fleet.Everything {
		if err := d.CheckScope(c.Scope); err != nil {
			return err
		}
	}
	// A false alarm of the fleet's says nothing of a line's. A lifted hold counts too, so that a repeated command frees no more.
	own := slices.ContainsFunc(d.Holds, func(h plan.HoldRecord) bool { return d.SameFiles(h.Version, c.Version) && h.Scope == c.Scope })
	within := func(h plan.Hold) bool {
		return h.Scope == c.Scope || !own && h.Scope != fleet.Everything && c.Scope.Covers(string(h.Scope))
	}
	var left []fleet.Scope
	for _, h := range d.unlifted(c.Version) {
		switch {
		case within(h.Hold):
		case h.Scope.Covers(string(c.Scope)):
			return refused("%s is held in all of %s: lift that", c.Version, h.Scope)
		case c.Scope.Covers(string(h.Scope)):
			left = append(left, h.Scope)
		}
	}
	if d.heldAfter(c.Seen, func(h plan.Hold) bool { return d.SameFiles(h.Version, c.Version) && within(h) }) {
		return refused("%s has been held there again since you looked; look again before you lift that", c.Version)
	}
	if d.lift(c.Version, within); len(left) > 0 {
		if len(d.entry.Lifted) == 0 {
			d.say(api.ActionLiftHold, c.Version, "the hold of %s on %s has been lifted already", c.Version, c.Scope)
		}
		d.detail("%s stays held on %s: name each to lift its own hold", c.Version, prose.Some(left))
	}
	d.sayWaveStillHeld(c.Version, c.Scope)
	return nil
}

// heldAfter reports whether a change after the one that a person has seen, if any, has recorded one of the chosen holds.
func (s *State) heldAfter(seen uint64, chosen func(plan.Hold) bool) bool {
	return seen != 0 && slices.ContainsFunc(s.History.After(seen), func(e *api.Entry) bool {
		return slices.ContainsFunc(e.Held, chosen)
	})
}

func (d *draft) lift(v plan.Version, chosen func(plan.Hold) bool) (lifted []plan.HoldRecord) {
	var p Patch
	var scopes []fleet.Scope
	for _, h := range d.unlifted(v) {
		if chosen(h.Hold) {
			h.Ended, h.ByGate = d.raise(), d.entry.By == api.ByGate
			p.Holds, scopes = append(p.Holds, h), append(scopes, h.Scope)
			d.entry.Lifted = append(d.entry.Lifted, h.Hold)
		}
	}
	if d.say(api.ActionLiftHold, v, "%s is not held there", v); len(scopes) > 0 {
		d.say(api.ActionLiftHold, v, "the hold of %s on %s is lifted", v, prose.Some(scopes))
		d.put(p)
		d.noteLifted(d.NameOf(v), p.Holds)
	}
	return p.Holds
}
