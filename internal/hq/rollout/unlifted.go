package rollout

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// AlarmsOn says where and why an alarm holds the version's files, also while no rollout or line has them.
func AlarmsOn(s *State, v plan.Version) (rows []api.Obstacle) {
	for _, h := range s.Holds {
		if h.Unanswered() && s.SameFiles(h.Version, v) && !s.IsWithdrawn(h.Version) && !s.IsWithdrawn(v) {
			rows = append(rows, api.Obstacle{Scope: h.Scope, Reason: fmt.Sprintf("%s %s", h.Version, h.Ground.Words(h.Class))})
		}
	}
	return rows
}

// sayWaveStillHeld tells whoever lifts a hold that the running rollout's alarms elsewhere may keep those lines waiting.
func (d *draft) sayWaveStillHeld(v plan.Version, lifted fleet.Scope) {
	r := d.Rollouts[v]
	if r == nil || !r.Phase.Active() || len(d.entry.Lifted) == 0 {
		return
	}
	var elsewhere []fleet.Scope
	for _, h := range d.Holds {
		if h.Unanswered() && h.Since == r.Since && !lifted.Covers(string(h.Scope)) && !slices.Contains(elsewhere, h.Scope) {
			elsewhere = append(elsewhere, h.Scope)
		}
	}
	if len(elsewhere) > 0 {
		d.detail("%s is still held on %s: while its wave waits for that, no line starts to serve it, not even on %s", v, prose.Some(elsewhere), lifted)
	}
}
