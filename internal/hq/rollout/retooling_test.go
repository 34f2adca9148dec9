package rollout

import (
	"fmt"
	"testing"

	"kestrel/internal/plan"
)

// retooling has s1 published for p1/l1, which made knuckles with k1 and now makes shafts.
func retooling(t *testing.T) *State {
	return commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), publishFor("s1", "shaft"), publishFor("s2", "shaft"),
		ApplyFleet{File: linesFor(t, "knuckle"), Initial: "k1"}, ApplyFleet{File: linesFor(t, "shaft")})
}

func TestAPlanNamesTheVersionsOfALinesFormerProduct(t *testing.T) {
	taken, passed := ship(t, retooling(t), "s1", "p1"), shipWithout(t, retooling(t), "s1", "p1/l1")
	for name, c := range map[string]struct {
		s    *State
		want string
	}{
		"before any promotion":        {retooling(t), "[]"},
		"after the promotion":         {passed, "[k1]"},
		"once the line has taken s1":  {taken, "[k1]"},
		"after the rollback":          {commit(t, taken, Rollback{Version: "s1", WithoutFallback: true}), "[k1]"},
		"after a slip in the new tag": {commit(t, taken, ApplyFleet{File: linesFor(t, "shaf")}), "[k1]"},
	} {
		if got := fmt.Sprint(c.s.Plan("p1").Lines[0].Former); got != c.want {
			t.Errorf("%s they are %s, want %s", name, got, c.want)
		}
	}
	wantTrack(t, passed, "p1/l1", "(s1) k1 offers s1")
	wantTrack(t, taken, "p1/l1", "s1 (k1)")
	wantTrack(t, commit(t, passed, ApplyFleet{File: linesFor(t, "knuckle")}), "p1/l1", "(s1) k1")
}

func TestARollbackNamesALineThatIsLeftWithItsFormerProductAndToMovesIt(t *testing.T) {
	s, to := ship(t, retooling(t), "s1", "p1"), Rollback{Version: "s1", To: "s2"}
	left := says(t, s, Rollback{Version: "s1", WithoutFallback: true}, nil, "its verdicts are marked: name one with kestrel rollback s1 --to VERSION")
	wantServes(t, commit(t, left, to), "s2", "p1/l1")
	wantServes(t, says(t, s, to, nil, "will serve k1 until s2 has loaded"), "s2", "p1/l1")
}
