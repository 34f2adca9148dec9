package tracker

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// InUse returns the model names in use on each line of which that is known. A line with one name is taken to use it
// as soon as any node serves.
func (t *Tracker) InUse(s *rollout.State, now time.Duration) map[fleet.LineID][]fleet.ModelName {
	t.follow(s)
	inUse := map[fleet.LineID][]fleet.ModelName{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		row := t.Line(s, line, now)
		if len(row.Unheard()) > 0 {
			continue
		}
		inUse[line.ID] = nil
		for _, track := range row.Loaded() {
			if track.InUse() {
				inUse[line.ID] = append(inUse[line.ID], track.Model)
			}
		}
	}
	return inUse
}

// Running returns a rollout.Spec's Running. It is nil while a new leader has yet to hear one of the name's lines, or the
// first plant to report would get all the waves.
func (t *Tracker) Running(s *rollout.State, v plan.Version, now time.Duration) map[fleet.LineID]bool {
	t.follow(s)
	running, model := map[fleet.LineID]bool{}, s.NameOf(v)
	var row account.Line
	for line := range s.Fleet.Lines(fleet.Everything) {
		if !line.Parks() || len(s.Good[model][line.ID]) == 0 {
			continue
		}
		row = t.track(row.Nodes, s, line, model, now)
		expected := func(n account.Node) bool { return !n.NotBuilt && !n.Maintenance }
		switch runs, said := t.lastSaid(line, model); {
		case !runs && slices.ContainsFunc(row.Nodes, func(n account.Node) bool { return n.Awaited() && expected(n) }):
			return nil
		case runs || !said && slices.ContainsFunc(row.Nodes, expected):
			running[line.ID] = true // silence must hold a wave back, and not free it of the line
		}
	}
	return running
}

// lastSaid reports whether the line runs the name by its nodes' last reports, however old, and whether any of those could tell.
func (t *Tracker) lastSaid(line fleet.Line, model fleet.ModelName) (runs, said bool) {
	for _, listed := range line.Nodes {
		n := t.node(listed.ID)
		if track := n.Track(model); n.Boot != 0 && n.Cause != health.NoPlan && n.Cause != health.CatchingUp && !listed.Maintenance {
			runs, said = runs || !track.Parked() && !track.Idle, true
		}
	}
	return runs, said
}

// loaded returns the names that some node of the line was last heard to have loaded, or to be asked for. It has the default
// name whenever the line lists that.
func (t *Tracker) loaded(line fleet.Line) []fleet.ModelName {
	if !line.Parks() {
		return line.Names()
	}
	names := []fleet.ModelName{""}
	for _, listed := range line.Nodes {
		tracks := t.node(listed.ID).Tracks
		for i := range tracks {
			if !slices.Contains(names, tracks[i].Model) {
				names = append(names, tracks[i].Model)
			}
		}
	}
	return slices.DeleteFunc(names, func(model fleet.ModelName) bool { return !line.Lists(model) })
}

// uses reports whether some node of the line was last heard to have the name in use.
func (t *Tracker) uses(line fleet.Line, model fleet.ModelName) bool {
	return !line.Parks() || slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return t.node(n.ID).Track(model).InUse() })
}

// planningPace is the time between two tries to plan a rollout that waits for its model to run.
const planningPace = 2 * time.Second

func (t *Tracker) wavesDue(s *rollout.State, r *rollout.Rollout, now time.Duration) []rollout.Request {
	w := t.watch(r)
	if !r.Unplanned || now < w.planAt {
		return nil
	}
	w.planAt, w.unplannable = now+planningPace, ""
	req := rollout.Request{By: api.ByGate}
	if running := t.Running(s, r.Version, now); len(running) > 0 {
		req.Command = rollout.PlanWaves{Rollout: r.Release, Running: running}
		// A request that is bound to be refused would hold up the other rollouts' advances.
		_, _, err := s.Decide(req)
		if err == nil {
			return []rollout.Request{req}
		}
		w.unplannable = fmt.Sprintf("; it runs on %s, which is not enough: 'kestrel rollout plan' checks the file again", prose.Some(cover(s, running)))
	}
	return nil
}

// unsound is an index of the tracks that have no version to trust. Only a fleet file or a withdrawal makes a track so.
type unsound struct {
	of    *rollout.State
	names map[fleet.LineID][]fleet.ModelName
}

func (t *Tracker) unsoundNames(s *rollout.State, line fleet.LineID) []fleet.ModelName {
	if t.unsound.of != s {
		t.unsound.follow(s)
	}
	return t.unsound.names[line]
}

// follow looks again only at the tracks that a new withdrawal can have touched.
func (u *unsound) follow(s *rollout.State) {
	old := u.of
	u.of = s
	if old == nil || old.Fleet != s.Fleet {
		u.names = map[fleet.LineID][]fleet.ModelName{}
		u.survey(fleet.Everything)
		return
	}
	for plant, locals := range s.Locals {
		if !slices.Equal(locals, old.Locals[plant]) {
			u.survey(fleet.Scope(plant))
		}
	}
	for plant, names := range s.Namesakes {
		if len(names) != len(old.Namesakes[plant]) {
			u.survey(fleet.Scope(plant))
		}
	}
	for v := range s.Withdrawn {
		if old.IsWithdrawn(v) {
			continue
		}
		for line := range s.Good[s.NameOf(v)] {
			if whyUnsound(s, s.NameOf(v).On(line)) != "" {
				u.survey(fleet.Scope(line))
			}
		}
	}
}

func (u *unsound) survey(scope fleet.Scope) {
	for line := range u.of.Fleet.Lines(scope) {
		u.names[line.ID] = nil
		for _, model := range line.Names() {
			if !line.Parks() || whyUnsound(u.of, model.On(line.ID)) != "" {
				u.names[line.ID] = append(u.names[line.ID], model)
			}
		}
	}
}

// whyUnsound says why a track has no version to trust, or returns "".
func whyUnsound(s *rollout.State, track fleet.TrackID) string {
	switch {
	case s.NoGoodVersion(track):
		return noGoodVersionReason(s, track)
	case s.StandingOf(track).Marked() != fence.Sound:
		return account.Under(track.Model, "it has only versions left that it has not taken, that are held, or that are for its former product, and its verdicts are marked: "+s.Remedy(track))
	case len(s.Good.Of(track)) == 0:
		return account.Under(track.Model, "it has no good version yet: name one with kestrel fleet apply --initial")
	}
	return ""
}

// unstocked says which names the plant could not change to while cut off. Once it is, its last word stands.
func (t *Tracker) unstocked(s *rollout.State, id fleet.PlantID, now time.Duration) []api.Obstacle {
	p := t.plant(id)
	newest, _ := p.newest()
	var lacks [][]fleet.ModelName
	for _, g := range p.agents {
		if g.taken == newest || t.contact(s, p, g.taken, now).Fresh() {
			lacks = append(lacks, g.Lacks)
		}
	}
	return account.Unstocked(id, lacks...)
}

// checkSlots refuses a rollout whose candidate has no slot on a node that a wave takes. Names in use come first, and so do
// the candidates of earlier rollouts. A node with one slot swaps by turns.
func (t *Tracker) checkSlots(s *rollout.State, v plan.Version, targets *rollout.Targets) error {
	var full []fleet.NodeID
	for line := range s.Fleet.Lines(fleet.Everything) {
		if place, member := targets.Lines[line.ID]; !member || place.Parked() || !line.Parks() || !t.uses(line, targets.Model) {
			continue
		}
		for _, n := range line.Nodes {
			const own = 2
			needed := own
			for _, track := range t.node(n.ID).AllTracks() {
				if track.Model == targets.Model || !track.InUse() {
					continue
				}
				needed++
				if r, place := s.Occupant(track.Model.On(line.ID)); r != nil && !place.Parked() {
					needed++
				}
			}
			if needed > n.Budget() && !n.OneSlot && !n.Maintenance {
				full = append(full, n.ID)
			}
		}
	}
	if len(full) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the models in use, and their candidates, leave no slot for %s on %s: wait for another rollout to end, raise slots in the fleet file, or list those lines under except",
		rollout.ErrRefused, v, prose.Some(full))
}

// rests reports whether no line in the scope uses the name.
func (t *Tracker) rests(s *rollout.State, model fleet.ModelName, scope fleet.Scope) bool {
	for line := range s.Fleet.Lines(scope) {
		if t.uses(line, model) {
			return false
		}
	}
	return true
}
