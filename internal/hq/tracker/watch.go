package tracker

import (
	"reflect"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// watch is the leader's knowledge of one rollout that has not ended.
type watch struct {
	release plan.Release
	model   fleet.ModelName
	// started is when it did on this leader's clock, once that has been asked.
	started *time.Duration
	// planAt is when to try again to plan its waves, while it has none.
	planAt time.Duration
	// unplannable says why the lines that ran at the last try would not do.
	unplannable string
	pool        gate.Pool
	// pooled has the plants that the pool has a tally of.
	pooled map[fleet.PlantID]bool
	// references has each line's standing on its reference images.
	references map[fleet.LineID]health.References
	pace       paceWatch
	left       lastEstimate
	// wave is about the current wave, and starts afresh with each.
	wave waveWatch
	// gate is the latest decision. It is outdated once tallies have changed, and need not be renewed before next.
	gate struct {
		gate.Decision
		// given is what the state of that seq and roster says of the rollout.
		given    gate.Input
		rollout  *rollout.Rollout
		roster   *fleet.File
		seq      uint64
		outdated bool
		// hurried says that next has been brought forward.
		hurried     bool
		next, pause time.Duration
		// unheard says that this leader has yet to get counts that the plants have, so its evidence would deny their parts.
		unheard bool
	}
	// oldest has, for each wave, the date at which the first report runs out among the required nodes of the waves before it.
	oldest struct {
		before []time.Duration
		seq    uint64
		next   time.Duration
	}
}

func (t *Tracker) watch(r *rollout.Rollout) *watch {
	w := t.watches[r.Since]
	if w == nil {
		w = &watch{release: r.Release, pooled: map[fleet.PlantID]bool{}, references: map[fleet.LineID]health.References{}, pace: paceWatch{}, wave: waveWatch{number: -1}}
		t.watches[r.Since] = w
	}
	if r.Wave() > w.wave.number {
		w.wave = waveWatch{
			number: r.Wave(), began: never, judged: map[fleet.LineID]int64{}, lines: map[fleet.LineID]*lineWork{},
			kept: map[fleet.LineID]time.Duration{}, shown: map[fleet.NodeID]bool{},
		}
	}
	return w
}

// running returns the watch's rollout, or nil once that has ended.
func (w *watch) running(s *rollout.State) *rollout.Rollout {
	if w == nil || s.Targets[w.release.Version] == nil || !s.Rollouts[w.release.Version].Same(w.release) {
		return nil
	}
	return s.Rollouts[w.release.Version]
}

// takeTallies keeps those of a plant's tallies that are about its own parts in a running rollout.
func (t *Tracker) takeTallies(s *rollout.State, a Arrival, now time.Duration) {
	p, taken := t.plant(a.Plant), t.beacons.date(a.Report.Agent.Beacon)
	// An agent sends a leader all of its tallies together, once it has had an answer from it.
	p.counted = p.counted || taken != never && len(a.Report.Tallies) > 0
	supersedes := func(sender int) bool {
		i := slices.IndexFunc(p.agents, func(g *agent) bool { return g.number == sender })
		return taken != never && taken >= p.agents[i].taken && (sender == a.Agent || !t.contact(s, p, p.agents[i].taken, now).Fresh())
	}
	for i := range a.Report.Tallies {
		tally := &a.Report.Tallies[i]
		r := t.watches[tally.Rollout].running(s)
		if r == nil {
			continue
		}
		w, lines := t.watch(r), s.Targets[r.Version].Lines
		line := fleet.LineID(tally.Scope)
		place, isLine := lines[line]
		own := tally.Scope == fleet.Scope(a.Plant) && tally.Wave > 0 || isLine && line.Plant() == a.Plant && place.First <= tally.Wave
		if !own || tally.Wave > r.Wave() || !knownClasses(s.Fleet.Plant(a.Plant), tally) ||
			!w.pool.TakeFrom(a.Agent, tally, supersedes) {
			continue
		}
		w.gate.outdated, w.pooled[a.Plant] = true, true
		total := tally.Counts.Total()
		if isLine {
			w.pace.note(line, tally.Wave, sum{total.Judged, total.Defective, gate.Weight(tally)})
		}
		if isLine && tally.Wave == w.wave.number {
			w.wave.judged[line] = total.Judged
		}
	}
}

// knownClasses reports whether the fleet file names each of the tally's classes.
func knownClasses(p *fleet.Plant, t *health.Tally) bool {
	return !slices.ContainsFunc(t.Classes, func(c health.ClassCounts) bool { return p == nil || !slices.Contains(p.Classes, c.Class) })
}

// decide returns the gate's decision. A large fleet's is renewed less often, to bound the share of a core that it takes.
// A change of the state renews it at once, unless that leaves the rollout and the gate's input as they were.
func (t *Tracker) decide(s *rollout.State, r *rollout.Rollout, now time.Duration) gate.Decision {
	w := t.watch(r)
	next := w.gate.next
	if now != t.stepped {
		next += w.gate.pause // somebody waits for this view, and the next step will do the work
	}
	due := w.gate.outdated && now >= next || now >= next+time.Second
	if due || w.gate.seq != s.Seq && (w.gate.rollout != r || w.gate.roster != s.Fleet || !reflect.DeepEqual(w.gate.given, s.GateInput(r))) {
		t.renew(s, r, now)
	}
	w.gate.seq = s.Seq
	return w.gate.Decision
}

func (t *Tracker) renew(s *rollout.State, r *rollout.Rollout, now time.Duration) {
	w := t.watch(r)
	w.gate.given, w.gate.rollout, w.gate.roster = s.GateInput(r), r, s.Fleet
	in := t.gateInput(s, r, now)
	w.gate.Decision = w.pool.Decide(in)
	w.gate.Evidence.References = gate.ReferencesFound(in)
	w.gate.seq, w.gate.outdated, w.gate.hurried = s.Seq, false, false
	w.gate.unheard = in.Awaited != "" || len(in.Unheard) > 0 && w.pool.Len() == 0
	w.gate.pause = t.gatePause(w)
	w.gate.next = now + w.gate.pause
}

// gatePause shares the time for gates evenly among the rollouts, and the large ones get what the small ones leave.
// So no rollout waits longer than one that had all their tallies.
func (t *Tracker) gatePause(w *watch) time.Duration {
	const pausePerTally, longestPause = 400 * time.Microsecond, 10 * time.Second
	tallies := 0
	for _, other := range t.watches {
		tallies += min(w.pool.Len(), other.pool.Len())
	}
	return min(time.Duration(tallies)*pausePerTally, longestPause)
}

// gateInput adds what this leader has heard to what the state has given the gate.
func (t *Tracker) gateInput(s *rollout.State, r *rollout.Rollout, now time.Duration) gate.Input {
	w := t.watch(r)
	in := w.gate.given
	in.Lines = slices.Clone(in.Lines)
	in.References, in.Age = w.references, w.age(r, now)
	in.Suspects = t.suspects(r.Release, fleet.Everything)
	var plants []fleet.PlantID
	for i := range in.Lines {
		line := &in.Lines[i]
		if w.references[line.ID].Outcome == health.ReferencesScoring {
			// The agent that said so may have died since.
			w.references[line.ID] = t.references[line.ID.Plant()].on(w.model.On(line.ID), r.Since, freshSince(s, now))
		}
		line.Loaded = w.references[line.ID].Outcome == health.ReferencesScoring && t.hasLoaded(s, line.ID, r.Version, now)
		line.Idle, line.Unlabelled = w.pace.standing(line.ID, w.wave.age(now), now)
		line.OwesVariants = line.OwesVariants && !t.variantsCovered(r.Release, line.ID)
		line.BadFrames = hasBadFrames(s, w.model.On(line.ID))
		if line.First <= r.Wave() {
			line.Unheard = !w.pooled[line.ID.Plant()] && !t.hasCounts(s, line.ID.Plant(), now)
			plants = append(plants, line.ID.Plant())
		}
	}
	for _, plant := range slices.Compact(plants) {
		switch {
		case t.awaitsCounts(s, plant, now):
			in.Awaited = plant
		case !w.pooled[plant] && !t.plant(plant).counted:
			var total health.Tally
			for _, saved := range s.Evidence(t.totals.Plants(s.Quality, r.Version), plant, r.Release) {
				total.Add(&saved)
				total.UsualGood = saved.UsualGood
			}
			if total.Labels > 0 {
				in.Unheard = append(in.Unheard, total)
			}
		}
	}
	return in
}

// awaitsCounts reports whether this leader is too new to have had the plant's tallies.
func (t *Tracker) awaitsCounts(s *rollout.State, plant fleet.PlantID, now time.Duration) bool {
	p := t.plant(plant)
	return !p.counted && now-t.born < account.SilenceLimit(s.Fleet.Settings, p.roundTrip())
}

// hasCounts reports whether this leader would have had the plant's tallies, if it had any.
func (t *Tracker) hasCounts(s *rollout.State, plant fleet.PlantID, now time.Duration) bool {
	p := t.plant(plant)
	taken, _ := p.newest()
	return !t.awaitsCounts(s, plant, now) && t.contact(s, p, taken, now).Fresh()
}

// LatestEvidence returns what the gate had on a version's running rollout at the last step, or nil. Unlike the other
// methods it may be called at any time, so that a rollback waits for no step or view.
func (t *Tracker) LatestEvidence(v plan.Version) *gate.Evidence {
	if all := t.evidence.Load(); all != nil {
		return (*all)[v]
	}
	return nil
}
