package gatebench

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// clock returns the plants' time at a second of the run.
func clock(second int) time.Time { return time.Unix(int64(1000*day+second), 0) }

// command commits what HQ's rules make of some commands. The plants get the result with the next sendPlans.
func (w *world) command(by string, commands ...rollout.Command) {
	w.hq = enact(w.hq, w.now, by, commands...)
}

// sendPlans gives each plant HQ's present plan. Its watch gets the candidate's terms from that, as a site agent's does.
func (w *world) sendPlans() {
	if w.epoch == w.hq.Epoch {
		return
	}
	w.epoch = w.hq.Epoch
	for _, p := range w.plants {
		if len(p.lines) == 0 {
			continue
		}
		m := &fence.Memory{Plan: w.hq.Plan(p.id)}
		releases := gate.Releases(m, "", nil)
		p.release = nil
		if i := slices.IndexFunc(releases, func(r *gate.Release) bool { return r.Since == w.release.Since }); i >= 0 {
			p.release = releases[i]
		}
		for _, l := range p.lines {
			l.held = m.Line(l.id).Held(w.release)
		}
	}
}

// ring is a plant's alarm.
func (w *world) ring(c gate.Charge) {
	plant, h := fleet.LineID(c.Scope).Plant(), plan.Hold{Version: candidate, Since: w.release.Since, Scope: c.Scope, Class: c.Class}
	h.Round = w.hq.Plan(plant).Round(h)
	w.command(api.ByPlant(plant), rollout.Heard{Plant: plant, Local: h.Local(c.Ground)})
}

// obeyVerdict has HQ record a watch's holds and lifts, and reports whether the version is withdrawn.
func (w *world) obeyVerdict(v gate.Verdict) bool {
	for _, c := range v.Holds {
		w.alarmed = true
		if c.Scope == fleet.Everything {
			w.command(api.ByGate, rollout.HoldFleet{Release: w.release, Class: c.Class, Ground: c.Ground, Seq: w.hq.Seq})
		} else {
			w.ring(c)
		}
	}
	if len(v.Lifts) > 0 {
		w.command(api.ByGate, rollout.LiftHolds{Version: candidate, Holds: v.Lifts})
	}
	return v.Withdraw != nil
}

// judgePlants lets each plant act on its own evidence, and reports whether one withdraws the version.
func (w *world) judgePlants() (withdrawn bool) {
	age := w.now >= w.agedAt+5*minute
	if age {
		w.agedAt = w.now
	}
	for _, p := range w.plants {
		if p.release == nil {
			continue
		}
		if age {
			p.watch.Age(clock(w.now))
		}
		v := p.watch.Judge(p.release, clock(w.now-1))
		w.capped = w.capped || slices.ContainsFunc(p.lines, func(l *line) bool { return w.worse(l) && slices.Contains(v.MayCap, l.id) })
		withdrawn = w.obeyVerdict(v) || withdrawn
	}
	w.sendPlans()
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
