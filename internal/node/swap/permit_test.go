package swap

import (
	"testing"

	"kestrel/internal/plant/poll"
)

// No time passes here, so only the permission can end the wait.
func TestAnOperatorsWordAtAnAgentStartsANodeAtOnce(t *testing.T) {
	s := serving(t, twoSlots)
	s.node = New(s.now, self, 2, 2, s.disk)
	s.step()
	s.loads("v1")
	view := poll.View{Epoch: s.plan.Epoch}
	s.hear(poll.Answer{View: view}, nil)
	s.serves("")

	s.hear(poll.Answer{View: view, Permit: s.node.awaits()}, nil)
	s.serves("v1")
}
