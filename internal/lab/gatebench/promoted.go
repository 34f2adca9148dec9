package gatebench

import (
	"slices"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/health"
)

// report is the plants' totals at one moment after promotion.
type report struct {
	at    int
	total health.Tally
}

// afterPromotion returns a trial of the plants' watches and of HQ's. It counts from when the model turns bad.
//
// The plants share only the spells, so they run one after the other, each until the earliest alarm so far, and HQ's watch
// then takes their reports. That keeps a run's memory small. The last plant goes first, since a case makes that one bad.
func afterPromotion(uniform wave, seconds int) func(*world) trial {
	return func(w *world) trial {
		if !w.realistic {
			w.widen(uniform)
		}
		w.wave = 0
		all := slices.DeleteFunc(w.plants, func(p *plant) bool { return len(p.lines) == 0 })
		earliest, until, spells := ending{}, seconds, w.random.Uint64()
		var reports []report
		for _, p := range slices.Backward(all) {
			w.plants, w.now, w.late = []*plant{p}, 0, nil
			w.beginSpells(spells)
			for i := range w.pending {
				w.pending[i] = w.pending[i][:0]
			}
			if w.watchUntil(p, until, &reports) {
				earliest, until = w.end(gate.RollBack), w.now
			}
			p.watch = gate.Watch{}
		}
		if !w.realistic || w.omits == noFleetWatch {
			reports = nil
		}
		var hq gate.FleetWatch
		for _, r := range reports {
			if r.at < until && hq.Look(gate.RecallByClass(&r.total), time.Duration(r.at)*time.Second).Outcome == gate.RollBack {
				return trial{paired: ending{outcome: gate.RollBack, seconds: r.at - w.soundUntil}}
			}
		}
		return trial{paired: earliest}
	}
}

// watchUntil adds the plant's totals to the reports, and says whether its watch raises an alarm in time.
func (w *world) watchUntil(p *plant, until int, reports *[]report) bool {
	for _, l := range p.lines {
		l.share = 1
	}
	for i := 0; w.now < until; {
		if w.now == w.soundUntil {
			w.defects, w.shipped = 0, 0
		}
		if w.stride = w.step; w.realistic && (w.now < w.soundUntil || w.now >= w.soundUntil+fineFor) {
			w.stride = longStride
		}
		w.advance()
		if w.stride == longStride && w.now%hour != 0 && (w.soundUntil == 0 || w.now < w.soundUntil) {
			continue // a look runs the detectors again from the oldest late label, which is most of the work
		}
		if i == len(*reports) {
			*reports = append(*reports, report{at: w.now})
		}
		(*reports)[i].total.Add(new(gate.VersionTally(p.id, candidate, &p.watch)), 1)
		i++
		if p.watch.Loss() != nil {
			return true
		}
	}
	return false
}
