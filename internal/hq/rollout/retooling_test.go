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

func TestAMergeKeepsTheMarksOnAFormerProductsVersion(t *testing.T) {
	backup := commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), publishFor("s2", "shaft"), ApplyFleet{File: linesFor(t, "knuckle"), Initial: "k1"})
	promoted := ship(t, commit(t, backup, publishFor("s1", "shaft"), ApplyFleet{File: linesFor(t, "shaft")}), "s1", "p1")
	restored := ways["restore"](t, backup)
	for name, s := range map[string]*State{
		"the plant has the rollback": mergeFrom(t, restored, commit(t, promoted, Rollback{Version: "s1"}), "p1"),
		"only HQ has it":             mergeFrom(t, commit(t, restored, publishFor("s1", "shaft"), Rollback{Version: "s1"}), promoted, "p1"),
	} {
		if former := fmt.Sprint(s.Plan("p1").Lines[0].Former); former != "[k1]" || !s.LeftWithFormer("p1/l1") {
			t.Errorf("where %s, the line is to mark the verdicts of %s", name, former)
		}
		wantServes(t, commit(t, s, Rollback{Version: "s1", To: "s2"}), "s2", "p1/l1")
	}
}

func TestAnEmptyHQKeepsTheMarksOnAFormerProductsVersion(t *testing.T) {
	promoted := retooledUnheard(t)
	for _, lost := range []*State{promoted, commit(t, promoted, Rollback{Version: "s1"})} {
		s := mergeFrom(t, ways["empty"](t, lost), lost, "p1")
		wantServes(t, s, lost.serves("p1/l1"), "p1/l1")
		again := mergeFrom(t, ways["empty"](t, s), s, "p1")
		for _, s := range []*State{s, again, commit(t, s, publishFor("k1", "knuckle"))} {
			if got := fmt.Sprint(s.Plan("p1").Lines[0].Former); got != "[k1]" {
				t.Errorf("the line serves %s, and its former product's versions are %s", s.serves("p1/l1"), got)
			}
		}
		// Only its files can show that the version is for the old tags.
		oldTags := commit(t, s, ApplyFleet{File: linesFor(t, "knuckle")})
		published := commit(t, oldTags, publishFor("k1", "knuckle"))
		if former := published.Plan("p1").Lines[0].Former; len(former) > 0 || published.Epoch == oldTags.Epoch {
			t.Errorf("with the old tags and the files, the plan of epoch %d, after %d, names %v", published.Epoch, oldTags.Epoch, former)
		}
	}
}

func TestAPlanOfRelease2IsOutdatedByAFormerProductAlone(t *testing.T) {
	s := retooledUnheard(t)
	if !s.OutdatesRelease2("p1") {
		t.Error("the plant would keep a plan that names no former product")
	}
	if commit(t, s, Rollback{Version: "s1"}, ApplyFleet{File: linesFor(t, "knuckle")}).OutdatesRelease2("p1") {
		t.Error("with the old tags again, the plant would get a new plan for nothing")
	}
	for _, r := range s.Plan("p1").Lines[0].Good {
		if r.AllowedLoss > 0 {
			t.Errorf("%s has an allowed loss, which outdates the plan by itself", r.Version)
		}
	}
}
