package tracker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
)

// hopeless is the time past which a stratum is said to be unable to decide.
const hopeless = 7 * 24 * time.Hour

// supply is the labelled defects that a line, a plant or the whole gets in one wave.
type supply struct {
	perHour float64
	// since is the first wave whose labels count.
	since int
	// own is the second at which its slowest line has ruled out a gross loss.
	own float64
}

// timeline works out when each wave would end, for a candidate as good as the baseline. A scope passes once its labels
// have come in for long enough, which may be before its own wave.
type timeline struct {
	*forecast
	waves []gate.Wave
	// began has the second at which each wave so far begins. A wave of unknown length counts as its soak.
	began []float64
	// awaited has, for each scope that a wave has waited for, the wave since which its labels counted then.
	awaited map[fleet.Scope]int
	// admitted counts the plants that have left the queue.
	admitted int
	progress
	// inStrata and inWhole add up the labelled defects that the waves wait for. The same labels count for both.
	inStrata, inWhole int
}

// estimate fills in the labelled defects and the time that each wave still needs, and returns those of all.
func (f *forecast) estimate(r *rollout.Rollout, done progress) api.Estimate {
	t := timeline{forecast: f, waves: f.s.GateWaves(r, f.targets), began: []float64{0}, awaited: map[fleet.Scope]int{}, progress: done}
	known := true
	for i, wave := range t.waves {
		if i+1 < done.wave {
			t.began = append(t.began, 0)
			continue
		}
		soak := r.Spec.Soak(i + 1)
		if i+1 == done.wave {
			soak = max(0, soak-done.soaked)
		}
		soaked := t.began[i] + soak.Seconds()
		ends := soaked
		if !wave.Probe {
			ends = max(ends, t.labelsDone(i+1))
		}
		if math.IsInf(ends, 1) {
			ends, known = soaked, false
		} else {
			f.Waves[i].Seconds = new(math.Round(ends - t.began[i]))
		}
		t.began = append(t.began, ends)
	}
	all := api.Estimate{Defects: max(t.inStrata, t.inWhole), Disagreement: f.disagreement}
	if known {
		all.Seconds = new(math.Round(t.began[len(t.waves)]))
	}
	return all
}

// labelsDone returns the second at which the wave has the labels that it needs, which is infinite if nothing tells.
func (t *timeline) labelsDone(wave int) (done float64) {
	supplies := t.supplies(wave)
	due := func(scope fleet.Scope) bool { return t.awaited[scope] != supplies[scope].since }
	await := func(scope fleet.Scope, needed int) (defects int) {
		s := supplies[scope]
		t.awaited[scope] = s.since
		if defects = t.lacks(scope, s.since, needed); defects == 0 {
			return 0
		}
		t.checkPace(wave, scope, defects, s.perHour)
		seconds := float64(defects) / s.perHour * time.Hour.Seconds()
		if o := gate.AfterAWeek(t.criteria, scope, t.disagreement, s.perHour, supplies[fleet.Everything].perHour); o.Short && s.perHour > 0 {
			t.warnOfScarcity(wave, scope, o)
			if o.Relaxed && t.criteria.RelaxWhenScarce && t.criteria.MinRecall == nil {
				seconds = hopeless.Seconds()
			}
		}
		done = max(done, t.began[max(0, s.since-1)]+seconds)
		return defects
	}
	strata := slices.DeleteFunc(t.strata(wave, supplies), func(scope fleet.Scope) bool { return !due(scope) })
	each, inStrata, whole := gate.Needed(t.criteria, t.disagreement, len(strata))
	for _, scope := range strata {
		t.inStrata += await(scope, each) * inStrata / max(1, each*len(strata))
		done = max(done, supplies[scope].own)
	}
	t.Waves[wave-1].Defects = inStrata
	if due(fleet.Everything) {
		t.inWhole += await(fleet.Everything, whole)
		t.Waves[wave-1].Defects = max(inStrata, whole)
	}
	return done
}

// strata returns the lines or plants whose labels the wave waits for. Plants that queue in shadow are taken fastest first.
func (t *timeline) strata(wave int, supplies map[fleet.Scope]supply) (scopes []fleet.Scope) {
	queues := t.waves[0].Probe && !t.waves[wave-1].Shadow
	var queue []fleet.Scope
	for _, p := range t.s.Fleet.Plants {
		if since := supplies[fleet.Scope(p.ID)].since; queues && since > 0 && t.waves[since-1].Shadow {
			queue = append(queue, fleet.Scope(p.ID))
		}
	}
	for _, s := range t.waves[wave-1].Strata {
		if !s.NoLabels && !slices.Contains(queue, s.Scope) {
			scopes = append(scopes, s.Scope)
		}
	}
	if !queues || wave == len(t.waves) {
		return scopes
	}
	speed := func(scope fleet.Scope) float64 {
		if s := supplies[scope]; t.awaited[scope] != s.since {
			return s.perHour
		}
		return math.Inf(1)
	}
	slices.SortStableFunc(queue, func(a, b fleet.Scope) int { return cmp.Compare(speed(b), speed(a)) })
	if t.admitted += len(t.waves[wave].Strata); wave+1 < len(t.waves) {
		queue = queue[:min(t.admitted, len(queue))]
	}
	return append(scopes, queue...)
}

// supplies returns those of the lines that a wave has reached, of their plants and of the whole.
func (t *timeline) supplies(wave int) map[fleet.Scope]supply {
	supplies, perLine := map[fleet.Scope]supply{}, gate.NeededPerLine(t.criteria, t.disagreement)
	for line := range t.s.Fleet.Lines(fleet.Everything) {
		place, reached := t.targets.Lines[line.ID]
		if !reached || place.First > wave || t.s.Fleet.Plant(line.ID.Plant()).NoLabels {
			continue
		}
		rate := ownRate(rollout.Pace{Defects: t.defectRate(line.ID), Parts: t.paces[line.ID].Parts})
		own := t.began[place.First-1]
		if lacking := perLine - t.labelled[fleet.Scope(line.ID)]; lacking > 0 {
			own += float64(lacking) / rate * time.Hour.Seconds()
		}
		for _, scope := range [...]fleet.Scope{fleet.Everything, fleet.Scope(line.ID.Plant()), fleet.Scope(line.ID)} {
			s := supplies[scope]
			s.own = max(s.own, own)
			s.perHour += t.defectRate(line.ID)
			s.since = max(s.since, place.First)
			supplies[scope] = s
		}
	}
	if whole := supplies[fleet.Everything]; t.waves[0].Probe {
		whole.since = min(whole.since, 2)
		supplies[fleet.Everything] = whole
	}
	return supplies
}

func (f *forecast) defectRate(line fleet.LineID) float64 {
	if pace, measured := f.paces[line]; measured {
		return pace.Defects
	}
	return f.typical
}

func (f *forecast) checkPace(wave int, scope fleet.Scope, defects int, perHour float64) {
	switch hours := float64(defects) / perHour; {
	case !f.Measured || scope == fleet.Everything:
	case perHour == 0:
		f.warn("%s could never decide wave %d: it had no labelled defects when a rollout last measured it", scope, wave)
	case hours > hopeless.Hours():
		f.warn("%s would take %.0f days to decide wave %d: it needs %d labelled defects, and gets %.2g an hour", scope, hours/24, wave, defects, perHour)
	}
}

// warnOfScarcity says how a scope will stand after a week that has not brought the labels which its wave needs.
func (f *forecast) warnOfScarcity(wave int, scope fleet.Scope, o gate.Outlook) {
	who, shown, then := string(scope), fmt.Sprintf("only a loss of over %d%%", o.RulesOut), "a person must then decide"
	if scope == fleet.Everything {
		who = "all lines together"
	}
	if o.RulesOut == 100 {
		shown = "no loss at all"
	}
	switch {
	case o.Relaxed && f.criteria.RelaxWhenScarce:
		then = "the file settles for that"
	case o.Relaxed:
		then += ", unless the file says 'scarce_defects: relax'"
	}
	f.warn("in wave %d, a week's labels of %s would rule out %s: %s", wave, who, shown, then)
}
