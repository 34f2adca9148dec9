package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Rollout returns the version's latest rollout, or an ErrBadInput.
func (s *State) Rollout(v plan.Version) (*Rollout, error) {
	if r := s.Rollouts[v]; r != nil {
		return r, nil
	}
	return nil, BadInput("there is no rollout of %.80q", v)
}

// active returns a copy of the version's rollout, to change and save, unless it has ended.
func (d *draft) active(v plan.Version) (*Rollout, error) {
	r, err := d.Rollout(v)
	if err != nil {
		return nil, err
	}
	if !r.Phase.Active() {
		return nil, refused("the rollout of %s has ended: it is %s", v, strings.ReplaceAll(string(r.Phase), "_", " "))
	}
	return new(*r), nil
}

func (d *draft) save(r *Rollout) { d.put(Patch{Rollouts: map[plan.Version]*Rollout{r.Version: r}}) }

func (d *draft) saveTargets(v plan.Version, t *Targets) {
	d.put(Patch{Targets: map[plan.Version]*Targets{v: t}})
}

// why words the cause of a pause or an end, with the request's reason.
func (d *draft) why(format string, args ...any) string {
	if d.entry.Reason == "" {
		return fmt.Sprintf(format, args...)
	}
	return fmt.Sprintf(format, args...) + ": " + d.entry.Reason
}

// pause keeps the reasons of the pauses that stand, since one resume ends them all.
func (d *draft) pause(r Rollout, why string) {
	if r.Phase != api.Paused {
		r.Why = why
	} else if !strings.Contains(r.Why, why) {
		r.Why += "; also " + why
	}
	r.Phase, r.OwnPause = api.Paused, false
	d.save(&r)
}

func (d *draft) end(r Rollout, phase api.Phase, why string) {
	d.raise()
	r.Phase, r.Why, r.Ended = phase, why, d.entry.Time
	if phase != api.Done {
		r.Shadowed = d.Fleet.Cover(d.inShadow(r.Version))
	}
	if phase == api.RolledBack {
		r.OnTrial = d.Fleet.Cover(onTrial(&d.State, r.Version))
	}
	d.save(&r)
	d.saveTargets(r.Version, nil)
}

// promote makes the candidate a passed release of all of the rollout's lines, and a taken one of those that serve it.
func (d *draft) promote(r Rollout, why string, taken map[fleet.LineID]plan.Epoch) {
	vouchForWave(d, &r, len(r.Spec.Waves)+1)
	t, criteria := d.Targets[r.Version], r.Spec.Gate
	if slices.Contains(r.Overruled, plan.GroundFalseRejectRise) {
		criteria.MaxFalseRejectRise = new(1.0)
	}
	var releases []plan.Release
	gets := map[fleet.LineID]plan.Release{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		if place, member := t.Lines[line.ID]; member {
			release := r.WithTaken(false)
			release.SentBack, release.ReferenceDoubtCleared = place.Back, slices.Contains(r.Cleared, line.ID)
			release.LossAccepted = slices.Contains(r.LossAccepted, line.ID)
			release.Floor, release.Limits, release.Lag = criteria.SoleFloor(), criteria.Limits(), place.Lag
			if place.Parked() && r.Waived != r.Wave() && d.canShadow(line, release) {
				release = release.At(plan.Parked)
			}
			release.Basis = untested(&d.State, &r, line)
			gets[line.ID] = release
			if !slices.Contains(releases, release) {
				releases = append(releases, release)
			}
		}
	}
	for _, release := range releases {
		d.addRelease(release, func(line fleet.LineID) bool { return gets[line] == release })
	}
	d.take(t.Model, taken)
	if on := d.Fleet.Cover(func(line fleet.LineID) bool { return t.Lines[line] != Place{} && taken[line] == 0 }); len(on) > 0 {
		d.detail("%s is not known to serve %s yet, and gets it as an offer", prose.Some(on), r.Version)
	}
	d.end(r, api.Done, why)
}

func (c Pause) decide(d *draft) error {
	r, err := d.active(c.Version)
	if err != nil {
		return err
	}
	d.say(api.ActionPause, r.Version, "the rollout of %s is paused", r.Version)
	own := d.samePerson(d.author(), d.starter(r.Version))
	switch last := d.pauseAfter(r.Version, 0); {
	case r.Phase != api.Paused || r.OwnPause && !own:
		r.Phase, r.Why, r.OwnPause = api.Paused, d.why("paused by %s", d.entry.By), own
		d.save(r)
	case d.isNewReason(r.Version, api.ActionPause):
		d.say(api.ActionNote, r.Version, "the rollout of %s is already paused; this reason is added to its history", r.Version)
	case last != nil && (last.By != d.entry.By || last.Reason != d.entry.Reason): // or an older Resume page would undo it
		d.say(api.ActionNote, r.Version, "the rollout of %s is already paused; this pause is added to its history", r.Version)
	}
	return nil
}

func (c Resume) decide(d *draft) error {
	r, err := d.active(c.Version)
	if err != nil {
		return err
	}
	if pause := d.pauseAfter(r.Version, c.Seen); pause != nil && c.Seen != 0 && r.Phase == api.Paused {
		return refused("%s has paused the rollout of %s since you looked; look again before you resume it", pause.By, r.Version)
	}
	d.say(api.ActionResume, r.Version, "the rollout of %s is running", r.Version)
	if r.PausedOn != "" {
		d.detail("the gate will not pause it again because %s %s", r.Version, r.PausedOn.Words(""))
		r.Overruled = append(slices.Clip(r.Overruled), r.PausedOn)
	}
	if r.Phase != api.Running {
		r.Phase, r.Why, r.PausedOn, r.OwnPause = api.Running, "", "", false
		d.save(r)
	}
	return nil
}

// pauseAfter returns an entry after seq that paused the version's rollout, or gave another reason to keep it paused.
func (s *State) pauseAfter(v plan.Version, seq uint64) *api.Entry {
	for _, e := range slices.Backward(s.History) {
		if e.Seq <= seq {
			break
		}
		paused := slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == v && m.To == api.Paused })
		if paused || e.Version == v && (e.Action == api.ActionPause || e.Action == api.ActionNote) {
			return e
		}
	}
	return nil
}

func (c Approve) decide(d *draft) error {
	r, err := d.active(c.Version)
	if err != nil {
		return err
	}
	if r.NeedsApproval() {
		r.Approved = r.Wave() + 1
		d.save(r)
	} else if r.Approved == 0 || r.Approved < r.Wave() {
		return refused("the rollout of %s is in wave %d, and the next step needs no approval", r.Version, r.Wave())
	}
	d.say(api.ActionApprove, r.Version, "wave %d of %s is approved", r.Approved, r.Version)
	return nil
}

func (c Cancel) decide(d *draft) error {
	d.say(api.ActionCancel, c.Version, "the rollout of %s is cancelled", c.Version)
	if r := d.Rollouts[c.Version]; r != nil && r.Phase == api.Cancelled {
		return nil
	}
	r, err := d.active(c.Version)
	if err != nil {
		return err
	}
	d.end(*r, api.Cancelled, d.why("cancelled by %s", d.entry.By))
	return nil
}

func (c Excuse) decide(d *draft) error {
	r, err := d.active(c.Version)
	if err != nil {
		return err
	}
	if err := cmp.Or(d.needReason(), d.CheckScope(c.Scope)); err != nil {
		return err
	}
	d.say(api.ActionExcuse, r.Version, "%s is excused from the rollout of %s", c.Scope, r.Version)
	if slices.ContainsFunc(r.Excused, func(s fleet.Scope) bool { return s.Covers(string(c.Scope)) }) {
		return nil
	}
	r.Excused = append(slices.Clip(r.Excused), c.Scope)
	old := d.Targets[r.Version]
	t := d.layout(r).targets(old, noLine)
	if t.Deciding(max(1, r.Wave())) == 0 {
		return refused("excusing %s would leave no required node, and so no evidence: cancel the rollout instead", c.Scope)
	}
	if !maps.EqualFunc(t.Takers, old.Takers, slices.Equal) {
		d.raise()
	}
	d.save(r)
	d.saveTargets(r.Version, t)
	return nil
}

func (c Judgement) decide(d *draft) error {
	r := d.Rollouts[c.Rollout.Version]
	if r == nil || r.Release != c.Rollout || !r.Phase.Active() || r.Wave() != c.Wave {
		return refused("the rollout of %s has moved on since the gate looked at it", c.Rollout.Version)
	}
	d.entry.Reason = c.Decision.Reason
	if c.Wave > 0 {
		d.keepEvidence(c.Decision.Evidence)
	}
	switch outcome := c.Decision.Outcome; {
	case outcome == gate.RollBack && r.SentBack:
		const remedy = "to roll it out all the same, set max_recall_drop to off, and a min_recall that it meets"
		d.end(*r, api.Cancelled, d.why("cancelled by its gate in wave %d", c.Wave)+"; "+remedy)
		d.say(api.ActionCancel, r.Version, "the rollout of %s is cancelled", r.Version)
		d.detail("%s is not withdrawn, since lines rely on it: %s", r.Version, remedy)
		return nil
	case outcome == gate.RollBack:
		d.withdraw(r.Version, d.why("rolled back by its gate in wave %d", c.Wave))
		d.say(api.ActionRollback, r.Version, "rolled back %s in wave %d", r.Version, c.Wave)
		return nil
	case outcome == gate.Cancel:
		d.end(*r, api.Cancelled, d.why("cancelled by its gate in wave %d", c.Wave))
		d.say(api.ActionCancel, r.Version, "the rollout of %s is cancelled", r.Version)
		return nil
	case outcome == gate.Pause && r.Phase == api.Running && c.Seq == d.Seq:
		paused := *r
		paused.PausedOn = c.Decision.Ground
		d.pause(paused, d.why("paused by its gate in wave %d", c.Wave))
		d.say(api.ActionPause, r.Version, "the rollout of %s is paused", r.Version)
		return nil
	}
	if c.Decision.Outcome != gate.Advance || c.Seq != d.Seq || r.Phase != api.Running || r.NeedsApproval() || r.Unplanned {
		return refused("the rollout of %s may not advance on this decision", r.Version)
	}
	opening := d.Opening(r, c.Decision.Evidence.Next, d.clocks)
	if opening.Wave == c.Wave || !opening.Allowed() {
		return refused("the rollout of %s may not advance: %s", r.Version, opening)
	}
	if opening.promote && len(opening.Closed) > 0 {
		d.bases.recordPass(&d.State, r, c.Decision)
		d.finishIn(*r, opening)
		return nil
	}
	d.put(Patch{Paces: ByTrack[Pace]{d.NameOf(r.Version): c.Paces}})
	r = new(*r)
	r.Waiting = nil
	if c.Wave < len(r.Spec.Waves) {
		d.admit(r, c.Decision.Evidence.Next)
	}
	wanting := d.bases.recordPass(&d.State, r, c.Decision)
	if r.Waived == c.Wave && c.Wave > 0 {
		r.WaivedWaves = append(slices.Clip(r.WaivedWaves), c.Wave)
		d.noteHeldLines(c.Decision.Evidence, wanting)
	}
	if c.Wave == len(r.Spec.Waves) {
		d.promote(*r, r.howItPassed(), c.Taken)
		d.say(api.ActionPass, r.Version, "the last wave of %s passed, so it is now good", r.Version)
		return nil
	}
	d.begin(*r, c.Wave+1)
	d.holdClosedPlants(r.Version)
	d.say(api.ActionPass, r.Version, "wave %d of %s began, on %s", c.Wave+1, r.Version, prose.Some(r.Spec.Waves[c.Wave].On))
	return nil
}

// noteHeldLines records which lines go on only because of a waiver. The evidence that is kept must not call them held back.
func (d *draft) noteHeldLines(e gate.Evidence, stillHeld []fleet.LineID) {
	for _, b := range e.Bases {
		if freed := without(b.Lines, among(stillHeld)); b.BlocksWave && len(freed) > 0 {
			d.detail("the waiver also covers %s, which the gate had %s", prose.Some(freed), b.Words)
		}
	}
	kept := d.entry.Evidence
	kept.Bases = slices.Clone(kept.Bases)
	for i, b := range kept.Bases {
		if b.BlocksWave {
			kept.Bases[i] = gate.Basis{Words: "let through by an operator's waiver. What it lacked: " + strings.TrimPrefix(b.Words, gate.HeldBack), Lines: b.Lines}
		}
	}
}

// howItPassed says which waves of a finished rollout a person let through.
func (r *Rollout) howItPassed() string {
	var waves []string
	for _, wave := range r.WaivedWaves {
		waves = append(waves, strconv.Itoa(wave))
	}
	switch len(waves) {
	case 0:
		return "every wave has passed its gate"
	case len(r.Spec.Waves):
		return "an operator waived the gate of every wave"
	case 1:
		return "an operator waived the gate of wave " + waves[0] + ", and every other wave passed"
	}
	return "an operator waived the gates of waves " + strings.Join(waves, ", ") + ", and every other wave passed"
}

// begin moves the rollout on to the given wave.
func (d *draft) begin(r Rollout, wave int) {
	for r.Wave() < wave {
		r.Began = append(slices.Clip(r.Began), d.raise())
	}
	d.save(&r)
	vouchForWave(d, &r, wave)
}

// noteReached adds to each rollout's record the lines that have its version once the change is made, and those that have left.
func (d *draft) noteReached(before *State) {
	for _, r := range d.Active() {
		var reached []fleet.Scope
		if old := before.Rollouts[r.Version]; old != nil && old.Since == r.Since {
			reached = old.reached()
		}
		runsIn := func(plant fleet.PlantID) bool { return d.runsIn(r.Version, plant) }
		reached = joinScopes(reached, d.Fleet.CoverIn(runsIn, func(line fleet.LineID) bool {
			place, included := d.Targets[r.Version].Lines[line]
			return included && place.First <= r.WaveIn(line.Plant())
		}))
		if departed := d.departed(before, r); !slices.Equal(reached, r.Reached) || !maps.Equal(departed, r.Departed) {
			next := *r
			next.Reached, next.Departed = reached, departed
			d.save(&next)
		}
	}
	d.noteRetired(before)
}
