package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

const sampleEvery = 10 * time.Minute

// watch is the leader's knowledge of one rollout that has not ended.
type watch struct {
	// tallies has the fullest of each key, and index their places.
	tallies []health.Tally
	index   map[health.Key]int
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

type waveWatch struct {
	number int
	// sums has each line's highest among levels, whose tallies count the same parts in windows of different lengths.
	sums   map[fleet.LineID]sum
	levels map[health.Key]sum
	work   map[fleet.LineID]work
	// soaked is how long the wave has been ready, up to the step at readyAt. That is never if the latest step found it not.
	soaked, readyAt time.Duration
	// samples has the sums at up to two earlier dates, oldest first.
	samples []sample
	// tickedAt is the date of the latest step.
	tickedAt time.Duration
}

// sum is a line's counts in one wave.
type sum struct{ judged, defects int64 }

type sample struct {
	at   time.Duration
	sums map[fleet.LineID]sum
}

// work dates a line's latest parts. Counts that grow may have waited hours behind a cut link, so their arrival says
// nothing. But what was missing from counts that were complete up to some date was judged after it.
type work struct {
	judged int64
	// complete is the date up to which judged is complete, and after one after which the line has judged a part.
	complete, after time.Duration
}

func (t *Tracker) watch(r *rollout.Rollout) *watch {
	w := t.watches[r.Since]
	if w == nil {
		w = &watch{index: map[health.Key]int{}, wave: waveWatch{number: -1}}
		t.watches[r.Since] = w
	}
	if r.Wave() > w.wave.number {
		w.wave = waveWatch{number: r.Wave(), sums: map[fleet.LineID]sum{}, levels: map[health.Key]sum{}, work: map[fleet.LineID]work{}, readyAt: never}
	}
	return w
}

func (w *watch) take(tally *health.Tally) {
	cells := tally.Cells()
	if min(tally.Late, tally.Errors) < 0 || slices.ContainsFunc(cells[:], impossible) {
		return
	}
	i, known := w.index[tally.Key]
	if !known {
		i = len(w.tallies)
		w.index[tally.Key], w.tallies = i, append(w.tallies, health.Tally{Key: tally.Key})
	}
	held := &w.tallies[i]
	if !tally.Fuller(&held.Counts) {
		return
	}
	if tally.Wave == w.wave.number {
		level := health.Key{Line: tally.Line, Level: tally.Level}
		s, line, before, after := w.wave.levels[level], w.wave.sums[tally.Line], held.Total(), tally.Total()
		s = sum{s.judged + after.Judged - before.Judged, s.defects + after.Defective - before.Defective}
		w.wave.levels[level], w.wave.sums[tally.Line] = s, sum{max(line.judged, s.judged), max(line.defects, s.defects)}
	}
	*held, w.gate.outdated = *tally, true
}

func impossible(c *health.Cell) bool {
	return c.Defective < 0 || c.Labelled < c.Defective || c.Judged < c.Labelled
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
	waves := s.Targets[r.Version].GateWaves(&s.Fleet.Fleet, r.Spec)
	w.gate.Decision = gate.Decide(gate.Input{Criteria: r.Spec.Gate, Waves: waves, Wave: r.Wave(), Tallies: w.tallies})
	w.gate.seq, w.gate.outdated = s.Seq, false
	w.gate.next = now + min(time.Duration(len(w.tallies))*pausePerTally, longestPause)
}

// note dates the line's parts, given the date up to which its counts are now complete, and returns work.after.
func (w *waveWatch) note(line fleet.LineID, complete time.Duration) time.Duration {
	k, known := w.work[line]
	if !known {
		k = work{complete: never, after: never}
	}
	if judged := w.sums[line].judged; judged > k.judged {
		k.judged, k.after = judged, max(k.after, k.complete)
	}
	k.complete = complete
	w.work[line] = k
	return k.after
}

// tick counts the time since the last step as soak, if the wave was ready at both ends of it.
func (w *waveWatch) tick(ready bool, now time.Duration) {
	if w.tickedAt = now; !ready {
		w.readyAt = never
		return
	}
	if w.readyAt != never {
		w.soaked += now - w.readyAt
	}
	w.readyAt = now
	if n := len(w.samples); n == 0 || now-w.samples[n-1].at >= sampleEvery {
		w.samples = append(w.samples[max(0, n-1):], sample{now, maps.Clone(w.sums)})
	}
}

// addPaces notes the rates of a wave that has not passed. A young one may have no labels only because they come late.
func (w *waveWatch) addPaces(to map[fleet.LineID]rollout.Pace) {
	for line, pace := range w.paces(w.tickedAt) {
		if pace.Defects > 0 || w.soaked >= sampleEvery {
			to[line] = pace
		}
	}
}

// paces returns each line's recent rates, or nil if it is too early to tell.
func (w *waveWatch) paces(now time.Duration) map[fleet.LineID]rollout.Pace {
	if len(w.samples) == 0 || now-w.samples[0].at < time.Second {
		return nil
	}
	hours := (now - w.samples[0].at).Hours()
	rate := func(n int64) float64 { return float64(int64(float64(max(0, n))/hours*100)) / 100 }
	paces := make(map[fleet.LineID]rollout.Pace, len(w.sums))
	for line, s := range w.sums {
		before := w.samples[0].sums[line]
		paces[line] = rollout.Pace{Parts: rate(s.judged - before.judged), Defects: rate(s.defects - before.defects)}
	}
	return paces
}
