package rollout

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// reach works out which plants' plans a change alters. A plant that it wrongly leaves out would keep an old plan and still
// get leases, so a field of Patch that it does not know touches every plant.
type reach struct {
	before, after *State
	everywhere    bool
	// plants are touched. Other plants are if their plans differ under one of names.
	plants map[fleet.PlantID]bool
	names  map[fleet.ModelName]bool
	// versions has those whose records or rollouts change, and released the plants whose lists of releases do. The other
	// plants need no comparison, unless the change has more in it, which wide says.
	versions map[plan.Version]bool
	released map[fleet.PlantID]bool
	wide     bool
	// held has the scopes of changed holds, by model name. HQ waits there for reports and counts of the hold's epoch.
	held map[fleet.ModelName][]fleet.Scope
}

func newReach(before, after *State) *reach {
	return &reach{
		before: before, after: after, plants: map[fleet.PlantID]bool{}, names: map[fleet.ModelName]bool{},
		versions: map[plan.Version]bool{}, released: map[fleet.PlantID]bool{}, held: map[fleet.ModelName][]fleet.Scope{},
	}
}

// touchedBy returns the plants whose plans the draft alters, or nil for all.
func touchedBy(d *draft) *Touched {
	// The two states' plans must not differ merely in their place in history.
	after := d.State
	after.Epoch = d.before.Epoch
	r := newReach(d.before, &after)
	r.everywhere = d.Runs.Current != d.Runs.OfEpoch || d.before.Epoch == 0 // each plan names its run
	for _, p := range d.patches {
		r.addPatch(p)
	}
	if r.everywhere {
		return nil
	}
	r.addNames()
	return &Touched{Plants: slices.Sorted(maps.Keys(r.plants))}
}

// take returns a field of a patch, and clears it to show that it has been weighed.
func take[T any](field *T) T {
	value := *field
	*field = *new(T)
	return value
}

// addPatch leaves Withdrawn to touch every plant: a stop order goes to all, and each drops it only on a later plan.
func (r *reach) addPatch(p Patch) {
	// No plan has these.
	p.Heard, p.Recorded, p.Paces, p.Consent, p.Alone, p.Thinned, p.Webhooks = nil, nil, nil, nil, nil, nil, nil
	r.addRoster(&p)
	r.addTrust(&p)
	r.addReleases(&p)
	r.everywhere = r.everywhere || !isEmpty(reflect.ValueOf(p))
}

// isEmpty reports whether a patch, or a field of one, assigns nothing.
func isEmpty(v reflect.Value) bool {
	if v.Kind() != reflect.Struct {
		return v.IsZero() || v.Kind() == reflect.Map && v.Len() == 0
	}
	for i := range v.NumField() {
		if !isEmpty(v.Field(i)) {
			return false
		}
	}
	return true
}

func (r *reach) addRoster(p *Patch) {
	if take(&p.Fleet) != nil {
		r.addFleet()
	}
	for _, nodes := range [...]map[fleet.NodeID]plan.Epoch{take(&p.Left), take(&p.Former)} {
		for id := range nodes {
			r.plants[id.Plant()] = true
		}
	}
	for plant := range take(&p.Closed) {
		r.plants[plant] = true
	}
	for plant := range take(&p.Locals) {
		r.plants[plant] = true
	}
	for _, line := range take(&p.Retired) {
		r.plants[line.Plant()] = true
	}
	for _, track := range take(&p.Dropped) {
		r.plants[track.Line.Plant()] = true
	}
	for _, lines := range take(&p.RetiredGood) {
		for line := range lines {
			r.plants[line.Plant()] = true
		}
	}
}

func (r *reach) addFleet() {
	old, next := r.before.Fleet, r.after.Fleet
	r.everywhere = r.everywhere || old.Settings != next.Settings
	for _, listed := range slices.Concat(old.Plants, next.Plants) {
		id := listed.ID
		if old.LinkRates[id] != next.LinkRates[id] || !reflect.DeepEqual(old.Plant(id), next.Plant(id)) {
			r.plants[id] = true
		}
	}
}

func (r *reach) addTrust(p *Patch) {
	// Every plan lists HQ's own revoked tokens.
	add := func(plant fleet.PlantID) {
		r.plants[plant], r.everywhere = true, r.everywhere || plant == ""
	}
	for name, token := range take(&p.Tokens) {
		add(token.Plant)
		if old, known := r.before.Tokens[name]; known {
			add(old.Plant)
		}
	}
	for _, revocation := range take(&p.Revoked) {
		add(revocation.Plant)
	}
	for name := range take(&p.Machines) {
		add(fleet.NodeID(name).Plant())
	}
}

func (r *reach) addReleases(p *Patch) {
	addVersions(r, take(&p.Models))
	addVersions(r, take(&p.Rollouts))
	addVersions(r, take(&p.Targets))
	addVersions(r, take(&p.First))
	addVersions(r, take(&p.FirstGood))
	for _, group := range take(&p.Good) {
		r.names[group.Model] = true
		for _, line := range group.Lines {
			r.released[line.Plant()] = true
		}
	}
	if moved := take(&p.Past); moved != nil {
		r.wide = true
		for _, v := range moved.Versions {
			r.names[r.before.NameOf(v)] = true
		}
		for _, a := range moved.Recalled.Versions {
			r.names[a.Model.Name] = true
		}
	}
	holds := slices.Clip(take(&p.Unheld))
	for _, h := range take(&p.Holds) {
		holds = append(holds, h.Hold)
		if h.Files != (plan.Files{}) {
			r.names[h.Files.Model] = true
		}
	}
	for _, h := range holds {
		name := r.after.NameOf(h.Version)
		r.names[name], r.held[name], r.wide = true, append(r.held[name], h.Scope), true
	}
}

func addVersions[T any](r *reach, changed map[plan.Version]T) {
	for v := range changed {
		r.names[r.after.NameOf(v)], r.versions[v], r.wide = true, true, r.wide || r.after.IsWithdrawn(v)
		// While HQ has only the name of a withdrawn version, every plan lists it.
		r.everywhere = r.everywhere || r.after.IsWithdrawn(v) && r.before.NameOf(v) != r.after.NameOf(v)
	}
}

// addNames touches the plants whose plans differ under one of the names.
func (r *reach) addNames() {
	for plant := range r.concerned() {
		if !r.plants[plant] && (r.isHeld(plant) || r.differs(plant)) {
			r.plants[plant] = true
		}
	}
}

// concerned returns the plants whose plans may say something of what has changed under the names.
func (r *reach) concerned() map[fleet.PlantID]bool {
	plants, changed := maps.Clone(r.released), maps.Clone(r.versions)
	for v := range r.versions {
		maps.Copy(changed, plan.SetOf(r.after.twins(v)...)) // a plan tells which files were published again
	}
	for _, s := range [...]*State{r.before, r.after} {
		r.addListing(plants, s, func(v plan.Version) bool { return r.wide || changed[v] })
		for plant, locals := range s.Locals {
			if slices.ContainsFunc(locals, func(l plan.Local) bool { return r.names[s.NameOf(l.Version)] }) {
				plants[plant] = true
			}
		}
		for plant := range s.Namesakes {
			plants[plant] = true
		}
	}
	// Every plan has the withdrawals of the default name.
	if r.wide && r.names[""] {
		for _, plant := range r.after.Fleet.Plants {
			plants[plant.ID] = true
		}
		for plant := range r.after.Closed {
			plants[plant] = true
		}
	}
	return plants
}

// addListing adds the plants that have a changed version of one of the names, as a release or in a rollout.
func (r *reach) addListing(plants map[fleet.PlantID]bool, s *State, changed func(plan.Version) bool) {
	for name := range r.names {
		for _, lines := range [...]map[fleet.LineID][]plan.Release{s.Good[name], s.RetiredGood[name]} {
			for line, releases := range lines {
				if r.wide || slices.ContainsFunc(releases, func(release plan.Release) bool { return changed(release.Version) }) {
					plants[line.Plant()] = true
				}
			}
		}
	}
	for v, t := range s.Targets {
		if r.names[t.Model] && changed(v) {
			for line := range t.Lines {
				plants[line.Plant()] = true
			}
		}
	}
}

func (r *reach) isHeld(plant fleet.PlantID) bool {
	for name, scopes := range r.held {
		if slices.ContainsFunc(scopes, func(s fleet.Scope) bool { return s.Touches(string(plant)) }) && r.after.ConcernsPlant(plant, name) {
			return true
		}
	}
	return false
}

// differs compares the plant's plans before and after, as if its lines listed no other names. Its roster has not changed.
func (r *reach) differs(id fleet.PlantID) bool {
	plant := only(cmp.Or(r.after.Planned(id), &fleet.Plant{ID: id}), func(name fleet.ModelName) bool { return r.names[name] })
	return !reflect.DeepEqual(r.before.planWith(plant, nil, nil), r.after.planWith(plant, nil, nil))
}
