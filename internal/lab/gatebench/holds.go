package gatebench

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// since is the epoch at which the candidate's rollout began.
const since plan.Epoch = 1

// clock returns the plants' time at a second of the run.
func clock(second int) time.Time { return time.Unix(int64(1000*day+second), 0) }

// release returns how the candidate stands in a plant.
func (w *world) release(p *plant) *gate.Release {
	r := &gate.Release{Plant: p.id, Version: candidate, Since: since, Classes: []string{other, rare}}
	if w.wave > 0 {
		r.Running = &w.criteria
	}
	for _, l := range p.lines {
		r.Lines = append(r.Lines, gate.LineTerms{ID: l.id, Baseline: incumbent, AllowedLoss: gate.AllowedLoss(w.criteria)})
	}
	r.Holds, r.Lifted = w.holdsIn(fleet.Scope(p.id))
	return r
}

// holdsIn returns the holds of the fleet, and those within a plant if the scope is one.
func (w *world) holdsIn(scope fleet.Scope) (standing, lifted []plan.HoldRecord) {
	for _, h := range w.holds {
		switch {
		case h.Scope != fleet.Everything && (scope == fleet.Everything || !scope.Covers(string(h.Scope))):
		case h.Ended == 0:
			standing = append(standing, h)
		default:
			lifted = append(lifted, h)
		}
	}
	return standing, lifted
}

func (w *world) standing() []plan.HoldRecord {
	return slices.DeleteFunc(slices.Clone(w.holds), func(h plan.HoldRecord) bool { return h.Ended != 0 })
}

// obeyVerdict holds and lifts as HQ and the nodes would by the next step, and reports whether the version is withdrawn.
func (w *world) obeyVerdict(v gate.Verdict) bool {
	for _, c := range v.Holds {
		w.hold(c.Scope, c.Class, c.Ground)
	}
	for _, h := range v.Lifts {
		w.epoch++
		w.holds = slices.DeleteFunc(w.holds, func(old plan.HoldRecord) bool { return old.Hold == h && old.Ended != 0 })
		w.holds[slices.IndexFunc(w.holds, func(old plan.HoldRecord) bool { return old.Hold == h })].Ended = w.epoch
		w.markHeld()
	}
	return v.Withdraw != nil
}

func (w *world) hold(scope fleet.Scope, class string, ground plan.Ground) {
	w.epoch++
	w.holds = append(w.holds, plan.HoldRecord{Hold: plan.Hold{Version: candidate, Since: since, Scope: scope, Class: class}, Ground: ground, Began: w.epoch})
	w.alarmed = w.alarmed || ground != plan.GroundUntried
	w.markHeld()
}

func (w *world) markHeld() {
	standing := w.standing()
	for _, p := range w.plants {
		for _, l := range p.lines {
			l.held = slices.ContainsFunc(standing, func(h plan.HoldRecord) bool { return h.Scope.Covers(string(l.id)) })
		}
	}
}

// judgePlants lets each plant act on its own evidence, and reports whether one withdraws the version.
func (w *world) judgePlants() (withdrawn bool) {
	age := w.now >= w.agedAt+5*minute
	if age {
		w.agedAt = w.now
	}
	for _, p := range w.plants {
		if len(p.lines) == 0 {
			continue
		}
		if age {
			p.watch.Age(clock(w.now))
		}
		withdrawn = w.obeyVerdict(p.watch.Judge(w.release(p), clock(w.now-1))) || withdrawn
	}
	return withdrawn
}

// anyLine reports whether the test holds for one of the lines.
func (w *world) anyLine(test func(*line) bool) bool {
	return slices.ContainsFunc(w.plants, func(p *plant) bool { return slices.ContainsFunc(p.lines, test) })
}

// pace sets the next stride to a share of the time so far, in whole steps. Only a twentieth of that may be over longStride.
func (w *world) pace(elapsed, share int) {
	w.stride = max(w.step, min(max(longStride, elapsed/20), hour, elapsed/share)/w.step*w.step)
}
