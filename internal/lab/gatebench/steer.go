package gatebench

import (
	"maps"
	"slices"
	"sync"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// steerStart gives the fleet a past, and chooses the kind of rollout.
func (w *world) steerStart(spec *rollout.Spec) {
	if w.random.IntN(2) == 0 {
		w.command(operator, rollout.Publish{Version: interim, Model: plan.Model{Digest: plan.Digest{3}, Size: 1}},
			rollout.Start{Spec: rollout.Spec{Version: interim, Gate: w.criteria, Waves: []rollout.WaveSpec{{On: []fleet.Scope{fleet.Everything}}}}})
		passes := rollout.Judgement{Rollout: w.hq.Rollouts[interim].Release, Wave: 1, Seq: w.hq.Seq, Decision: gate.Decision{Outcome: gate.Advance}}
		w.command(operator, passes, rollout.Rollback{Version: interim, To: [...]plan.Version{"", baseline}[w.random.IntN(2)]})
	}
	if w.random.IntN(4) == 0 {
		w.tune()
	}
	if w.random.IntN(2) == 0 {
		// With no shadow before it, only a hold keeps a later line from serving.
		rest := rollout.WaveSpec{On: []fleet.Scope{fleet.Everything}}
		for p := range plants {
			rest.Require = append(rest.Require, fleet.Scope(lineID(p, 0)))
		}
		spec.Waves = []rollout.WaveSpec{{On: []fleet.Scope{"p01/l01", "p02/l01"}}, rest}
	}
	if spec.Emergency = w.random.IntN(4) == 0; spec.Emergency {
		w.command(operator, rollout.Freeze{})
	}
}

// tune makes the candidate the baseline with another threshold in the later half of the plants.
func (w *world) tune() {
	overrides := map[plan.Version]map[fleet.Scope]string{baseline: nil, candidate: {}}
	for p := plants / 2; p < plants; p++ {
		overrides[candidate][fleet.Scope(plantID(p))] = "0.4"
	}
	s := *w.hq
	s.Models = maps.Clone(s.Models)
	for v, own := range overrides {
		m := s.Models[v]
		m.Needs.Tuning = api.Tuning{Base: plan.Digest{1}, Overrides: own}
		s.Models[v] = m
	}
	w.hq = &s
}

// steer now and then gives a command or raises a false alarm, and reports whether the wave is waived. The operator never
// vouches for a version where it is worse, and never takes that line out, so the gate has to find it.
func (w *world) steer() (waived bool) {
	const looksPerCommand = 6
	before := w.hq
	if w.random.IntN(3) == 0 {
		w.try(operator, rollout.Resume{Version: candidate})
		w.try(operator, rollout.Unfreeze{})
	}
	switch w.random.IntN(looksPerCommand) {
	case 0:
		w.steerOnce()
	case 1:
		w.steerFleet()
	}
	w.try(api.ByGate, rollout.OpenPlants{Rollout: w.release})
	if w.hq != before {
		w.obey()
	}
	return w.hq.Rollouts[candidate].Waived == w.wave
}

// mayPass reports whether no pause, freeze or window keeps the rollout in its wave.
func (w *world) mayPass(d gate.Decision) bool {
	r := w.hq.Rollouts[candidate]
	opening := w.hq.Opening(r, d.Evidence.Next, rollout.Clocks{Leader: clock(w.now)})
	return r.Phase == api.Running && opening.Wave > r.Wave() && opening.Allowed()
}

// everyThirdHour is the calendar of a plant that takes changes for one hour in three.
var everyThirdHour = sync.OnceValue(func() fleet.Calendar {
	file, err := fleet.Parse("fleet.yaml", []byte(`plants: [{id: p, lines: [{id: l, nodes: 2}], time_zone: UTC,
  windows: ["00:00-01:00", "03:00-04:00", "06:00-07:00", "09:00-10:00", "12:00-13:00", "15:00-16:00", "18:00-19:00", "21:00-22:00"]}]`))
	if err != nil {
		panic(err)
	}
	return file.Plants[0].Calendar
})

// steerFleet gives a command that names no line of the rollout.
func (w *world) steerFleet() {
	file := *w.hq.Fleet
	file.Plants = slices.Clone(file.Plants)
	p := &file.Plants[min(plants-1, w.random.IntN(plants+plants/2))] // a bad line is in the last
	switch roll := w.random.IntN(5); {
	case roll == 0:
		p.Calendar = everyThirdHour()
		w.try(operator, rollout.ApplyFleet{File: &file})
	case roll == 1 && len(p.Lines) == linesPerPlant:
		id := fleet.LineID(p.ID + "/unbuilt")
		p.Lines = append(slices.Clip(p.Lines), fleet.Line{ID: id, Nodes: []fleet.Node{{ID: fleet.NodeID(id + "/n1"), Maintenance: true}}})
		w.try(operator, rollout.ApplyFleet{File: &file, Initial: [...]plan.Version{baseline, candidate}[w.random.IntN(2)]})
	case roll == 2:
		w.try(operator, rollout.Rollback{Version: interim, To: candidate})
	case roll == 3:
		w.try(operator, rollout.Freeze{})
	case roll == 4:
		w.try(operator, rollout.Pause{Version: candidate})
	}
}

func (w *world) steerOnce() {
	line := lineID(w.random.IntN(plants), w.random.IntN(linesPerPlant))
	if canaries := w.hq.Targets[candidate].RequiredLines(1); len(canaries) > 0 && w.random.IntN(4) == 0 {
		line = canaries[w.random.IntN(len(canaries))]
	} else if w.bad.Kind() == "line" && w.random.IntN(3) == 0 {
		line = fleet.LineID(w.bad)
	}
	scope := fleet.Scope(line)
	if w.random.IntN(3) == 0 {
		scope = fleet.Scope(line.Plant())
	}
	sound := w.bad == "" || !scope.Covers(string(w.bad))
	var c rollout.Command
	switch roll := w.random.IntN(5); {
	case roll == 0:
		c = rollout.Excuse{Version: candidate, Scope: scope}
	case roll == 1:
		w.ring(gate.Charge{Scope: scope, Ground: plan.GroundSurge})
		return
	case roll == 2 && sound:
		c = rollout.Skip{Version: candidate, Scope: scope}
	case roll == 3 && sound:
		w.ring(gate.Charge{Scope: scope, Ground: plan.GroundSurge})
		c = rollout.Lift{Version: candidate, Scope: scope}
	case roll == 4 && (w.bad == "" || w.wave == 1):
		c = rollout.Advance{Version: candidate}
	default:
		return
	}
	w.try(operator, c)
}

// try gives a command that HQ may refuse, such as a skip of the last canary.
func (w *world) try(by string, c rollout.Command) {
	if next, _, err := w.hq.Enact(rollout.Request{By: by, Time: clock(w.now), Reason: "simulated", Command: c}); err == nil {
		w.hq, w.release = next, next.Rollouts[candidate].Release
	}
}
