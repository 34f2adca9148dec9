package tracker

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// watch is the leader's knowledge of one rollout that has not ended.
type watch struct {
	pool gate.Pool
	// references has each line's standing on its reference images.
	references map[fleet.LineID]health.References
	pace       paceWatch
	// wave is about the current wave, and starts afresh with each.
	wave waveWatch
	// gate is the latest decision. It is outdated once tallies have changed, and need not be renewed before next.
	gate struct {
		gate.Decision
		seq      uint64
		outdated bool
		next     time.Duration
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
		w = &watch{references: map[fleet.LineID]health.References{}, pace: paceWatch{}, wave: waveWatch{number: -1}}
		t.watches[r.Since] = w
	}
	if r.Wave() > w.wave.number {
		w.wave = waveWatch{number: r.Wave(), judged: map[fleet.LineID]int64{}, lines: map[fleet.LineID]*lineWork{}}
	}
	return w
}

// takeTallies keeps those of a plant's tallies that are about its own parts in a running rollout.
func (t *Tracker) takeTallies(s *rollout.State, a Arrival) {
	for _, r := range s.Active() {
		w, lines := t.watch(r), s.Targets[r.Version].Lines
		for i := range a.Report.Tallies {
			tally := &a.Report.Tallies[i]
			line := fleet.LineID(tally.Scope)
			place, isLine := lines[line]
			own := tally.Scope == fleet.Scope(a.Plant) && tally.Wave >= 0 || isLine && line.Plant() == a.Plant && place.First <= tally.Wave
			if !own || tally.Rollout != r.Since || tally.Wave > r.Wave() || !knownClasses(s.Fleet.Plant(a.Plant), tally) || !w.pool.Take(tally) {
				continue
			}
			w.gate.outdated = true
			total := tally.Counts.Total()
			if isLine {
				w.pace.note(line, tally.Wave, sum{total.Judged, total.Defective})
			}
			if isLine && tally.Wave == w.wave.number {
				w.wave.judged[line] = total.Judged
			}
		}
	}
}

// knownClasses reports whether the fleet file names each of the tally's classes.
func knownClasses(p *fleet.Plant, t *health.Tally) bool {
	unknown := func(class string) bool { return p == nil || !slices.Contains(p.Classes, class) }
	return !slices.ContainsFunc(t.Classes, func(c health.ClassSums) bool { return unknown(c.Class) }) &&
		!slices.ContainsFunc(t.Accepted, func(c health.ClassSums) bool { return c.Class != "" && unknown(c.Class) }) &&
		!slices.ContainsFunc(t.Doubts, func(d health.Doubt) bool { return d.Class != "" && unknown(d.Class) })
}

// decide returns the gate's decision. A large fleet's is renewed less often, to bound the share of a core that it takes.
func (w *watch) decide(s *rollout.State, r *rollout.Rollout, now time.Duration) gate.Decision {
	if w.gate.seq != s.Seq || w.gate.outdated && now >= w.gate.next {
		w.renew(s, r, now)
	}
	return w.gate.Decision
}

func (w *watch) renew(s *rollout.State, r *rollout.Rollout, now time.Duration) {
	const pausePerTally, longestPause = 100 * time.Microsecond, 10 * time.Second
	in := s.GateInput(r)
	in.References = w.references
	w.gate.Decision = w.pool.Decide(in, now)
	w.gate.Evidence.References = gate.ReferencesFound(in)
	w.gate.seq, w.gate.outdated = s.Seq, false
	w.gate.next = now + min(time.Duration(w.pool.Len())*pausePerTally, longestPause)
}

// LatestEvidence returns what the gate had on a version's running rollout at the last step, or nil. Unlike the other
// methods it may be called at any time, so that a rollback waits for no step or view.
func (t *Tracker) LatestEvidence(v plan.Version) *gate.Evidence {
	if all := t.evidence.Load(); all != nil {
		return (*all)[v]
	}
	return nil
}
