package swap

import (
	"testing"

	"kestrel/internal/plant/poll"
)

func TestTheAnswerToAPollWithAnOldStatementIsNotRead(t *testing.T) {
	s := onV2(t)
	old := s.node.Poll(s.now, 0)
	s.try("v3")
	answer := poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, Sender: "p01/site/9"}
	if s.node.Answered(s.now, old, answer, nil) || s.node.agents[0].name == answer.Sender {
		t.Error("the node has read an answer that rests on what it no longer says")
	}
	if !s.node.Answered(s.now, s.node.Poll(s.now, 0), answer, nil) {
		t.Error("the node does not read the answer to its present statement")
	}
}
