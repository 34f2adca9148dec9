package rollout

import "testing"

func TestAVersionThatRelease2PromotedKeepsTheLossThatItsFileAllowed(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "version: v2\nwaves: [{on: p1}]\ngate: {max_recall_drop: 0.2}"))
	want := s.Rollouts["v2"].AllowedLoss
	s.Rollouts["v2"].AllowedLoss = 0 // as release 2 recorded it
	s = pass(t, s, "v2")
	if got := s.Plan("p1").Lines[0].Good[0]; want == 0 || got.AllowedLoss != want || s.Good[""]["p1/l1"][0].AllowedLoss != 0 {
		t.Errorf("the plan has %+v, and is to allow a loss of %v", got, want)
	}
}
