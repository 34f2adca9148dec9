package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Advance waives the current wave's soak and evidence, and what speaks against the version by now. The wave passes as soon
// as its reports are fresh. It needs a reason.
type Advance struct {
	Version plan.Version
	// Seen, unless zero, is the last change that the person knew of. A later hold is not theirs to waive.
	Seen uint64 `json:",omitempty"`
	// Losses lists the lines whose master images have proven the version worse, and ReferenceDoubts those whose references leave it
	// in doubt. They are no part of the request, and may differ on a retry.
	Losses, ReferenceDoubts []fleet.LineID `json:"-"`
}

func (c Advance) decide(d *draft) error {
	r, err := d.active(c.Version)
	if err := cmp.Or(err, d.needReason()); err != nil {
		return err
	}
	holds, _ := d.HoldsOn(r.Release)
	holds = without(holds, func(h plan.HoldRecord) bool { return !d.Stands(h) })
	stands := func(h plan.Hold) bool {
		return slices.ContainsFunc(holds, func(record plan.HoldRecord) bool { return record.Hold == h })
	}
	unanswered := func(h plan.HoldRecord) bool { return !d.Waives(r, h.Hold) }
	switch {
	case r.Phase == api.Paused:
		return refused("the rollout of %s is paused: resume it first", r.Version)
	case r.Wave() == 0 && r.NeedsApproval():
		return refused("the first wave of %s has not begun: approve it first", r.Version)
	case r.Unplanned:
		return refused("the rollout of %s has not begun: %s", r.Version, d.ParkedNote(r, d.Targets[r.Version]))
	case r.Wave() == 0:
		return refused("the first wave of %s has not begun: %s", r.Version, d.Opening(r, nil, d.clocks))
	case d.heldAfter(c.Seen, stands):
		return refused("%s has been held since you looked; look again before you waive its gate", r.Version)
	case r.Waived != r.Wave(), slices.ContainsFunc(holds, unanswered), len(without(c.Losses, among(r.WaivedLosses)))+len(without(c.ReferenceDoubts, r.WaivesReferenceDoubt)) > 0:
		r.Waived, r.WaivedBy, r.WaivedAt, r.WaivedLosses, r.WaivedReferenceDoubts = r.Wave(), d.entry.By, d.Epoch, c.Losses, c.ReferenceDoubts
		d.save(r)
	}
	d.freeUnshadowed(r, holds)
	d.say(api.ActionAdvance, r.Version, "soak and evidence are waived for wave %d of %s: it passes once its required nodes show the candidate at work", r.Wave(), r.Version)
	for _, h := range holds {
		if h.Alarm() {
			d.detail("if the wave waits for this hold, the waiver ends it: %s", DescribeHold(h.Hold, h.Ground))
		}
	}
	if len(c.Losses) > 0 {
		d.detail("the waiver accepts the loss that master images have proven on %s", prose.List(c.Losses, mostNamed))
	}
	if len(c.ReferenceDoubts) > 0 {
		d.detail("the waiver accepts the doubt that reference images leave on %s", prose.List(c.ReferenceDoubts, mostNamed))
	}
	return nil
}

// WaivesReferenceDoubt reports whether the last waiver was given while the line's references spoke against the version.
func (r *Rollout) WaivesReferenceDoubt(line fleet.LineID) bool {
	return slices.Contains(r.WaivedReferenceDoubts, line) || slices.Contains(r.WaivedLosses, line)
}

// freeUnshadowed ends the waits for labels that began with the current wave. Those labels are the evidence that is waived,
// whether or not the wave requires the line.
func (d *draft) freeUnshadowed(r *Rollout, holds []plan.HoldRecord) {
	var waits []plan.Hold
	var lines []fleet.Scope
	begun := func(line fleet.LineID) bool {
		place := d.Targets[r.Version].Lines[line]
		return place.Live == r.Wave() && (place.First == place.Live || slices.Contains(r.WaivedWaves, r.Wave()-1))
	}
	for _, h := range holds {
		if !h.Alarm() && begun(fleet.LineID(h.Scope)) {
			waits, lines = append(waits, h.Hold), append(lines, h.Scope)
		}
	}
	if len(waits) > 0 {
		d.lift(r.Version, among(waits))
		d.detail("%s will serve %s without waiting for labels there", prose.List(lines, mostNamed), r.Version)
	}
}

// Waives reports whether the current wave has a waiver that was given under the hold.
func (s *State) Waives(r *Rollout, h plan.Hold) bool {
	return r.Waived == r.Wave() && s.HeldBy(h, r.WaivedAt)
}
