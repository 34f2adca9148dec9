package rollout

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// takeLines settles what each of the plant's lines runs. known is the plant as HQ had it before the merge, or nil.
func (m merger) takeLines(known *fleet.Plant) {
	m.takePromotions()
	moved := m.takeGood(known)
	for _, r := range m.Active() {
		if r.Since <= m.parted {
			m.catchUp(r)
		} else {
			m.spare(r, moved)
		}
	}
	for _, theirs := range m.plan.Rollouts {
		m.cancelForgotten(theirs)
	}
	m.widenRollbacks()
}

// takePromotions finishes the rollouts that the plan shows to have passed.
func (m merger) takePromotions() {
	why := fmt.Sprintf("it had passed every wave, as the plan of %s shows", m.plan.Plant)
	for _, line := range m.plan.Lines {
		for _, good := range line.Good {
			if m.IsWithdrawn(good.Version) {
				continue
			}
			switch r := m.Rollouts[good.Version]; {
			case r == nil || !sameRun(r.Release, good):
			case r.Phase.Active() && r.Since <= m.parted:
				m.promote(*r, why, nil)
			case r.Phase == api.Cancelled:
				m.end(*r, api.Done, why)
			}
			if model := m.Models[good.Version]; !model.Proven || model.Stopgap {
				model.Proven, model.Stopgap = true, slices.Contains(m.plan.Stopgaps, good.Version)
				m.saveModel(model)
			}
		}
	}
}

// takeGood gives the plant's good versions to each line that runs one which HQ does not have there, and returns those
// lines. On any other line only HQ has changed, so its word stands.
func (m merger) takeGood(known *fleet.Plant) map[fleet.LineID]bool {
	moved, overruled := map[fleet.LineID]bool{}, map[fleet.LineID]string{}
	for _, line := range m.plan.Lines {
		theirs, ours := m.usable(m.plan.Plant, line.Good), m.Fallbacks(line.ID)
		listed := known != nil && slices.ContainsFunc(known.Lines, func(l fleet.Line) bool { return l.ID == line.ID })
		if len(theirs) == 0 || listed && slices.Contains(ours, theirs[0]) {
			continue
		}
		moved[line.ID] = true
		if listed && len(ours) > 0 && ours[0].Version != theirs[0].Version {
			overruled[line.ID] = fmt.Sprintf("%s, where HQ had %s", theirs[0].Version, ours[0].Version)
		}
	}
	m.setGood(func(line fleet.Line) []plan.Release {
		if !moved[line.ID] {
			return m.Good[line.ID]
		}
		return m.newest(line.ID, m.plan.Line(line.ID).Good, nil)
	})
	for words, lines := range groupLines(m.Fleet, func(id fleet.LineID) string { return overruled[id] }) {
		m.detail("%s stays on %s", prose.Some(lines), words)
	}
	return moved
}

// catchUp brings a rollout that both histories have to where the plan shows it.
func (m merger) catchUp(r *Rollout) {
	for _, line := range m.plan.Lines {
		_, member := m.Targets[r.Version].Lines[line.ID]
		switch c := line.Candidate; {
		case c != nil && sameRun(c.Release, r.Release):
			if r.Spec.queues() && c.Wave > max(r.Wave(), canariesServe) && c.Wave < len(r.Spec.Waves) {
				// The gate chose that wave's plants, and one plan does not show which.
				m.end(*r, api.Cancelled, "cancelled because HQ had forgotten which plants it had reached: start its file again")
				return
			}
			if c.Wave > r.Wave() && c.Wave <= len(r.Spec.Waves) {
				m.begin(*r, c.Wave)
				return
			}
		case member && (c != nil || line.Prefetch != r.Version):
			m.end(*r, api.Cancelled, fmt.Sprintf("it had ended, as the plan of %s shows", m.plan.Plant))
			return
		}
	}
}

// spare takes lines out of a rollout that was started in the belief that they ran something else. If the plant's history
// has used the rollout's epoch too, all of its lines go, since their counts would mix with those of another rollout.
func (m merger) spare(r *Rollout, moved map[fleet.LineID]bool) {
	targets := *m.Targets[r.Version]
	var lines []fleet.LineID
	for _, line := range m.plan.Lines {
		if _, member := targets.Lines[line.ID]; member && (moved[line.ID] || r.Since <= m.plan.Epoch) {
			lines = append(lines, line.ID)
		}
	}
	if len(lines) == 0 {
		return
	}
	spared := among(lines)
	scopes := m.Fleet.Cover(spared)
	targets.Lines = overlay(targets.Lines, nil, lines...)
	targets.Required = slices.Clone(targets.Required)
	for i, nodes := range targets.Required {
		targets.Required[i] = without(nodes, func(n fleet.NodeID) bool { return spared(n.Line()) })
	}
	m.saveTargets(r.Version, &targets)
	next := *r
	next.Spec.Except = slices.Concat(r.Spec.Except, scopes)
	m.pause(next, fmt.Sprintf("paused because HQ had forgotten what %s had been through, and has left it out", prose.Some(scopes)))
	m.detail("paused the rollout of %s, and left out %s", r.Version, prose.Some(scopes))
}

// cancelForgotten records a rollout that only plants know. HQ lacks its file, so it cannot go on.
func (m merger) cancelForgotten(theirs plan.Rollout) {
	ours := m.Rollouts[theirs.Version]
	switch {
	case m.IsWithdrawn(theirs.Version), ours != nil && sameRun(ours.Release, theirs.Release) && ours.Since <= m.parted:
		return
	case ours != nil:
		again := *ours
		again.Again = true
		m.save(&again)
	default:
		on := []fleet.Scope{fleet.Scope(m.plan.Plant)}
		m.save(&Rollout{
			Release: theirs.Release, Spec: Spec{Version: theirs.Version, Gate: theirs.Criteria, Waves: []WaveSpec{{On: on}}},
			Phase: api.Cancelled, Why: "cancelled because HQ had forgotten it: start its file again",
			Again: true, Began: []plan.Epoch{m.Epoch}, Started: m.entry.Time, Ended: m.entry.Time,
		})
	}
	m.detail("cancelled the rollout of %s that %s was in, which HQ had forgotten", theirs.Version, m.plan.Plant)
}

// widenRollbacks makes a rollback wait for the plant, if it turns out to have had the version.
func (m merger) widenRollbacks() {
	plant := fleet.Scope(m.plan.Plant)
	widened := map[plan.Version]Withdrawal{}
	for v := range m.plan.Models {
		w, withdrawn := m.Withdrawn[v]
		if !withdrawn || slices.Contains(w.Exposed, fleet.Everything) || slices.Contains(w.Exposed, plant) {
			continue
		}
		inPlant := func(s fleet.Scope) bool { return plant.Covers(string(s)) }
		w.Exposed = append(without(w.Exposed, inPlant), plant)
		w.Confirmed = without(w.Confirmed, func(s fleet.Scope) bool { return inPlant(s) || s == fleet.Everything })
		w.Finished = 0
		widened[v] = w
	}
	if len(widened) > 0 {
		m.put(Patch{Withdrawn: widened})
	}
}
