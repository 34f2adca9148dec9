package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A freeze, two_people and a hold can end, so two histories' do not merge by union. Each stands unless this history has ended it.

// buryGuards takes over another history's freeze and two_people. It runs before that history counts as buried.
func (d *draft) buryGuards(dead *State) {
	theirs, ours := d.unburied(dead), d.Beyond(dead)
	stands := func(sets, ends func(*api.Entry) bool) bool {
		return slices.ContainsFunc(theirs, sets) || !slices.ContainsFunc(ours, ends)
	}
	is := func(action api.Action) func(*api.Entry) bool {
		return func(e *api.Entry) bool { return e.Action == action }
	}
	if freeze := dead.Frozen(); freeze != nil && d.Frozen() == nil && stands(is(api.ActionFreeze), is(api.ActionUnfreeze)) {
		d.put(Patch{Freeze: freeze})
		d.detail("the freeze still holds")
	}
	keepForbidden(d, dead)
	switches := func(e *api.Entry) bool { return e.SwitchesTwoPeople }
	if stands(switches, switches) {
		d.keepTwoPeople(dead)
	}
}

// keepTwoPeople turns the setting on if the other state has it.
func (d *draft) keepTwoPeople(other *State) {
	if other.Fleet.Settings.TwoPeople && !d.Fleet.Settings.TwoPeople {
		next := *d.Fleet
		next.Settings.TwoPeople = true
		d.put(Patch{Fleet: &next})
		d.detail("two_people stays on")
	}
}

// keepAlarms takes over the alarms that nobody has lifted in another history.
func (d *draft) keepAlarms(holds []plan.HoldRecord) {
	for _, h := range holds {
		if !h.Unanswered() {
			continue
		}
		if h.Version = d.nameStopped(h.Version, h.Files); d.Files(h.Version).Same(h.Files) {
			d.hold(h.Ground, h.Hold)
		}
	}
}

// keepStops takes over a plant's own rollbacks and alarms from another history, whose catalogue says which files they mean.
// A plant that has lost its disks has them only from HQ.
func (d *draft) keepStops(plant fleet.PlantID, locals plan.Locals, theirs plan.Catalogue) {
	for _, l := range locals {
		switch files := theirs.Files(l.Version); {
		case describe(plant, l) == "":
		case l.Kind == plan.Held:
			d.keepAlarms([]plan.HoldRecord{{Hold: l.Hold(plant), Ground: l.Ground, Files: files}})
		case l.Withdraws():
			if l.Version = d.nameStopped(l.Version, files); !slices.Contains(d.Locals[plant], l) {
				d.raise()
				d.put(Patch{Locals: map[fleet.PlantID]plan.Locals{plant: append(slices.Clip(d.Locals[plant]), l)}})
			}
		}
	}
}

// nameStopped returns the name under which HQ knows files that another history has stopped as v. If need be it records them
// without their bytes, or they would be free once they are published again.
func (d *draft) nameStopped(v plan.Version, files plan.Files) plan.Version {
	if files.Digest == (plan.Digest{}) || d.WithdrawnFiles().End(files) {
		return v
	}
	v = d.nameFor(v, files)
	if _, known := d.Models[v]; !known {
		d.recordLost(api.ModelRecord{Version: v, Published: d.entry.Time}, files)
	}
	return v
}
