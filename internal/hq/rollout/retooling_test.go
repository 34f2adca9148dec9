package rollout

import (
	"fmt"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// retooledUnheard has s1 good on p1/l1, which made knuckles with k1 and has not reported since.
func retooledUnheard(t *testing.T) *State {
	s := commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), publishFor("s1", "shaft"), publishFor("s2", "shaft"),
		ApplyFleet{File: linesFor(t, "knuckle"), Initial: "k1"}, ApplyFleet{File: linesFor(t, "shaft")})
	return ship(t, s, "s1", "p1")
}

func TestAPlanNamesTheVersionsOfALinesFormerProduct(t *testing.T) {
	promoted := retooledUnheard(t)
	rolledBack := commit(t, promoted, Rollback{Version: "s1"})
	fromRelease2 := *promoted
	fromRelease2.Retooling = nil
	for name, c := range map[string]struct {
		s    *State
		want string
	}{
		"after the promotion":         {promoted, "[k1]"},
		"after one of release 2":      {&fromRelease2, "[k1]"},
		"after the rollback":          {rolledBack, "[k1]"},
		"with the old tags again":     {commit(t, rolledBack, ApplyFleet{File: linesFor(t, "knuckle")}), "[]"},
		"after a slip in the new tag": {commit(t, promoted, ApplyFleet{File: linesFor(t, "shaf")}), "[]"},
	} {
		if got := fmt.Sprint(c.s.Plan("p1").Lines[0].Former); got != c.want {
			t.Errorf("%s they are %s, want %s", name, got, c.want)
		}
	}
}

func TestARollbackNamesALineThatIsLeftWithItsFormerProductAndToMovesIt(t *testing.T) {
	s := retooledUnheard(t)
	says(t, s, Rollback{Version: "s1"}, nil, "its verdicts are marked, except on nodes of release 2 or older: name one with kestrel rollback s1 --to VERSION")
	to := Rollback{Version: "s1", To: "s2"}
	wantServes(t, commit(t, s, to), "s2", "p1/l1")
	wantServes(t, commit(t, s, Rollback{Version: "s1"}, to), "s2", "p1/l1")
}

func TestAVersionThatALinePassedOverDoesNotStandBetweenItAndItsFormerProduct(t *testing.T) {
	s := retooledUnheard(t)
	s = commit(t, s, PassedOver{Version: "s1", Since: s.Good["p1/l1"][0].Since, Lines: []fleet.LineID{"p1/l1"}})
	if former := s.Plan("p1").Lines[0].Former; fmt.Sprint(former) != "[k1]" || s.LeftWithFormer("p1/l1") {
		t.Errorf("a line that its references keep on k1 is to mark the verdicts of %v", former)
	}
	s = says(t, ship(t, s, "s2", "p1"), Rollback{Version: "s2"}, nil, "its verdicts are marked, except on nodes of release 2 or older: name one with kestrel rollback s2 --to VERSION")
	wantServes(t, s, "k1", "p1/l1")
	wantServes(t, commit(t, s, Rollback{Version: "s2", To: "s1"}), "s1", "p1/l1")
}

func TestARollbackSaysThatAFormerProductsVersionServesUntilItsToHasLoaded(t *testing.T) {
	says(t, retooledUnheard(t), Rollback{Version: "s1", To: "s2"}, nil, "will serve k1 until s2 has loaded")
}
