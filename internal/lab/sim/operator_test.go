package sim

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// operate does one thing that an operator might.
func (w *world) operate() {
	h := w.hq
	active := h.state().Active()
	switch {
	case w.chance(0.15):
		w.askReplica()
		return
	case !h.up:
		return
	case w.chance(0.1):
		w.changeTokens()
		return
	}
	if len(active) == 0 {
		pick(w, []func(){w.startRollout, w.startRollout, w.startRollout, w.startRollout, w.rollBack, w.decideLocally})()
		return
	}
	v := pick(w, active).Version
	pick(w, []func(){
		w.startRollout,
		w.rollBack,
		w.decideLocally,
		func() { h.command(rollout.Rollback{Version: v}) },
		func() { h.command(rollout.Cancel{Version: v}) },
		func() { h.command(rollout.Pause{Version: v}) },
		func() { h.command(rollout.Resume{Version: v}) },
		func() { h.command(rollout.Advance{Version: v}) },
		func() { h.command(rollout.Advance{Version: v}) },
		func() { h.command(rollout.Advance{Version: v}) },
		func() { h.command(rollout.Excuse{Version: v, Scope: fleet.Scope(pick(w, w.nodes()).ID)}) },
	})()
}

func (w *world) startRollout() {
	v := plan.Version(fmt.Sprintf("v%d", w.hq.versions))
	if r := w.hq.state().Rollouts[v]; r == nil || r.Phase != api.Cancelled || w.chance(0.5) {
		v = w.hq.publish()
	}
	line := pick(w, w.nodes()).ID.Line()
	waves := pick(w, []string{
		`{on: ["*"]}`,
		fmt.Sprintf(`{on: [%s]}`, line.Plant()),
		fmt.Sprintf(`{on: [%s]}, {on: ["*"]}`, line),
		fmt.Sprintf(`{on: [%s], shadow: true}, {on: [%s]}, {on: ["*"]}`, line, line.Plant()),
	})
	text := fmt.Sprintf("version: %s\nwaves: [%s]\ngate: {min_soak: 1s, min_recall: 0.9, max_recall_drop: %s}\n", v, waves, pick(w, []string{"off", "0.02"}))
	spec, err := rollout.ParseSpec("rollout.yaml", []byte(text))
	if err != nil {
		w.fail("%v", err)
		return
	}
	w.hq.command(rollout.Start{Spec: spec})
}

func (w *world) rollBack() {
	versions := slices.Sorted(maps.Keys(w.hq.state().Models))
	c := rollout.Rollback{Version: pick(w, versions)}
	if v := pick(w, w.nodes()).serving(); v != "" && w.chance(0.7) {
		c.Version = v
	}
	if c.Version == "v1" || w.chance(0.2) {
		c.To = pick(w, append(versions, w.hq.publish()))
	}
	w.hq.command(c)
}
