package node

import (
	"testing"

	"kestrel/internal/plant/linewatch"
)

// Only the answers bring a node an alarm, and only its calls bring that to an agent that was off.
func TestAnIdleNodeCallsItsAgentsInEveryRound(t *testing.T) {
	n, known := &node{}, guidances{"bore": {Failures: []linewatch.Entry{{ID: "failed"}}}, "retired": {}}
	for round := range 3 {
		if due := n.takeCounts(known); len(due) != 2 {
			t.Errorf("in round %d it sends %+v, want the default name's counts and those of bore", round, due)
		}
	}
}
