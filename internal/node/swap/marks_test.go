package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestANodeCapsItsMarksOnlyWhileEveryAgentThatAnswersSaysSo(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	s.promote()
	ours := poll.Comparison{Version: "v3", Since: s.plan.Lines[0].Good[0].Since, Baseline: "v2"}
	says := func(agent int, mayCap ...poll.Comparison) {
		s.node.Answered(s.now, s.node.Poll(s.now, agent), poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, MayCap: mayCap}, nil)
		s.step()
	}
	expect := func(after string, want Marking) {
		t.Helper()
		if d := s.orders.Duties[""]; d.Marking != want || s.node.Standing("").Uncapped != (want == MarkAll) {
			t.Errorf("after %s, the duty is %+v and the report %+v", after, d, s.node.Standing(""))
		}
	}
	expect("the promotion", MarkAll)
	says(0, poll.Comparison{Version: "v3", Since: ours.Since, Baseline: "v1"}, poll.Comparison{Version: "v2", Since: 2, Baseline: "v1"})
	says(1, ours)
	expect("an answer on other versions", MarkAll)
	says(0, ours)
	expect("both agents' answers", MarkHighest)
	if repeated := s.node.Poll(s.now, 1).Poll.MayCap; !slices.Contains(repeated, ours) {
		t.Errorf("the poll repeats %v, so its agent would not take the cap back at once", repeated)
	}
	says(1)
	expect("one agent's suspicion", MarkAll)
	s.wait(time.Minute)
	says(0, ours)
	expect("that agent's death", MarkHighest)
	if s.orders.Wake > s.now+time.Minute {
		t.Errorf("the node sleeps until %v", s.orders.Wake)
	}
	s.wait(time.Minute)
	expect("the other's death", MarkAll)
}

func TestARolloutThatComparesNothingMarksByLotUnderItsCap(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	if d := s.orders.Duties[""]; d.Marking != MarkAll {
		t.Errorf("with a comparison, the duty is %+v", d)
	}
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Candidate = new(*line.Candidate)
		line.Candidate.Unwatched = true
	})
	s.confirm()
	if d := s.orders.Duties[""]; d.Marking != MarkByLot || d.ReinspectCap != plan.DefaultMaxReinspect {
		t.Errorf("without one, the duty is %+v", d)
	}
}
