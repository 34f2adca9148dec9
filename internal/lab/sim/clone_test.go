package sim

import (
	"maps"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// checkClone checks that restarts, old disks and late messages never make a node look cloned.
func (w *world) checkClone(r health.Node) {
	if r.Cloned && w.seen["clone"] == 0 {
		w.fail("%s is taken for a clone", r.ID)
	}
}

// cloneDisk starts a spare from a node's disk, and cuts the original off. The spare then obeys a rollback in its name.
func (w *world) cloneDisk() {
	// The timers that end the storm's faults would end this one early.
	w.runFor(3 * w.settings.HealthMaxAge)
	n := pick(w, w.nodes())
	bad := n.serving()
	if bad == "" || w.hq.state().IsWithdrawn(bad) || w.breach != "" {
		return
	}
	w.seen["clone"]++
	w.trace("%s: a spare starts from an image of its disk", n.ID)
	w.hq.command(rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: string(n.ID), Key: "key", Certified: true}}}))
	spare := &node{process: process{w: w, name: "the spare", plant: n.plant}, Node: n.Node}
	spare.disk.memory, spare.disk.models = n.disk.memory, maps.Clone(n.disk.models)
	spare.witness.showed, spare.witness.sent = map[plan.Version]time.Duration{}, map[reportID]moment{}
	spare.unwatched = true
	spare.start()
	// A simulated agent holds one poll for each name, so the original may have to give its own up first.
	w.runFor(poll.MaxPollWait + 2*window)

	n.side = 1
	for _, a := range n.plant.agents {
		a.up = false
		w.after(w.between(0, time.Second), a.revive)
	}
	w.changeLeader()
	w.runFor(3*w.settings.HealthMaxAge + time.Second)
	w.hq.command(rollout.Rollback{Version: bad, To: w.hq.publish()})
	for range 60 {
		w.runFor(time.Second)
		if r, err := w.hq.tracker.Rollback(w.hq.state(), bad, w.hq.clock()); err == nil && r.Done && n.serving() == bad {
			w.fail("the rollback of %s is done, and the original %s serves it", bad, n.ID)
		}
	}
}
