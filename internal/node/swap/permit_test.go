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

func TestAPermissionToStopCoversNoOtherVersion(t *testing.T) {
	s := serving(t, oneSlot)
	s.lineMate = &poll.LineMate{}
	s.rollOut("v2")
	s.wait(poll.Window) // the link is cut, so the swap cannot begin
	s.hear(poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, Permit: s.node.awaits()}, nil)
	s.rollOut("v3")
	s.wait(askLater)
	s.serves("v1")
}
