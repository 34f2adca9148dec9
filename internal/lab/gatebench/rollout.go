package gatebench

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

const (
	incumbent, candidate plan.Version = "v1", "v2"
	// loadTime is how long a node takes to load the candidate, which is on its disk already.
	loadTime = 30
	// fineFor is how long a wave, or a loss after promotion, is followed step by step. After that, strides are long.
	fineFor = 3 * hour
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
	return enact(rollout.New("bench", plan.Digest{1}),
		rollout.Publish{Version: incumbent, Model: plan.Model{Digest: plan.Digest{1}, Size: 1}},
		rollout.Publish{Version: candidate, Model: plan.Model{Digest: plan.Digest{2}, Size: 1}},
		rollout.ApplyFleet{File: file, Initial: incumbent})
}

// enact applies commands that the bench has written itself, so a refusal is a bug in it.
func enact(s *rollout.State, commands ...rollout.Command) *rollout.State {
	for _, c := range commands {
		var err error
		if s, _, err = s.Enact(rollout.Request{By: "bench", Command: c}); err != nil {
			panic(err)
		}
	}
	return s
}

// start returns HQ's state once the rollout has begun. Unless it is the fleet's first, HQ knows each line's defect rate.
func (w *world) start() *rollout.State {
	s := *twoSlotFleet()
	if w.oneSlot {
		s = *oneSlotFleet()
	}
	s.Paces = map[fleet.LineID]rollout.Pace{}
	for _, p := range w.plants {
		for _, l := range p.lines {
			if !w.firstRollout {
				s.Paces[l.id] = rollout.Pace{Defects: l.defectRate * partsPerSecond * hour}
			}
		}
	}
	spec := rollout.Spec{Version: candidate, Gate: w.criteria}
	if w.omits == noFleetShadow {
		spec.Waves = canariesAlone(enact(&s, rollout.Start{Spec: spec}).Rollouts[candidate].Spec.Waves)
	}
	return enact(&s, rollout.Start{Spec: spec})
}

// wholeRollout takes the realistic fleet through the waves that HQ's rules make, as its gate decides.
func wholeRollout(w *world) trial {
	s := w.start()
	if w.badCanary {
		w.bad = s.Rollouts[candidate].Spec.Waves[0].On[0]
	}
	references := map[fleet.LineID]health.References{}
	var served bool
	for {
		r := s.Rollouts[candidate]
		w.obey(s, r)
		in := s.GateInput(r)
		in.References = references
		w.omit(&in, s.Targets[candidate])
		end, decision := w.runRealWave(in, int(r.Spec.Soak(w.wave).Seconds()))
		served = served || w.servesBadLine(references)
		if end.served = served; end.outcome != gate.Advance || w.wave == len(r.Spec.Waves) {
			return trial{paired: end}
		}
		s = enact(s, rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: decision})
	}
}

// obey gives every line what its plant's plan asks for in the rollout's wave.
func (w *world) obey(s *rollout.State, r *rollout.Rollout) {
	w.wave = r.Wave()
	for _, p := range w.plants {
		p.tripped = false
		for i, planned := range s.Plan(p.id).Lines {
			l, c := p.lines[i], planned.Candidate
			if c == nil {
				continue
			}
			if l.share == 0 {
				l.loaded = w.now + loadTime
			}
			l.tripped, l.shadow, l.share = false, c.Shadow, 1-float64(len(c.Spared))/float64(len(planned.Nodes))
		}
	}
}

// runRealWave goes on until the gate ends the wave. No node is silent here, so only soak and scoring can hold it besides.
func (w *world) runRealWave(in gate.Input, soak int) (result ending, _ gate.Decision) {
	start, look, deadline := w.now, w.now, w.now+w.patience
	soaked := start + loadTime + soak
	for w.now < deadline {
		if w.stride = w.step; w.now-start >= fineFor {
			w.stride = longStride
		}
		w.advance()
		scoring := w.scoreReferences(in.References) && !in.Waves[in.Wave-1].Probe
		if w.now < look {
			continue
		}
		if look = w.now + (w.now-start)/20; w.timed {
			look = w.now + (w.now-start)/100
		}
		switch d := w.look(&in); {
		case result.outcome == gate.Pause && d.Outcome == gate.RollBack:
			result.outcome = d.Outcome
			return result, d
		case w.oneSlot && d.Outcome == gate.Wait && len(in.Trips) > 0:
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

// servesBadLine reports whether the candidate gives verdicts on a line on which it is worse. Nodes wait for the references.
func (w *world) servesBadLine(references map[fleet.LineID]health.References) bool {
	return slices.ContainsFunc(w.plants, func(p *plant) bool {
		return slices.ContainsFunc(p.lines, func(l *line) bool {
			outcome := references[l.id].Outcome
			return l.share > 0 && !l.shadow && w.worse(l) && outcome != health.ReferencesScoring && outcome != health.ReferencesLoss
		})
	})
}
