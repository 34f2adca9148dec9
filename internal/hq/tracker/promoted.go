package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// totals is the leader's knowledge of the plants' totals of each version, in rollouts and after them.
type totals struct {
	quality.Collector
	// The fields below are from the state whose Seq is seq.
	seq     uint64
	stages  map[plan.Version]api.Stage
	watched map[plan.Version]bool
	// good has the versions that are good on some line, and allowed the most loss that a version's files allow in each plant.
	good    map[plan.Version]bool
	allowed map[plan.Version]map[fleet.PlantID]float64
}

func (t *Tracker) counted(s *rollout.State) *totals {
	if c := &t.totals; c.stages == nil || c.seq < s.Seq {
		c.seq = s.Seq
		c.stages, c.watched = s.Counted()
		c.good, c.allowed = map[plan.Version]bool{}, map[plan.Version]map[fleet.PlantID]float64{}
		for line, releases := range s.Good {
			for _, r := range plan.Releases(releases).Stocked() {
				c.good[r.Version] = true
				c.allow(r.Version, line.Plant(), s.AllowedLoss(r))
			}
		}
		// A version that is good elsewhere is watched, and its totals hold those of its running rollout too.
		for _, r := range s.Active() {
			for line := range s.Targets[r.Version].Lines {
				c.allow(r.Version, line.Plant(), gate.AllowedLoss(r.Spec.Gate))
			}
		}
	}
	return &t.totals
}

func (c *totals) allow(v plan.Version, plant fleet.PlantID, loss float64) {
	if c.allowed[v] == nil {
		c.allowed[v] = map[fleet.PlantID]float64{}
	}
	c.allowed[v][plant] = max(c.allowed[v][plant], loss)
}

// takeTotals keeps those of a plant's tallies that are its own totals of a version.
func (t *Tracker) takeTotals(s *rollout.State, a Arrival, now time.Duration) {
	for i := range a.Report.Tallies {
		tally := &a.Report.Tallies[i]
		if tally.Version == "" || tally.Key != (health.Key{Scope: fleet.Scope(a.Plant), Version: tally.Version, Withdrawn: tally.Withdrawn}) {
			continue
		}
		if tally.Withdrawn {
			t.takeServed(s, tally)
			continue
		}
		c, plant := t.counted(s), s.Fleet.Plant(a.Plant)
		if r := s.Rollouts[tally.Version]; r != nil && a.Report.Agent.Epoch < r.Since && !c.good[tally.Version] {
			continue // these are the totals of a cancelled rollout, which have been counted
		}
		if stage := c.stages[tally.Version]; stage != "" && plant != nil && gate.WellFormed(tally) &&
			len(tally.Doubts)+len(tally.Served) == 0 && max(len(tally.Labelled), len(tally.Unclear)) <= len(plant.Lines) && knownClasses(plant, tally) {
			c.Take(s.Quality, stage, a.Agent, tally, now)
		}
	}
}

// takeServed keeps what a plant says that a withdrawn version did on its own lines.
func (t *Tracker) takeServed(s *rollout.State, tally *health.Tally) {
	const most = 1 << 40
	odd := func(l health.Served) bool {
		own := l.Line == "" || fleet.Scope(l.Line.Plant()) == tally.Scope && s.Fleet.Has(fleet.Scope(l.Line))
		return !own || l.Minutes < 0 || l.Suspect < 0 || l.Suspect > l.Passed || l.Passed > most
	}
	w, withdrawn := s.Withdrawn[tally.Version]
	if !withdrawn || slices.ContainsFunc(tally.Served, odd) {
		return
	}
	said, plant := *tally, s.Fleet.Plant(fleet.PlantID(tally.Scope))
	if p := said.Proof; !said.Scope.Covers(string(p.Scope)) || !s.Fleet.Has(p.Scope) || p.Class != "" && !slices.Contains(plant.Classes, p.Class) {
		said.Proof = health.Proof{}
	}
	t.totals.TakeServed(s.Quality, w.Epoch, &said)
}

// provenLosses returns the rollbacks that the fleet-wide watch asks for.
func (t *Tracker) provenLosses(s *rollout.State, now time.Duration) (rollbacks []rollout.Request) {
	c := t.counted(s)
	for _, v := range slices.Sorted(maps.Keys(c.watched)) {
		if slices.ContainsFunc(slices.Collect(maps.Keys(s.Quality.Versions[v].Plants)), func(p fleet.PlantID) bool { return t.awaitsCounts(s, p, now) }) {
			continue // after an outage each plant brings a backlog, and the first must not stand for all
		}
		if d := c.Watch(s.Quality, v, c.allowed[v], now); d.Outcome == gate.RollBack {
			rollbacks = append(rollbacks, rollout.Request{By: api.ByGate, Command: rollout.ProvenLoss{Version: v, Decision: d}})
		}
	}
	return rollbacks
}

// QualityDue returns the totals to commit, if any are due. Set the update's Time first. One that fails needs no retry.
func (t *Tracker) QualityDue(s *rollout.State, now time.Duration) (quality.Update, bool) {
	// The log then grows no faster in a fleet of more than 60 plants.
	pause := max(time.Minute, time.Duration(len(s.Fleet.Plants))*time.Second)
	c := t.counted(s)
	return c.Due(s.Quality, c.stages, pause, now)
}

// UnsavedQuality returns the totals that the state lacks so far.
func (t *Tracker) UnsavedQuality(s *rollout.State) quality.Update { return t.totals.Unsaved(s.Quality) }
