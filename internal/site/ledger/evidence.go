package ledger

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
)

// evidence holds the gate's watch of each model. It takes every part whatever the plan says, since a wiped agent may get parts before
// a plan. Its lock is never held during I/O. The zero value is ready.
type evidence struct {
	mu sync.Mutex
	// models has only those that have judged a part, or are being rolled out.
	models map[fleet.ModelName]*modelEvidence
	// shipped has the time on the plant's clock up to which each node has sent all of its records.
	shipped map[fleet.NodeID]time.Time
	// lifts has the holds that the labels had cleared at the last look.
	lifts []plan.Hold
	// reported has the releases whose counts last left the plant.
	reported        map[fleet.ModelName]reportedReleases
	reportedUnsaved bool
}

func (e *evidence) noteShipped(node fleet.NodeID, until time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.shipped == nil {
		e.shipped = map[fleet.NodeID]time.Time{}
	}
	e.shipped[node] = until
}

// modelEvidence is one model's watch.
type modelEvidence struct {
	gate.Watch
	// changed is the reading of clock.Now at its last part or label.
	changed time.Duration
	// touched says that changed is out of date. Reading the clock is too dear for each part.
	touched bool
	// told, totalled and judged say when its tallies, new totals and lifts were worked out.
	told, totalled, judged look
	tallies                []health.Tally
	// suspects is from the same look as tallies, so that HQ never has a node's loss without its name.
	suspects plan.Suspects
	lifts    []plan.Hold
	// variants and mayCap are from the same look as lifts.
	variants []health.VariantEvidence
	mayCap   map[fleet.LineID][]poll.Comparison
}

// look is what a watch's answer depends on, beside its counts.
type look struct {
	plan   *plan.Plan
	orders plan.Orders
	at     time.Duration
}

// restAfter is how long a model must have had no part or label for its watch to be asked only that often.
const restAfter = time.Minute

// due reports whether the watch must be asked again, and if so notes that it has been.
func (e *modelEvidence) due(last *look, model fleet.ModelName, m *fence.Memory) bool {
	now := clock.Now()
	if e.touched {
		e.changed, e.touched = now, false
	}
	rests := model != "" && last.at-e.changed > restAfter && now-last.at < restAfter
	if rests && last.plan == m.Plan && reflect.DeepEqual(last.orders, m.Orders) {
		return false
	}
	*last = look{m.Plan, slices.Clone(m.Orders), now}
	return true
}

// of needs e.mu.
func (e *evidence) of(model fleet.ModelName) *modelEvidence {
	if e.models == nil {
		e.models = map[fleet.ModelName]*modelEvidence{}
	}
	if e.models[model] == nil {
		e.models[model] = &modelEvidence{changed: clock.Now()}
	}
	return e.models[model]
}

// names returns the models whose watches may have something to say, in order. It needs e.mu.
func (e *evidence) names(p *plan.Plan) []fleet.ModelName {
	e.of("")
	for _, r := range p.Rollouts {
		if !r.Late {
			e.of(p.Models[r.Version].Name)
		}
	}
	return slices.Sorted(maps.Keys(e.models))
}

// update takes a change to one model's share of a part, as gate.Watch.Update does.
func (e *evidence) update(model fleet.ModelName, before, after gate.Observation) {
	e.mu.Lock()
	defer e.mu.Unlock()
	watch := e.of(model)
	watch.Update(before, after)
	watch.touched = true
}

// tidy ages the counts, and drops the trials that the plan, if there is one, shows to be over.
func (e *evidence) tidy(p *plan.Plan, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for model, watch := range e.models {
		watch.Age(now)
		over := map[gate.Trial]bool{}
		watch.Forget(func(t gate.Trial, epoch plan.Epoch) bool {
			if _, known := over[t]; !known && p != nil {
				over[t] = isOver(t, model, p) && !e.reported[model].has(t)
			}
			return over[t] && epoch <= p.Epoch // or this agent's plan is behind its nodes'
		})
	}
}

// tallies returns what may leave the plant of each release. Every name in it is one of the plan's.
func (e *evidence) tallies(m *fence.Memory, record gate.Totals) (all []health.Tally) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, model := range e.names(m.Plan) {
		watch := e.models[model]
		if watch.due(&watch.told, model, m) {
			watch.tallies, watch.suspects = nil, nil
			for _, r := range e.toReport(m, model) {
				watch.tallies = append(watch.tallies, slices.DeleteFunc(watch.Recorded(r.Release, record), r.omits)...)
				watch.suspects = append(watch.suspects, listedSuspects(m.Plan, watch.Suspects(r.Release))...)
			}
		}
		all = append(all, watch.tallies...)
	}
	return all
}

// decisions returns what the plant must do on its own evidence.
func (e *evidence) decisions(m *fence.Memory, now time.Time) (due []decision) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lifts = nil
	for _, model := range e.names(m.Plan) {
		watch := e.models[model]
		if watch.due(&watch.judged, model, m) {
			due = append(due, watch.decisions(m, gate.Releases(m, model, e.shipped), now)...)
		}
		e.lifts = append(e.lifts, watch.lifts...)
	}
	return due
}

func (e *modelEvidence) decisions(m *fence.Memory, all []*gate.Release, now time.Time) (due []decision) {
	e.lifts, e.variants, e.mayCap = nil, nil, map[fleet.LineID][]poll.Comparison{}
	for _, r := range all {
		v := e.Judge(r, now)
		for _, line := range r.Lines {
			if slices.Contains(v.MayCap, line.ID) {
				e.mayCap[line.ID] = append(e.mayCap[line.ID], poll.Comparison{Version: r.Version, Since: r.Since, Baseline: line.Baseline})
			}
		}
		if c := v.Withdraw; c != nil {
			// It names its line and class as a hold does.
			l, proof := holdOf(m.Plan, r, c), c.Proof
			if l.Class != c.Class {
				proof = health.Proof{}
			}
			due = append(due, decision{plan.Local{Kind: plan.CountsRollback, Version: r.Version, Line: l.Line, Class: l.Class, Ground: l.Ground}, c.Reason, proof})
			continue
		}
		if found := e.Variants(r, now); len(found.Passed)+len(found.Covered) > 0 {
			e.variants = append(e.variants, found)
		}
		for _, c := range v.Holds {
			due = append(due, decision{local: holdOf(m.Plan, r, &c), evidence: c.Reason})
		}
		e.lifts = append(e.lifts, slices.DeleteFunc(v.Lifts, func(h plan.Hold) bool { return !m.Plan.MayClear(r.Since, h) })...)
	}
	return due
}

// mayCap returns the comparisons in which each line could cap its marks at the last look.
func (e *evidence) mayCap() map[fleet.LineID][]poll.Comparison {
	e.mu.Lock()
	defer e.mu.Unlock()
	all := map[fleet.LineID][]poll.Comparison{}
	for _, model := range slices.Sorted(maps.Keys(e.models)) {
		for line, comparisons := range e.models[model].mayCap {
			all[line] = append(all[line], comparisons...)
		}
	}
	return all
}

// holdOf returns the decision that holds a release on a charge. A class that the plan lacks is a lab's free text, and stays in the plant.
func holdOf(p *plan.Plan, r *gate.Release, c *gate.Charge) plan.Local {
	h, ground := plan.Hold{Version: r.Version, Since: r.Since, Scope: c.Scope, Class: c.Class}, c.Ground
	if c.Class != "" && !slices.Contains(p.Site.Classes, c.Class) {
		h.Class, ground = "", plan.GroundUnlistedClass
	}
	h.Round = p.Round(h)
	return h.Local(ground)
}

// Lifts returns the holds of the plant and its lines that their labels have cleared. It never waits for the disk.
func (l *Ledger) Lifts() []plan.Hold {
	l.evidence.mu.Lock()
	defer l.evidence.mu.Unlock()
	return l.evidence.lifts
}

// Variants returns what the labels have shown of the versions' variants. It never waits for the disk.
func (l *Ledger) Variants() (all []health.VariantEvidence) {
	l.evidence.mu.Lock()
	defer l.evidence.mu.Unlock()
	for _, model := range slices.Sorted(maps.Keys(l.evidence.models)) {
		all = append(all, l.evidence.models[model].variants...)
	}
	return all
}

// memory returns the plan with the orders that stand beside it.
func (l *Ledger) memory(p *plan.Plan) *fence.Memory {
	m := &fence.Memory{Plan: p}
	if l.Orders != nil {
		m.Orders = l.Orders()
	}
	return m
}

// MarshalJSON implements json.Marshaler.
func (e *evidence) MarshalJSON() ([]byte, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	saved := map[fleet.ModelName][]byte{}
	for model, watch := range e.models {
		var err error
		if saved[model], err = watch.MarshalBinary(); err != nil {
			return nil, err
		}
	}
	return json.Marshal(saved)
}

// UnmarshalJSON replaces all that e has counted.
func (e *evidence) UnmarshalJSON(text []byte) error {
	var saved map[fleet.ModelName][]byte
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.models, e.lifts = nil, nil
	for model, data := range saved {
		if err := e.of(model).UnmarshalBinary(data); err != nil {
			return err
		}
	}
	return nil
}
