package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// A freeze, two_people and a hold can end, so two histories' do not merge by union. Each stands unless this history has ended it.

// buryGuards takes over another history's freeze and two_people. It runs before that history counts as buried.
func (d *draft) buryGuards(dead *State) {
	theirs, ours := without(dead.Beyond(&d.State), func(e *api.Entry) bool { return d.Supersedes(headOf(e)) }), d.Beyond(dead)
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

// keepAlarms takes over the alarms that nobody has lifted in another history, where this one has the same files under that name.
func (d *draft) keepAlarms(holds []plan.HoldRecord) {
	for _, h := range holds {
		if h.Unanswered() && d.Files(h.Version).Same(h.Files) {
			d.hold(h.Ground, h.Hold)
		}
	}
}
