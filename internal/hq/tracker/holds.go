package tracker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

func liftOnLabels(v plan.Version, holds []plan.Hold) rollout.Request {
	return rollout.Request{By: api.ByGate, Reason: "labels on the parts since the hold show that the version is within its limits", Command: rollout.LiftHolds{Version: v, Holds: holds}}
}

// liftsDue returns the lifts that plants ask for, after the passes of variants that those may need. Only a fresh agent counts.
func (t *Tracker) liftsDue(s *rollout.State, now time.Duration) (due []rollout.Request) {
	byVersion := map[plan.Version][]plan.Hold{}
	for id, p := range t.plants {
		for _, g := range p.agents {
			if len(g.Lifts) == 0 || !t.contact(s, p, g.taken, now).Fresh() {
				continue
			}
			for _, h := range g.Lifts {
				if h.Scope != fleet.Everything && fleet.Scope(id).Covers(string(h.Scope)) && s.HeldBy(h, s.Epoch) {
					byVersion[h.Version] = append(byVersion[h.Version], h)
				}
			}
		}
	}
	for _, v := range slices.Sorted(maps.Keys(byVersion)) {
		due = append(due, liftOnLabels(v, byVersion[v]))
	}
	return append(t.variantPassesDue(s, now), due...)
}

func (t *Tracker) extensionsDue(s *rollout.State) []rollout.Request {
	if t.holdsWholeAt != s.Seq && len(s.ShortHolds()) > 0 {
		return []rollout.Request{{By: api.ByGate, Command: rollout.ExtendHolds{}}}
	}
	t.holdsWholeAt = s.Seq
	return nil
}

// holds describes the holds that cover one of some lines, the longest first.
func (t *Tracker) holds(s *rollout.State, lines map[fleet.LineID]fleet.Scope, now time.Duration) []api.Hold {
	plants := map[fleet.Scope]bool{fleet.Everything: true}
	for line := range lines {
		plants[fleet.Scope(line.Plant())] = true
	}
	return slices.DeleteFunc(t.standingHolds(s, now), func(h api.Hold) bool { return !plants[h.Scope] && lines[fleet.LineID(h.Scope)] == "" })
}

// standingHolds describes those of the whole fleet.
func (t *Tracker) standingHolds(s *rollout.State, now time.Duration) (all []api.Hold) {
	for _, h := range s.Standing() {
		held := s.HeldRelease(h)
		since, counted := s.HeldSince(h, held.Version)
		age := max(0, t.wall(now).Sub(since))
		row := api.Hold{Version: held.Version, Since: since, Age: seconds(age), Routine: h.Ground == plan.GroundUntried}
		row.Scope, row.Reason = h.Scope, fmt.Sprintf("%s %s, so the version before it serves", held.Version, h.Ground.Words(h.Class))
		if bare := onlyHeld(s, h); len(bare) > 0 {
			row.Reason += fmt.Sprintf(", except on %s, where none is left and its own verdicts are marked", prose.Some(bare))
		}
		if held.Version != h.Version {
			row.Reason += fmt.Sprintf(" (the alarm rang for %s, which has the same files)", h.Version)
		}
		row.Name(t.suspects(held, h.Scope))
		if why := t.undecided(s, h, held, t.wall(now).Sub(counted), now); why != "" {
			row.NeedsPerson = true
			row.Reason += fmt.Sprintf("; %s, or run 'kestrel rollback %s' or 'kestrel rollout lift'", why, held.Version)
		}
		all = append(all, row)
	}
	slices.SortStableFunc(all, func(a, b api.Hold) int { return a.Since.Compare(b.Since) })
	return all
}

// onlyHeld returns the hold's lines that have nothing else to serve.
func onlyHeld(s *rollout.State, h plan.HoldRecord) (lines []fleet.LineID) {
	for line := range s.Fleet.Lines(h.Scope) {
		if standing := s.StandingOf(s.NameOf(h.Version).On(line.ID)); standing.LastResort != fence.Sound {
			lines = append(lines, line.ID)
		}
	}
	return lines
}

// undecided says why a hold that labels have had so long to decide needs a person, or returns "".
func (t *Tracker) undecided(s *rollout.State, h plan.HoldRecord, held plan.Release, age, now time.Duration) string {
	const day = 24 * time.Hour
	routine, plant := h.Ground == plan.GroundUntried, s.Fleet.Plant(fleet.LineID(h.Scope).Plant())
	switch {
	case (routine || h.Ground == plan.GroundIdle) && t.rests(s, s.NameOf(h.Version), h.Scope):
		// No label can come until the line makes that product again, and nobody need act.
	case h.Ground.NeedsPerson(), s.BeyondLabels(h), plant != nil && plant.NoLabels:
		return "no labels can lift this hold: leave it"
	case routine && awaitsMaintenance(s, h.Scope):
		return "its nodes with two slots are in maintenance, so no labels can lift this hold: bring one back"
	case age < time.Hour, routine && !t.hearsAny(s, h.Scope, now):
	case !routine && gate.MarksGoUnlabelled(t.talliesOf(s, h.Scope, held)):
		return "under a tenth of the marked parts get a label, so labels may never decide: have those parts labelled"
	case age >= day:
		return "a day's labels have not decided: have the parts in 'kestrel plant queue' labelled twice"
	}
	return ""
}

// awaitsMaintenance reports whether a line is at work, but only with nodes that cannot run a shadow.
func awaitsMaintenance(s *rollout.State, scope fleet.Scope) bool {
	for line := range s.Fleet.Lines(scope) {
		working := slices.DeleteFunc(slices.Clone(line.Nodes), func(n fleet.Node) bool { return n.Maintenance })
		twoSlots := func(n fleet.Node) bool { return !n.OneSlot }
		return len(working) > 0 && !slices.ContainsFunc(working, twoSlots) && slices.ContainsFunc(line.Nodes, twoSlots)
	}
	return false
}

func (t *Tracker) hearsAny(s *rollout.State, scope fleet.Scope, now time.Duration) bool {
	for line := range s.Fleet.Lines(scope) {
		if slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return new(t.Node(s, n.ID, now)).Known() }) {
			return true
		}
	}
	return false
}

// talliesOf returns the counts of a held release in the plants that the hold touches.
func (t *Tracker) talliesOf(s *rollout.State, scope fleet.Scope, r plan.Release) (all []health.Tally) {
	plants := t.totals.Plants(s.Quality, r.Version)
	for id := range plants {
		if scope == fleet.Everything || fleet.Scope(id).Covers(string(scope)) {
			all = append(all, plants.Of(id, r)...)
		}
	}
	return all
}
