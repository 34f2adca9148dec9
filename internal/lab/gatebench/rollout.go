package gatebench

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

const (
	baseline, candidate plan.Version = "v1", "v2"
	// interim is shipped and rolled back before some steered rollouts.
	interim plan.Version = "v1b"
	// operator gives a person's commands.
	operator = "bench"
	// loadTime is how long a node takes to load the candidate, which is on its disk already.
	loadTime = 30
	// longestLate is how long a promoted version is followed on the lines that have yet to take it.
	longestLate = 16 * hour
)

// The states of HQ for the realistic fleet, before any rollout. One-slot nodes come in fours, so that lines split evenly.
var (
	twoSlotFleet = sync.OnceValue(func() *rollout.State { return found(fmt.Sprint(nodesPerLine)) })
	oneSlotFleet = sync.OnceValue(func() *rollout.State {
		return found("[{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, slots: 1}, {id: n4, slots: 1}]")
	})
)

func found(nodes string) *rollout.State {
	var text strings.Builder
	text.WriteString("plants:\n")
	for p := range plants {
		fmt.Fprintf(&text, "- id: %s\n  lines:\n", plantID(p))
		for l := range linesPerPlant {
			fmt.Fprintf(&text, "  - {id: l%02d, nodes: %s}\n", l+1, nodes)
		}
	}
	file, err := fleet.Parse("fleet.yaml", []byte(text.String()))
	if err != nil {
		panic(err)
	}
	return enact(rollout.New("bench", plan.Digest{1}), 0, operator,
		rollout.Publish{Version: baseline, Model: plan.Model{Digest: plan.Digest{1}, Size: 1}},
		rollout.Publish{Version: candidate, Model: plan.Model{Digest: plan.Digest{2}, Size: 1}},
		rollout.ApplyFleet{File: file, Initial: baseline})
}

// enact applies commands that the bench has written itself, so a refusal is a bug in it.
func enact(s *rollout.State, now int, by string, commands ...rollout.Command) *rollout.State {
	for _, c := range commands {
		var err error
		if s, _, err = s.Enact(rollout.Request{By: by, Time: clock(now), Reason: "simulated", Command: c}); err != nil {
			panic(err)
		}
	}
	return s
}

// start begins the rollout. Unless it is the fleet's first, HQ knows each line's defect rate.
func (w *world) start(waves ...rollout.WaveSpec) {
	s := *twoSlotFleet()
	if w.oneSlot {
		s = *oneSlotFleet()
	} else if w.mixed {
		s = *mixedFleet()
	}
	s.Paces = rollout.ByTrack[rollout.Pace]{"": {}}
	for _, p := range w.plants {
		for _, l := range p.lines {
			if !w.firstRollout {
				s.Paces[""][l.id] = rollout.Pace{Defects: l.defectRate * partsPerSecond * hour}
			}
		}
	}
	s.Runs.Current = 1 // as in an HQ that has opened
	w.hq = &s
	spec := rollout.Spec{Version: candidate, Gate: w.criteria, Waves: waves}
	if w.steered {
		w.steerStart(&spec)
	}
	w.command(operator, rollout.Start{Spec: spec})
	w.release = w.hq.Rollouts[candidate].Release
}

// startEverywhere begins a rollout of one wave, for a trial that chooses by itself which lines run the candidate.
func (w *world) startEverywhere() { w.start(rollout.WaveSpec{On: []fleet.Scope{fleet.Everything}}) }

// pass ends the wave. If it is the last, each line that nothing holds takes the version.
func (w *world) pass(d gate.Decision) {
	j := rollout.Judgement{Rollout: w.release, Wave: w.hq.Rollouts[candidate].Wave(), Seq: w.hq.Seq, Decision: d, Taken: map[fleet.LineID]plan.Epoch{}}
	for line := range w.hq.Targets[candidate].Lines {
		if !w.hq.HeldOn(line, w.release) && !slices.Contains(d.Untried, line) {
			j.Taken[line] = w.release.Since
		}
	}
	w.command(api.ByGate, j)
	w.sendPlans()
}

// wholeRollout takes the realistic fleet through the waves that HQ's rules make, as its gate decides.
func wholeRollout(w *world) trial {
	w.start()
	if w.badCanary {
		w.bad = w.hq.Rollouts[candidate].Spec.Waves[0].On[0]
	}
	w.reported = map[fleet.LineID]health.References{}
	for {
		r := w.hq.Rollouts[candidate]
		w.wave = r.Wave()
		w.obey()
		end, decision := w.runRealWave(int(r.Spec.Soak(w.wave).Seconds()))
		if end.served = w.served; end.outcome != gate.Advance {
			return trial{paired: end}
		}
		if w.pass(decision); w.hq.Rollouts[candidate].Phase == api.Done {
			plants := slices.Clone(w.plants)
			end = w.followLateLines(end)
			end.capped = w.followsMarks && end.outcome == gate.Advance && w.followMarks(plants)
			return trial{paired: end}
		}
	}
}

// followLateLines goes on after the promotion in the plants that still hold a line. A version that is worse only on lines
// that never take it does not count as passed.
func (w *world) followLateLines(end ending) ending {
	w.wave = 0
	for start := w.now; ; {
		w.served = w.served || w.anyLine(w.servesBadly)
		w.plants = slices.DeleteFunc(w.plants, func(p *plant) bool { return !slices.ContainsFunc(p.lines, func(l *line) bool { return l.held }) })
		if len(w.plants) == 0 {
			end.lastLine = w.now
			break
		}
		if w.now >= start+longestLate {
			break
		}
		w.pace(w.now, 30)
		if w.advance(); w.judgePlants() {
			end.outcome = gate.RollBack
			break
		}
	}
	if end.served = w.served; end.outcome == gate.Advance && w.bad != "" && !w.served {
		end.outcome = gate.Wait
	}
	return end
}

// followMarks runs the plants in which the promoted version is worse for up to a day, and reports whether they cap its marks there.
func (w *world) followMarks(plants []*plant) bool {
	w.plants = slices.DeleteFunc(plants, func(p *plant) bool { return !slices.ContainsFunc(p.lines, w.worse) })
	for end := w.now + day; w.now < end && !w.capped; {
		w.stride = longStride
		if w.advance(); w.judgePlants() {
			break
		}
	}
	return w.capped
}

// obey gives every line what its plant's plan asks for in the rollout's wave.
func (w *world) obey() {
	w.sendPlans()
	for _, p := range w.plants {
		for i, planned := range w.hq.Plan(p.id).Lines[:len(p.lines)] {
			l, c := p.lines[i], planned.Candidate
			w.served = w.served || planned.Good[0].Version == candidate && w.worse(l)
			if c == nil {
				l.share = 0
				continue
			}
			if l.share == 0 {
				l.loaded = w.now + loadTime
			}
			l.shadow, l.share = w.hq.Targets[candidate].Lines[l.id].Live > w.hq.Rollouts[candidate].WaveIn(p.id), 1-float64(len(c.FallbackKeepers))/float64(len(planned.Nodes))
		}
	}
}

// runRealWave goes on until the gate ends the wave. No node is silent here, so only soak and scoring can hold it besides.
func (w *world) runRealWave(soak int) (result ending, _ gate.Decision) {
	start, deadline := w.now, w.now+w.patience
	soaked := start + loadTime + soak
	for w.now < deadline {
		w.served = w.served || w.anyLine(w.servesBadly)
		if w.pace(w.now-start, 8); w.timed {
			w.pace(w.now-start, 25)
		}
		w.advance()
		waived := w.steered && w.steer()
		scoring := w.scoreReferences(w.reported) && !w.hq.Rollouts[candidate].Spec.Waves[w.wave-1].Probe
		proven := w.anyLine(func(l *line) bool { return w.reported[l.id].Outcome == health.ReferencesLoss })
		if proven && !w.outlastsPause {
			return w.end(gate.Pause), gate.Decision{} // only a person can let the line serve
		}
		switch d := w.look(&gate.Input{}); {
		case w.steered && (d.Outcome == gate.Wait || d.Outcome == gate.Advance) && !w.mayPass(d):
		case waived && d.Outcome == gate.Wait && len(d.Blocking) == 0:
			d.Outcome = gate.Advance
			return w.end(d.Outcome), d
		case result.outcome == gate.Pause && d.Outcome == gate.RollBack:
			result.outcome = d.Outcome
			return result, d
		case w.oneSlot && d.Outcome == gate.Wait && w.alarmed:
			return result, d // only a person ends the hold of a split line
		case result.outcome == gate.Pause, d.Outcome == gate.Wait:
		case d.Outcome == gate.Pause && w.outlastsPause:
			result, deadline = w.end(d.Outcome), w.now+longestPause
		case d.Outcome == gate.Advance && (w.now < soaked || scoring):
		default:
			return w.end(d.Outcome), d
		}
	}
	return result, gate.Decision{}
}

// servesBadly reports whether the candidate gives verdicts on the line, and is worse there. Nodes wait for the references.
func (w *world) servesBadly(l *line) bool {
	outcome := w.reported[l.id].Outcome
	return l.share > 0 && !l.shadow && !l.held && w.worse(l) && outcome != health.ReferencesScoring && !w.hq.Rollouts[candidate].BlockedByReferences(l.id, outcome)
}
