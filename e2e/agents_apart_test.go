package e2e

import (
	"testing"

	"kestrel/internal/config"
)

func TestOneCopyCrossesTheLinkWhileOnlyNodesReachBothAgents(t *testing.T) {
	if inVirtualTime(t, TestOneCopyCrossesTheLinkWhileOnlyNodesReachBothAgents) {
		return
	}
	r := up(t, setup{fleet: onePlant + slowLink})
	r.publishSized("v2", goodModel, 2*slowModel)
	// Each agent looks for the other at a camera port.
	for i, agent := range []string{"p01/site/1", "p01/site/2"} {
		r.reconfigure(agent, func(c *config.Machine) { c.Agents[1-i] = r.config("p01/l01/n1").Camera })
	}
	r.kill("p01/site")
	r.boot("p01/site")
	before := r.link("p01").BytesToPlant
	r.start("v2", atOnce+neverPassingGate)
	r.await(func() error { return r.hasOnDisk("p01", "v2") })
	r.crossedOnce(before, 2*slowModel)
}
