package swap

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestALineThatFallsBackToItsFormerProductMarksEveryVerdict(t *testing.T) {
	for name, rollBack := range map[string]func(*script){
		"HQ": func(s *script) {
			s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v2"}, line.Good[1:] })
			s.confirm()
		},
		"the plant": func(s *script) {
			s.hear(poll.Answer{Orders: plan.Orders{plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})}}, nil)
		},
	} {
		s := onV2(t)
		s.commit(func(_ *plan.Plan, line *plan.Line) { line.Former = []plan.Version{"v1"} })
		s.confirm()
		if d := s.orders.Duties[""]; d.Version != "v2" || d.Reinspect {
			t.Errorf("before the rollback by %s the node has the duty %+v", name, d)
		}
		rollBack(s)
		if d := s.orders.Duties[""]; d.Version != "v1" || !d.Reinspect {
			t.Errorf("after the rollback by %s the node has the duty %+v", name, d)
		}
	}
}

func TestACandidateThatIsAnOlderGoodVersionStartsOnlyWhenHQSays(t *testing.T) {
	s := onV2(t)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v1", Since: p.Epoch}, Wave: 1, Back: true}
	})
	for range 2 {
		a := s.confirmation()
		a.Starts = nil
		s.hear(a, s.plan)
	}
	s.serves("v2")
	s.confirm()
	s.serves("v1")
}

func TestAFormerProductsVersionIsMarkedWhileTheNextOneLoads(t *testing.T) {
	s := onV2(t)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		to := plan.Release{Version: "v3", Since: p.Epoch, Unwatched: true}
		p.Withdrawn, line.Good, line.Former = []plan.Version{"v2"}, []plan.Release{to, line.Good[1]}, []plan.Version{"v1"}
	})
	s.confirm()
	if d := s.orders.Duties[""]; d.Version != "v1" || !d.Reinspect {
		t.Errorf("the node has the duty %+v", d)
	}
}

func TestAFormerProductsVersionNeitherStandsInNorGivesSecondOpinions(t *testing.T) {
	s := onV2(t)
	if d := s.orders.Duties[""]; d.Fallback != "v1" || d.Second != "v1" {
		t.Fatalf("with one product the node has the duty %+v", d)
	}
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Former = []plan.Version{"v1"} })
	s.confirm()
	if d := s.orders.Duties[""]; d.Version != "v2" || d.Fallback != "" || d.Second != "" {
		t.Errorf("the node has the duty %+v", d)
	}
}

func TestTheReturnFromACancelledOlderVersionWaitsForNoWave(t *testing.T) {
	s := onV2(t)
	s.rollOut("v1")
	s.confirm()
	s.serves("v1")
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil })
	s.confirm()
	s.confirm()
	s.serves("v2")
}

func TestAFormerProductsVersionStampsNoPartOnceTheNodeHasLeftIt(t *testing.T) {
	s := onV2(t)
	if s.track().EpochFor("v1") == 0 {
		t.Fatal("with one product, v1 may not stamp a part that it had begun")
	}
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Former = []plan.Version{"v1"} })
	s.confirm()
	if epoch := s.track().EpochFor("v1"); epoch != 0 {
		t.Errorf("v1 may stamp under epoch %d", epoch)
	}
}

func TestARetiredNodeThatAwaitsItsTurnMarksAHeldVersion(t *testing.T) {
	s := onV2(t)
	s.lineMate = &poll.LineMate{}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Nodes = line.Nodes[1:]
		p.Holds = []plan.HoldRecord{{Hold: plan.Hold{Version: "v2", Since: line.Good[0].Since, Scope: "p01"}, Ground: plan.GroundRecall}}
	})
	s.confirm()
	if d := s.orders.Duties[""]; d.Version == "" || d.Version == "v2" && !d.Reinspect {
		t.Errorf("the node has the duty %+v", d)
	}
}
