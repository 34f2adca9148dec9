package rollout

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A wave's plants may lie in different time zones, and have no window in common. So the wave begins with the first of them
// to open, each of the others follows in its own window, and the wave cannot pass before the last. The promotion counts as
// one more wave for the plants in which it changes a node. Nothing else looks at a window or a freeze.

// WaveIn returns the wave that the rollout has reached in the plant.
func (r *Rollout) WaveIn(plant fleet.PlantID) int {
	switch {
	case slices.Contains(r.Waiting, plant):
		return r.Wave() - 1
	case slices.Contains(r.Finished, plant):
		return r.Wave() + 1
	}
	return r.Wave()
}

// ChangedBy returns the plants in which the wave changes a node. last is the number of the last wave.
func (t *Targets) ChangedBy(f *fleet.Fleet, wave, last int) (plants []fleet.PlantID) {
	changes := func(line fleet.Line) bool { return t.Lines[line.ID].In(wave) || wave > last && t.Lines[line.ID].Split }
	for _, p := range f.Plants {
		if slices.ContainsFunc(p.Lines, changes) {
			plants = append(plants, p.ID)
		}
	}
	return plants
}

// Clocks is what the wall clocks of HQ's leader, and of the site agents that it hears, show at one moment.
type Clocks struct {
	Leader time.Time
	// Agents is nil where nobody has asked them, and empty if none has been heard.
	Agents []time.Time
}

// Open reports whether a window is open by the leader's clock and by some agent's. If no agent agrees, the leader's is likely to be wrong.
func (c Clocks) Open(calendar fleet.Calendar) bool {
	open := func(at time.Time) bool { return calendar.Opens(at).Equal(at) }
	return open(c.Leader) && (c.Agents == nil || slices.ContainsFunc(c.Agents, open))
}

// Opening is the next move of a rollout, as far as windows and freezes decide it.
type Opening struct {
	// Wave is the one to begin. It is the current one if some of its plants still wait, and one past the last for the promotion.
	Wave int
	// Open lists those of its plants that take changes now, and Closed the others.
	Open, Closed []fleet.PlantID
	// Next is the first of the closed plants to open, and At when, on its clocks. They are unset in a freeze.
	Next fleet.PlantID
	At   time.Time

	freeze  *api.Freeze
	promote bool
	// disputed says that the window of Next is open by the leader's clock alone.
	disputed bool
}

// Opening returns the rollout's next move by those clocks. admitted has the plants that the gate would put into the next wave.
func (s *State) Opening(r *Rollout, admitted []fleet.PlantID, clocks Clocks) Opening {
	o := Opening{Wave: r.Wave(), freeze: s.Frozen()}
	if r.Spec.Emergency {
		o.freeze = nil
	}
	t, last := s.Targets[r.Version], len(r.Spec.Waves)
	// A plant's lines may have been skipped or retired since it began to wait, or since the gate looked.
	hasNo := func(wanted func(Place) bool) func(fleet.PlantID) bool {
		return func(id fleet.PlantID) bool {
			p := s.Fleet.Plant(id)
			return p == nil || !slices.ContainsFunc(p.Lines, func(line fleet.Line) bool { return wanted(t.Lines[line.ID]) })
		}
	}
	plants := without(r.Waiting, hasNo(func(p Place) bool { return p.In(r.Wave()) }))
	if len(plants) == 0 {
		o.Wave++
		o.promote = o.Wave > last
		switch {
		case o.freeze == nil && !s.Fleet.HasWindows():
		case len(admitted) > 0 && o.Wave < last:
			plants = without(admitted, hasNo(r.queued))
		default:
			plants = without(t.ChangedBy(&s.Fleet.Fleet, o.Wave, last), among(r.Finished))
		}
	}
	for _, id := range plants {
		calendar := s.Fleet.Plant(id).Calendar
		at := calendar.Opens(clocks.Leader)
		if o.freeze == nil && clocks.Open(calendar) || r.Spec.Emergency {
			o.Open = append(o.Open, id)
			continue
		}
		o.Closed = append(o.Closed, id)
		if o.freeze == nil && (o.Next == "" || at.Before(o.At)) {
			o.Next, o.At, o.disputed = id, at, at.Equal(clocks.Leader)
		}
	}
	return o
}

// Allowed reports whether the move can be made now, in some plant at least.
func (o Opening) Allowed() bool { return o.freeze == nil && (len(o.Open) > 0 || len(o.Closed) == 0) }

// String says what the move waits for.
func (o Opening) String() string {
	move := fmt.Sprintf("wave %d", o.Wave)
	if o.promote {
		move = "the promotion"
	}
	switch {
	case o.freeze != nil:
		return fmt.Sprintf("%s waits for kestrel fleet unfreeze: %s has frozen the fleet: %s", move, o.freeze.By, o.freeze.Reason)
	case o.Allowed():
		return fmt.Sprintf("%s is about to begin in %s", move, prose.Some(o.Open))
	case o.disputed:
		return fmt.Sprintf("%s waits, since the change window of %s is open by the clock of HQ's leader, but by no site agent's", move, o.Next)
	}
	words := fmt.Sprintf("%s waits for the change window of %s, which opens %s", move, o.Next, o.At.Format(api.WindowTime))
	if later := without(o.Closed, among([]fleet.PlantID{o.Next})); len(later) > 0 {
		words += fmt.Sprintf(" (then %s)", prose.Some(later))
	}
	return words
}

// holdClosedPlants keeps a wave that has just begun from its plants that take no changes now.
func (d *draft) holdClosedPlants(v plan.Version) {
	r := *d.Rollouts[v]
	r.Waiting = without(d.Targets[v].ChangedBy(&d.Fleet.Fleet, r.Wave(), len(r.Spec.Waves)), func(id fleet.PlantID) bool {
		return r.Spec.Emergency || d.clocks.Open(d.Fleet.Plant(id).Calendar)
	})
	if len(r.Waiting) > 0 {
		d.save(&r)
		d.detail("%s", d.Opening(&r, nil, d.clocks))
	}
}

// finishIn gives the version to all nodes of the plants that are open, while the promotion waits for the others.
func (d *draft) finishIn(r Rollout, o Opening) {
	r.Finished = slices.Concat(r.Finished, o.Open)
	d.raise()
	d.save(&r)
	d.say(api.ActionOpen, r.Version, "the last wave of %s has passed, and it goes to the remaining nodes of %s", r.Version, prose.Some(o.Open))
}

// OpenPlants brings the current wave to those of its plants whose window has opened.
type OpenPlants struct{ Rollout plan.Release }

func (c OpenPlants) decide(d *draft) error {
	r, err := d.active(c.Rollout.Version)
	if err != nil {
		return err
	}
	o := d.Opening(r, nil, d.clocks)
	if r.Release != c.Rollout || r.Phase != api.Running || o.Wave != r.Wave() || !o.Allowed() {
		return refused("no plant is due to begin wave %d of %s", r.Wave(), r.Version)
	}
	r.Waiting = o.Closed
	d.raise()
	d.save(r)
	d.say(api.ActionOpen, r.Version, "wave %d of %s began in %s", r.Wave(), r.Version, prose.Some(o.Open))
	return nil
}

func (d *draft) checkEmergency(spec Spec) error {
	switch {
	case !spec.Emergency:
		return nil
	case spec.ByPublisher:
		return refused("--emergency needs the role operator, which could end a freeze too")
	}
	d.detail("it is an emergency: no change window or freeze holds it, and every gate does")
	return d.needReason()
}

// Frozen returns the freeze that is in force, or nil.
func (s *State) Frozen() *api.Freeze {
	if s.Freeze == nil || s.Freeze.By == "" {
		return nil
	}
	return s.Freeze
}

// Freeze keeps every wave from beginning. It needs a reason.
type Freeze struct{}

func (Freeze) decide(d *draft) error {
	if err := d.needReason(); err != nil {
		return err
	}
	d.say(api.ActionFreeze, "", "the fleet is frozen: no wave begins, and rollbacks and downloads go on")
	if f := d.Frozen(); f == nil || f.Reason != d.entry.Reason {
		d.put(Patch{Freeze: &api.Freeze{By: d.entry.By, Reason: d.entry.Reason, Since: d.entry.Time}})
	}
	for _, r := range d.Active() {
		if r.Spec.Emergency {
			d.detail("the rollout of %s is an emergency, and goes on: pause it if it must not", r.Version)
		} else if r.Wave() > 0 {
			d.detail("the lines that have %s keep it: cancel its rollout to take it off them", r.Version)
		}
	}
	return nil
}

// Unfreeze ends a freeze.
type Unfreeze struct{}

func (Unfreeze) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionUnfreeze, "", "the fleet is not frozen")
	if d.Frozen() != nil {
		d.put(Patch{Freeze: &api.Freeze{}})
	}
	return nil
}
