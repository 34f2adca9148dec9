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

// totals is the leader's knowledge of the plants' tallies of each version, in rollouts and after them.
type totals struct {
	quality.Collector
	tellers tellers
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
	// untaken has the lines with a release that has only passed.
	untaken []fleet.LineID
}

func (t *Tracker) counted(s *rollout.State) *totals {
	if c := &t.totals; c.counted == nil || c.seq < s.Seq {
		c.seq, c.quiet = s.Seq, map[plan.Version]bool{}
		c.counted, c.watched = map[plan.Version][]plan.Epoch{}, nil
		names := make(map[fleet.ModelName]countedName, len(s.Good))
		withdrawals := map[fleet.ModelName]int{}
		for v := range s.Withdrawn {
			withdrawals[s.NameOf(v)]++
		}
		for _, model := range slices.Sorted(maps.Keys(s.Good)) {
			n := c.names[model]
			if !sameMap(n.good, s.Good[model]) || n.withdrawals != withdrawals[model] || model == "" {
				n = countedName{good: s.Good[model], withdrawals: withdrawals[model], untaken: untaken(s, model)}
				n.counted, n.watched = s.Counted(model)
			}
			names[model], c.watched = n, append(c.watched, n.watched...)
			maps.Copy(c.counted, n.counted)
		}
		c.names = names
		if c.tellers == nil {
			c.tellers = tellers{}
		}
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
		if slices.Contains(t.counted(s).counted[tally.Version], tally.Rollout) || ofEndedRelease(s, tally) {
			t.takeTotal(s, a, tally)
		}
	}
}

func (t *Tracker) takeTotal(s *rollout.State, a Arrival, tally *health.Tally) {
	c, plant := t.counted(s), s.Fleet.Plant(a.Plant)
	fits := plant != nil && tally.Wave >= 0 && tally.Wave <= rollout.MaxWaves+1
	if !fits || !gate.WellFormed(tally) || len(tally.Served) > 0 || len(tally.Labelled) > len(plant.Lines) || !knownClasses(plant, tally) {
		return
	}
	c.tellers.add(tally.Version, teller{a.Plant, a.Agent, tally.Rollout})
	if labelled := t.labelledLines(s, a.Plant, tally.Version); c.Take(s.Quality, tally) {
		delete(c.quiet, tally.Version)
		if !slices.Equal(labelled, t.labelledLines(s, a.Plant, tally.Version)) {
			t.plant(a.Plant).labelled++
		}
	}
}

// ofEndedRelease reports whether the tally is of a withdrawn version or of a cancelled rollout. It then only adds to the figures.
func ofEndedRelease(s *rollout.State, tally *health.Tally) bool {
	r := s.Rollouts[tally.Version]
	cancelled := r != nil && tally.Wave > 0 && (tally.Rollout < r.Since && r.Again || tally.Rollout == r.Since && r.Phase == api.Cancelled)
	return tally.Rollout != 0 && (tally.Rollout < s.Withdrawn[tally.Version].Epoch || cancelled)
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
		f := fleetOf(s, r, plants)
		f.Suspects = t.suspects(r, fleet.Everything)
		v := f.Judge()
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
		if tallies := s.Evidence(plants, id, r); len(tallies) > 0 {
			f.Plants = append(f.Plants, tallies)
		}
	}
	f.Holds, f.Lifted = s.HoldsOn(r)
	// The counts of a later release of the files are from other lines, and so lift no hold of an earlier one.
	f.Holds = slices.DeleteFunc(f.Holds, func(h plan.HoldRecord) bool { return h.Scope != fleet.Everything || h.Since != r.Since })
	return &f
}

// QualityDue returns the tallies to commit, if any are due.
func (t *Tracker) QualityDue(s *rollout.State, now time.Duration) (quality.Update, bool) {
	// The log then grows no faster in a fleet of more than 60 plants.
	pause := max(time.Minute, time.Duration(len(s.Fleet.Plants))*time.Second)
	c := t.counted(s)
	kept := maps.Clone(c.counted)
	for v := range c.tellers {
		if kept[v] == nil && c.tellers.await(s, v) {
			kept[v] = []plan.Epoch{}
		}
	}
	return c.Due(s.Quality, kept, pause, now)
}

// QualitySaved takes note that an update from QualityDue is committed.
func (t *Tracker) QualitySaved(s *rollout.State, u quality.Update) {
	// Tallies that have come meanwhile are not in it.
	u.Ended = slices.DeleteFunc(slices.Clone(u.Ended), func(v plan.Version) bool { return t.totals.tellers.await(s, v) })
	t.totals.Saved(u)
}

// UnsavedQuality returns the tallies that the state lacks so far.
func (t *Tracker) UnsavedQuality(s *rollout.State) quality.Update { return t.totals.Unsaved(s.Quality) }
