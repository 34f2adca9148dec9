package gatebench

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// rolloutShadow is the time at the start of a run whose parts stand for the version's rollout.
const rolloutShadow = 30 * minute

// afterPromotion returns a trial of the plants' watches and of HQ's. It counts from when the model turns bad.
func afterPromotion(uniform wave, seconds int) func(*world) trial {
	return func(w *world) trial {
		w.startEverywhere()
		w.pass(gate.Decision{Outcome: gate.Advance})
		if !w.realistic {
			w.widen(uniform)
		}
		w.wave = 0
		w.plants = slices.DeleteFunc(w.plants, func(p *plant) bool { return len(p.lines) == 0 })
		for _, p := range w.plants {
			for _, l := range p.lines {
				l.share, l.shadow = 1, true
			}
		}
		return trial{paired: w.watchUntil(seconds)}
	}
}

func (w *world) watchUntil(until int) ending {
	var heldAt, heldTime, allTime int
	end := func(outcome gate.Outcome) ending {
		e := w.end(outcome)
		if e.heldAfter = heldAt; heldAt == 0 && outcome == gate.RollBack {
			e.heldAfter = e.seconds
		}
		e.oracleAfter = w.oracleAfter
		e.heldShare = float64(heldTime) / float64(max(1, allTime))
		return e
	}
	for w.now < until {
		if w.now == w.soundUntil {
			w.defects, w.shipped = 0, 0
		}
		switch {
		case !w.realistic, w.everyStep:
			w.stride = w.step
		case w.now < w.soundUntil:
			w.stride = min(longStride, w.soundUntil-w.now)
		default:
			w.pace(w.now-w.soundUntil, 15)
		}
		w.anyLine(func(l *line) bool {
			if allTime += w.stride; l.held {
				heldTime += w.stride
			}
			return false
		})
		if w.realistic && w.now < rolloutShadow {
			w.wave = 1
		}
		w.advance()
		w.wave = 0
		w.askOracle()
		// A sound version is looked at every half hour, which can hide a brief alarm.
		if sound := w.now <= w.soundUntil || w.soundUntil == 0; sound && w.realistic && !w.everyStep && w.now%(30*minute) != 0 && len(w.hq.Standing()) == 0 {
			continue
		}
		if w.judgePlants() || w.realistic && len(w.plants) > 1 && w.judgeFleet() {
			return end(gate.RollBack)
		}
		if heldAt == 0 && w.now > w.soundUntil && !w.anyLine(func(l *line) bool { return w.worse(l) && !l.held }) {
			heldAt = w.now - w.soundUntil
		}
		if w.endsWhenHeld && heldAt > 0 && w.oracleAfter > 0 {
			break
		}
	}
	return end(gate.Wait)
}

// judgeFleet lets HQ act on what the plants may tell it, and reports whether it withdraws the version.
func (w *world) judgeFleet() bool {
	f := gate.Fleet{AllowedLoss: gate.AllowedLoss(w.criteria)}
	f.Holds, f.Lifted = w.hq.HoldsOn(w.release)
	f.Holds = slices.DeleteFunc(f.Holds, func(h plan.HoldRecord) bool { return h.Scope != fleet.Everything })
	for _, p := range w.plants {
		f.Plants = append(f.Plants, p.watch.Tallies(p.release))
	}
	defer w.sendPlans()
	return w.obeyVerdict(f.Judge())
}
