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
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// totals is the leader's knowledge of the plants' tallies of each version, in rollouts and after them.
type totals struct {
	quality.Collector
	// counted and watched are from the state whose Seq is seq.
	seq     uint64
	counted map[plan.Version][]plan.Epoch
	watched []plan.Release
	names   map[fleet.ModelName]countedName
	// quiet has the versions in whose tallies and holds the fleet's watch has found nothing to do. It looks again at next.
	quiet map[plan.Version]bool
	next  time.Duration
}

// countedName is what State.Counted gave for a model name's releases, so that a change to one name costs the others nothing.
type countedName struct {
	good        map[fleet.LineID][]plan.Release
	withdrawals int
	counted     map[plan.Version][]plan.Epoch
	watched     []plan.Release
}

func (t *Tracker) counted(s *rollout.State) *totals {
	if c := &t.totals; c.counted == nil || c.seq < s.Seq {
		c.seq, c.quiet = s.Seq, map[plan.Version]bool{}
		c.counted, c.watched = map[plan.Version][]plan.Epoch{}, nil
		names := make(map[fleet.ModelName]countedName, len(s.Good))
		for _, model := range slices.Sorted(maps.Keys(s.Good)) {
			n := c.names[model]
			if !sameMap(n.good, s.Good[model]) || n.withdrawals != len(s.Withdrawn) || model == "" {
				n = countedName{good: s.Good[model], withdrawals: len(s.Withdrawn)}
				n.counted, n.watched = s.Counted(model)
			}
			names[model], c.watched = n, append(c.watched, n.watched...)
			maps.Copy(c.counted, n.counted)
		}
		c.names = names
		for _, r := range s.Active() {
			c.counted[r.Version] = append(slices.Clip(c.counted[r.Version]), r.Since)
		}
	}
	return &t.totals
}

// takeTotals keeps those of a plant's tallies that are of the whole plant, and name their version.
func (t *Tracker) takeTotals(s *rollout.State, a Arrival) {
	for i := range a.Report.Tallies {
		tally := &a.Report.Tallies[i]
		if tally.Version == "" || tally.Scope != fleet.Scope(a.Plant) {
			continue
		}
		if tally.Withdrawn {
			t.takeServed(s, tally)
			continue
		}
		c, plant := t.counted(s), s.Fleet.Plant(a.Plant)
		// An agent of release 3 sends running totals that name no release, and its plant watches alone. One on an old plan
		// sends those of a cancelled rollout, which the figures have already.
		fits := slices.Contains(c.counted[tally.Version], tally.Rollout) && plant != nil && tally.Wave >= 0 && tally.Wave <= rollout.MaxWaves+1
		if fits && gate.WellFormed(tally) && len(tally.Served) == 0 && len(tally.Labelled) <= len(plant.Lines) && knownClasses(plant, tally) && c.Take(s.Quality, tally) {
			delete(c.quiet, tally.Version)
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

// watchFleet returns what the fleet-wide watch asks for: withdrawals and holds, which are urgent, and lifts.
func (t *Tracker) watchFleet(s *rollout.State, now time.Duration) (urgent, lifts []rollout.Request) {
	c := t.counted(s)
	if now < c.next {
		return nil, nil
	}
	c.next = now + time.Second/2
	quiet := map[plan.Version]bool{}
	for v := range c.counted {
		quiet[v] = true
	}
	for _, r := range c.watched {
		if c.quiet[r.Version] {
			continue
		}
		plants := c.Plants(s.Quality, r.Version)
		// After an outage each plant brings a backlog, and the first must not stand for all.
		if slices.ContainsFunc(slices.Collect(maps.Keys(plants)), func(p fleet.PlantID) bool { return t.awaitsCounts(s, p, now) }) {
			quiet[r.Version] = false
			continue
		}
		v := fleetOf(s, r, plants).Judge()
		if v.Withdraw != nil {
			urgent = append(urgent, rollout.Request{By: api.ByGate, Command: rollout.ProvenLoss{Version: r.Version, Decision: v.Withdraw.Withdrawal(r.AllowedLoss)}})
		} else if len(v.Holds) > 0 {
			urgent = append(urgent, rollout.Request{By: api.ByGate, Command: rollout.HoldFleet{Release: r, Class: v.Holds[0].Class, Ground: v.Holds[0].Ground, Seq: s.Seq}})
		} else if len(v.Lifts) > 0 {
			lifts = append(lifts, liftOnLabels(r.Version, v.Lifts))
		} else {
			continue
		}
		quiet[r.Version] = false
	}
	c.quiet = quiet
	return urgent, lifts
}

func fleetOf(s *rollout.State, r plan.Release, plants quality.Plants) *gate.Fleet {
	f := gate.Fleet{AllowedLoss: r.AllowedLoss}
	for _, id := range slices.Sorted(maps.Keys(plants)) {
		f.Plants = append(f.Plants, slices.DeleteFunc(plants.Of(id, r), func(t health.Tally) bool { return r.SentBack && t.Wave > 0 }))
	}
	f.Holds, f.Lifted = s.HoldsOn(r)
	f.Holds = slices.DeleteFunc(f.Holds, func(h plan.HoldRecord) bool { return h.Scope != fleet.Everything })
	return &f
}

func liftOnLabels(v plan.Version, holds []plan.Hold) rollout.Request {
	return rollout.Request{By: api.ByGate, Reason: "labels on the parts since the hold rule out the loss", Command: rollout.LiftHolds{Version: v, Holds: holds}}
}

// liftsDue returns the lifts that plants ask for. Only a fresh agent counts.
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
	return due
}

// holds describes the holds that cover one of some lines, the longest first.
func (t *Tracker) holds(s *rollout.State, lines map[fleet.LineID]fleet.Scope, now time.Duration) (all []api.Hold) {
	plants := map[fleet.Scope]bool{fleet.Everything: true}
	for line := range lines {
		plants[fleet.Scope(line.Plant())] = true
	}
	for _, h := range s.Standing() {
		if !plants[h.Scope] && lines[fleet.LineID(h.Scope)] == "" {
			continue
		}
		if h.Ground == plan.GroundUntried && t.rests(s, s.NameOf(h.Version), h.Scope) {
			continue // no label can come, and nobody need act
		}
		since := s.HeldSince(h)
		age := max(0, t.wall(now).Sub(since))
		row := api.Hold{Version: h.Version, Since: since, Age: seconds(age), Routine: h.Ground == plan.GroundUntried, NeedsPerson: age >= 24*time.Hour}
		row.Scope, row.Reason = h.Scope, fmt.Sprintf("%s %s, so the version before it serves", h.Version, h.Ground.Words(h.Class))
		if old := t.ignoring(s, h); len(old) > 0 {
			row.NeedsPerson = true
			row.Reason += fmt.Sprintf(", except on %s: release 3 ignores this hold, so upgrade them or run 'kestrel rollback %s'", prose.Some(old), h.Version)
		}
		if age >= 24*time.Hour {
			row.Reason += fmt.Sprintf("; a day's labels have not decided: have the parts in 'kestrel plant queue' labelled twice, or run 'kestrel rollback %s' or 'kestrel rollout lift'", h.Version)
		}
		all = append(all, row)
	}
	slices.SortStableFunc(all, func(a, b api.Hold) int { return a.Since.Compare(b.Since) })
	return all
}

// ignoring returns the nodes of release 3 that were last heard to serve a held release that their line has taken.
func (t *Tracker) ignoring(s *rollout.State, h plan.HoldRecord) (old []fleet.NodeID) {
	for line := range s.Fleet.Lines(h.Scope) {
		if !slices.ContainsFunc(s.Fallbacks(fleet.TrackID{Line: line.ID}), func(r plan.Release) bool { return h.Covers(line.ID, r) }) {
			continue
		}
		for _, listed := range line.Nodes {
			if n := t.node(listed.ID); n.Serving == h.Version && n.Since == 0 {
				old = append(old, listed.ID)
			}
		}
	}
	return old
}

// QualityDue returns the tallies to commit, if any are due. One that fails needs no retry.
func (t *Tracker) QualityDue(s *rollout.State, now time.Duration) (quality.Update, bool) {
	// The log then grows no faster in a fleet of more than 60 plants.
	pause := max(time.Minute, time.Duration(len(s.Fleet.Plants))*time.Second)
	c := t.counted(s)
	return c.Due(s.Quality, c.counted, pause, now)
}

// UnsavedQuality returns the tallies that the state lacks so far.
func (t *Tracker) UnsavedQuality(s *rollout.State) quality.Update { return t.totals.Unsaved(s.Quality) }
