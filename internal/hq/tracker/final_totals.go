package tracker

import (
	"errors"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// An agent sends a leader all of its tallies once, and then only those that change. A sum could not tell what such a change
// adds. So the log keeps an ended version's single tallies until each agent that has sent this leader some has sent its final ones.

// teller is an agent that has sent tallies of one release.
type teller struct {
	plant   fleet.PlantID
	agent   int
	rollout plan.Epoch
}

// tellers has those that have yet to send their final totals, by version.
type tellers map[plan.Version]map[teller]bool

func (all tellers) add(v plan.Version, who teller) {
	if all[v] == nil {
		all[v] = map[teller]bool{}
	}
	all[v][who] = true
}

func (all tellers) remove(v plan.Version, done func(teller) bool) {
	if maps.DeleteFunc(all[v], func(who teller, _ bool) bool { return done(who) }); len(all[v]) == 0 {
		delete(all, v)
	}
}

// await reports whether the version is withdrawn or cancelled, and an agent may still send changes to its tallies.
func (all tellers) await(s *rollout.State, v plan.Version) bool {
	all.remove(v, func(who teller) bool { return s.Fleet.Plant(who.plant) == nil })
	r := s.Rollouts[v]
	return len(all[v]) > 0 && (s.IsWithdrawn(v) || r != nil && r.Phase == api.Cancelled)
}

var errFinalTooEarly = errors.New("HQ takes a plant's final totals once the agent has reported with a plan of HQ's history")

// TakeFinal takes an agent's final totals, and returns what must be committed before the agent may forget them.
// Unlike a report's, they may be of a release that later ones have long replaced.
func (t *Tracker) TakeFinal(s *rollout.State, plant fleet.PlantID, number int, final health.FinalTotals) (quality.Update, error) {
	if !slices.ContainsFunc(t.plant(plant).agents, func(g *agent) bool { return g.number == number && s.Knows(plant, g.Plans()...) }) {
		return quality.Update{}, errFinalTooEarly
	}
	a := t.redated(Arrival{Plant: plant, Agent: number, Report: health.Report{Tallies: final.Tallies}})
	_, published := s.Models[final.Version]
	for i := range a.Report.Tallies {
		tally := &a.Report.Tallies[i]
		ofRelease := tally.Version == final.Version && tally.Rollout == final.Rollout && tally.Scope == fleet.Scope(plant) && !tally.Withdrawn
		if ofRelease && published && tally.Rollout <= s.Epoch {
			t.takeTotal(s, a, tally)
		}
	}
	return t.UnsavedQuality(s).Of(final.Version), nil
}

// FinalSaved takes note that the update from TakeFinal is committed.
func (t *Tracker) FinalSaved(plant fleet.PlantID, number int, final health.FinalTotals) {
	t.totals.tellers.remove(final.Version, func(who teller) bool { return who == teller{plant, number, final.Rollout} })
}
