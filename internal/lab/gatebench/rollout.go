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
	s.Paces = rollout.ByTrack[rollout.Pace]{"": {}}
	for _, p := range w.plants {
		for _, l := range p.lines {
			if !w.firstRollout {
				s.Paces[""][l.id] = rollout.Pace{Defects: l.defectRate * partsPerSecond * hour}
			}
		}
	}
	return enact(&s, rollout.Start{Spec: rollout.Spec{Version: candidate, Gate: w.criteria}})
}

// wholeRollout takes the realistic fleet through the waves that HQ's rules make, as its gate decides.
func wholeRollout(w *world) trial {
	s := w.start()
	if w.badCanary {
		w.bad = s.Rollouts[candidate].Spec.Waves[0].On[0]
	}
	w.reported = map[fleet.LineID]health.References{}
	for {
		r := s.Rollouts[candidate]
		w.obey(s, r)
		in := s.GateInput(r)
		in.References = w.reported
		end, decision := w.runRealWave(in, int(r.Spec.Soak(w.wave).Seconds()))
		if end.served = w.served; end.outcome != gate.Advance {
			return trial{paired: end}
		}
		for _, line := range decision.Untried {
			w.hold(fleet.Scope(line), "", plan.GroundUntried)
		}
		if decision.Untried = nil; w.wave == len(r.Spec.Waves) {
			return trial{paired: w.followLateLines(end)}
		}
		s = enact(s, rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: decision})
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

// obey gives every line what its plant's plan asks for in the rollout's wave.
func (w *world) obey(s *rollout.State, r *rollout.Rollout) {
	w.wave = r.Wave()
	for _, p := range w.plants {
		for i, planned := range s.Plan(p.id).Lines {
			l, c := p.lines[i], planned.Candidate
			if c == nil {
				continue
			}
			if l.share == 0 {
				l.loaded = w.now + loadTime
			}
			l.shadow, l.share = c.Shadow, 1-float64(len(c.Spared))/float64(len(planned.Nodes))
		}
	}
}

// runRealWave goes on until the gate ends the wave. No node is silent here, so only soak and scoring can hold it besides.
func (w *world) runRealWave(in gate.Input, soak int) (result ending, _ gate.Decision) {
	start, deadline := w.now, w.now+w.patience
	soaked := start + loadTime + soak
	for w.now < deadline {
		w.served = w.served || w.anyLine(w.servesBadly)
		if w.pace(w.now-start, 8); w.timed {
			w.pace(w.now-start, 25)
		}
		w.advance()
		scoring := w.scoreReferences(in.References) && !in.Waves[in.Wave-1].Probe
		proven := w.anyLine(func(l *line) bool { return w.reported[l.id].Outcome == health.ReferencesLoss })
		if proven && !w.outlastsPause {
			return w.end(gate.Pause), gate.Decision{} // only a person can let the line serve
		}
		switch d := w.look(&in); {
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
	return l.share > 0 && !l.shadow && !l.held && w.worse(l) && outcome != health.ReferencesScoring && (!outcome.Objects() || l.cleared)
}
