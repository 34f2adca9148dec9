package e2e

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
)

func TestAModelForOneProductLeavesTheOtherLinesAlone(t *testing.T) {
	if inVirtualTime(t, TestAModelForOneProductLeavesTheOtherLinesAlone) {
		return
	}
	r := up(t, setup{fleet: `plants:
  - {id: p01, tags: {product: shaft}, lines: [{id: l01, nodes: 3}, {id: l02, nodes: 2, tags: {product: knuckle}}]}
`})
	knuckle := goodModel
	knuckle.Tags = fleet.TagFilter{"product": {"knuckle"}}
	r.publish("v2", knuckle)
	refusal := r.exits(2, "rollout", "start", r.rolloutFile("v2", "waves: [{on: p01/l01}]\n")).stderr
	if !strings.Contains(refusal, "v2 is only for lines with product=knuckle") {
		t.Errorf("a shaft line was refused with %q", refusal)
	}
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("p01/l02", "v2")
	r.promote("v2")
	r.awaitParts("p01/l01", 40)
	r.neverServed("p01/l01", "v2", 0)
	if status := r.run("status", "product=knuckle").stdout; !strings.Contains(status, "2 nodes") || strings.Contains(status, "l01") {
		t.Errorf("the knuckle lines' status is:\n%s", status)
	}
}
