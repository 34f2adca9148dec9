package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// With 400 plants in the file, agents exchange as seldom as they ever do, and hold their counts back. Only p01 is built.
func TestAPlantOfALargeFleetShipsAndRollsBack(t *testing.T) {
	if inVirtualTime(t, TestAPlantOfALargeFleetShipsAndRollsBack) {
		return
	}
	text := "plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}, {id: l02, nodes: 2}]}\n"
	r := up(t, setup{fleet: text})
	var others []string
	for p := 2; p <= 400; p++ {
		text += fmt.Sprintf("  - {id: p%02d, lines: [{id: l01, nodes: 1}]}\n", p)
		others = append(others, fmt.Sprintf("p%02d", p))
	}
	r.run("fleet", "apply", r.file("large.yaml", text), "--initial", "v1")
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate+"except: ["+strings.Join(others, ", ")+"]\n")
	r.awaitServing("p01", "v2")
	r.advance("v2")
	r.run("rollout", "wait", "v2")
	r.rollBackAndWait("v2")
}
