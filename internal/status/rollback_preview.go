package status

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fence"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/prose"
	"kestrel/internal/rollout"
)

// RollbackPreview is what withdrawing a version would do.
type RollbackPreview struct {
	Version plan.Version `json:"version"`
	// Withdrawn says that it has been done already.
	Withdrawn bool `json:"withdrawn"`
	// Serving counts the nodes whose latest report, however old, shows the version.
	Serving   int        `json:"serving"`
	Fallbacks []Fallback `json:"fallbacks,omitempty"`
	// Refused names the lines with a node that cannot swap, and Held covers those that would have no good version left.
	// Both would stay on the version until the line gets another node or a good version, or may stop.
	Refused []Obstacle    `json:"refused_lines,omitempty"`
	Held    []fleet.Scope `json:"held_lines,omitempty"`
	// Silent names the plants that may be running the version and would not hear of the rollback now.
	Silent []Obstacle `json:"silent_plants,omitempty"`
	// Details says what else would follow, as the audit history would.
	Details []string `json:"details,omitempty"`
}

// Fallback is the lines that would end up on one version.
type Fallback struct {
	To    plan.Version  `json:"to"`
	Lines int           `json:"lines"`
	On    []fleet.Scope `json:"on"`
}

// PreviewRollback says what withdrawing the version would do, or why it would be refused.
func (t *Tracker) PreviewRollback(s *rollout.State, v plan.Version, now time.Duration) (RollbackPreview, error) {
	t.follow(s)
	_, result, err := s.Decide(rollout.Request{Command: rollout.Rollback{Version: v}})
	p := RollbackPreview{Version: v, Withdrawn: s.IsWithdrawn(v), Details: result.Details}
	if err != nil || p.Withdrawn {
		return p, err
	}
	for _, plant := range s.Fleet.Plants {
		memory := fence.Memory{Plan: s.Plan(plant.ID), Locals: s.Locals[plant.ID]}
		touched := memory.Plan == nil || p.AddPlant(memory, func(id fleet.NodeID) bool { return t.node(id).Serving == v })
		if taken, _ := t.plant(plant.ID).newest(); touched && taken <= freshSince(s, now) {
			p.Silent = append(p.Silent, Obstacle{fleet.Scope(plant.ID), t.silence(string(plant.ID), taken, now)})
		}
	}
	return p, nil
}

// AddPlant adds the lines of a plant's plan, and reports whether any of them would have to leave the version.
// serves says whether a node was last heard to serve it.
func (p *RollbackPreview) AddPlant(memory fence.Memory, serves func(fleet.NodeID) bool) bool {
	plant, refused := memory.Plan, len(p.Refused)
	// The lines that would be held are listed under no version.
	moves := map[plan.Version][]fleet.Scope{}
	for _, line := range plant.Lines {
		before, serving := memory.Line(line.ID), 0
		var stuck []fleet.NodeID
		for _, n := range line.Nodes {
			if !serves(n.ID) {
				continue
			}
			if serving++; !line.CanSwap(n, plant.Settings) && !before.MayStop(p.Version) {
				stuck = append(stuck, n.ID)
			}
		}
		candidate, _ := before.Candidate()
		if serving == 0 && candidate.Version != p.Version && newest(before.Good()) != p.Version {
			continue
		}
		p.Serving += serving
		to := newest(memory.Line(line.ID, p.Version).Good())
		if to != "" && len(stuck) > 0 {
			p.Refused = append(p.Refused, Obstacle{fleet.Scope(line.ID), fmt.Sprintf("%s %s", prose.Some(stuck), health.LineMinimum.Words())})
			continue
		}
		moves[to] = append(moves[to], fleet.Scope(line.ID))
	}
	for _, to := range slices.Sorted(maps.Keys(moves)) {
		on := moves[to]
		if len(on) == len(plant.Lines) {
			on = []fleet.Scope{fleet.Scope(plant.Plant)}
		}
		p.addMove(to, len(moves[to]), on)
	}
	return len(moves) > 0 || len(p.Refused) > refused
}

func (p *RollbackPreview) addMove(to plan.Version, lines int, on []fleet.Scope) {
	i := slices.IndexFunc(p.Fallbacks, func(f Fallback) bool { return f.To == to })
	switch {
	case to == "":
		p.Held = append(p.Held, on...)
	case i < 0:
		p.Fallbacks = append(p.Fallbacks, Fallback{to, lines, on})
	default:
		f := &p.Fallbacks[i]
		f.Lines, f.On = f.Lines+lines, append(f.On, on...)
	}
}

func newest(good []plan.Release) plan.Version {
	if len(good) == 0 {
		return ""
	}
	return good[0].Version
}
