package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

var traySchedules = flag.Uint64("tray-schedules", 6, "how many schedules TestRepeatingTrays runs")

// runTrays plays one schedule in which products come in repeating trays, each with a slot, while another name is broken for
// good. No machine fails, so its checks need no window: no part may go unjudged, and no stand-in's verdict unmarked.
func runTrays(seed uint64, log func(string, ...any)) *world {
	c := newCell(seed, log)
	products := []fleet.ModelName{"a", "b", "c"}[:2+c.IntN(2)]
	// One slot more is for the broken name.
	slots := len(products) + 1 + c.IntN(3)
	c.open("abcdefx", slices.Repeat([]int{slots}, 2+c.IntN(2))...)
	c.widens = true
	c.promote(products...)
	c.runSteadily(products...)
	c.sendTrays(c.between(4*time.Second, 18*time.Second), products...)
	for _, model := range products {
		c.failOnParts(c.line[0], model)
	}
	for step := range 8 {
		if step == 5 {
			c.breakForGood("x")
		}
		c.operateAmidTrays(pick(c.world, products))
		c.runFor(c.between(0, 30*time.Second))
	}
	var firsts []plan.Version
	for _, model := range products {
		firsts = append(firsts, plan.Version(model+"1"))
		for _, v := range slices.Backward(c.laterVersions(model)) {
			c.hq.command(rollout.Rollback{Version: v})
		}
	}
	c.awaitServing(plan.RollbackPromise, firsts...)
	return c.world
}

// breakForGood has a station ask for a name whose every load fails or hangs.
func (c *cell) breakForGood(model fleet.ModelName) {
	if v := plan.Version(model + "1"); c.chance(0.5) {
		c.fates[v] = fails
	} else {
		c.hung = append(c.hung, v)
	}
	c.startStation(model, time.Second)
}

// laterVersions returns the name's published versions but for the first, in order.
func (c *cell) laterVersions(model fleet.ModelName) (versions []plan.Version) {
	for number := 2; ; number++ {
		v := plan.Version(fmt.Sprint(model, number))
		if _, published := c.hq.state().Models[v]; !published && !c.hq.state().IsWithdrawn(v) {
			return versions
		}
		versions = append(versions, v)
	}
}

func (c *cell) operateAmidTrays(model fleet.ModelName) {
	n, v := pick(c.world, c.line), pick(c.world, c.laterVersions(model))
	switch c.IntN(7) {
	case 0:
		c.hq.command(rollout.Rollback{Version: v})
	case 1:
		c.decide(plan.Local{Kind: plan.OperatorRollback, Version: v})
	case 2:
		c.prepare(n, "d")
	case 3:
		c.announce("e", c.line...)
	case 4:
		c.failOnParts(c.line[0], model)
	case 5:
		if !slices.ContainsFunc(c.hq.state().Active(), func(r *rollout.Rollout) bool { return nameOf(r.Version) == model }) {
			c.rollOut(model, time.Second)
		}
	default:
		c.restartInOrder(n)
	}
}

// restartInOrder tells the node to stop, and starts it again once its line has let it.
func (c *cell) restartInOrder(n *node) {
	if !n.up {
		return
	}
	c.trace("%s: is told to stop", n.ID)
	n.rules.Quit(n.clock())
	n.step()
	boots := n.boots
	var look func()
	look = func() {
		if !n.up {
			c.seen["restart"]++
			n.revive()
		} else if n.boots == boots {
			c.after(time.Second, look)
		}
	}
	look()
}

// failOnParts has a promoted version fail on part after part, until the node leaves it.
func (c *cell) failOnParts(n *node, model fleet.ModelName) {
	d := n.orders.Duties[model]
	if r := c.hq.state().Rollouts[d.Version]; d.Fallback == "" || d.Rollout != 0 || r == nil || r.Phase != api.Done {
		return
	}
	c.trace("%s: %s fails on parts", n.ID, d.Version)
	c.witness(n, model).blind = d.Version
	for range 100 {
		if n.orders.Duties[model].Version == d.Version {
			n.rules.Track(model).Judged(n.clock(), d.Fallback, d.Version)
			n.step()
		}
	}
}

// checkStandIn holds a verdict of an older version, in the place of one that has failed on parts, to its mark.
func (c *cell) checkStandIn(n *node, model fleet.ModelName) {
	o, d := c.witness(n, model), n.orders.Duties[model]
	if o.blind == "" {
		return
	}
	versions := c.laterVersions(model)
	switch {
	case slices.Index(versions, d.Version) >= slices.Index(versions, o.blind), c.hq.state().IsWithdrawn(o.blind),
		n.orders.Save.Memory.Standing().Withdrawn(o.blind):
		o.blind = ""
	case d.Reinspect:
		c.seen["stand-in"]++
	default:
		c.fail("%s judges with %s in the place of %s, without reinspect", n.ID, d.Version, o.blind)
	}
}

func TestRepeatingTrays(t *testing.T) {
	t.Parallel()
	seen := playSchedules(t, *traySchedules, runTrays)
	for _, what := range []string{"rollback", "restart", "stand-in"} {
		if seen != nil && seen[what] == 0 {
			t.Errorf("no schedule had a %q, so its rules went untested", what)
		}
	}
}
