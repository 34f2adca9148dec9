package swap

import (
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// hearOrder hands the node a stop order for v2.
func (s *script) hearOrder(kind plan.LocalKind) {
	order := plan.NewOrder(plan.Decision{Local: plan.Local{Kind: kind, Version: "v2"}, Epoch: s.plan.Epoch})
	s.hear(poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, Orders: plan.Orders{order}}, nil)
}

func TestASuspensionAndItsPlanCostOneSync(t *testing.T) {
	s := serving(t, false)
	s.try("v2")
	s.track().Judged(s.now, "v2", "")
	s.step()
	before := s.orders.Save.Seq
	s.hearOrder(plan.Suspension)
	s.serves("v1")
	s.track().Judged(s.now, "v1", "")
	s.step()
	if s.orders.Seq != 0 || s.orders.Wake > s.now+planLag {
		t.Fatalf("right after the order the statement is %d, and the node sleeps for %v", s.orders.Seq, s.orders.Wake-s.now)
	}
	s.wait(planLag)
	if s.orders.Save.Seq != before || s.orders.Seq == 0 {
		t.Fatalf("after the order the node saves change %d (was %d), and its statement is %d", s.orders.Save.Seq, before, s.orders.Seq)
	}
	s.commit(func(p *plan.Plan, line *plan.Line) { line.Candidate, p.Withdrawn = nil, []plan.Version{"v2"} })
	s.confirm()
	if s.disk.Epoch() != s.plan.Epoch || s.disk.Served.Version != "v1" || s.disk.Judge != "v1" {
		t.Fatalf("after the plan the disk has %+v", s.disk)
	}
}

func TestASuspensionThatNoPlanFollowsIsSavedWithinASecond(t *testing.T) {
	s := serving(t, false)
	s.try("v2")
	s.hearOrder(plan.Suspension)
	if s.orders.Wake > s.now+saveDelay {
		t.Fatalf("the node sleeps for %v", s.orders.Wake-s.now)
	}
	s.wait(saveDelay)
	if len(s.disk.Orders) != 1 || s.disk.Served.Version != "v1" {
		t.Fatalf("the disk has %+v", s.disk)
	}
}

func TestAPlantsOwnRollbackIsSavedAtOnce(t *testing.T) {
	s := serving(t, false)
	s.try("v2")
	s.hearOrder(plan.OperatorRollback)
	if len(s.disk.Orders) != 1 {
		t.Fatalf("the disk has %+v", s.disk)
	}
}

func TestANodeWhoseDiskHasFailedDoesNotReportARollbackAsSaved(t *testing.T) {
	for _, how := range []string{"fails", "hangs", "fails, and the node restarts"} {
		s := serving(t, twoSlots)
		s.broken, s.frozen = how != "hangs", how == "hangs"
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: p.Epoch}}
		})
		if how == "fails, and the node restarts" {
			s.boot()
		}
		s.confirm()
		s.wait(diskPatience)
		s.loads("v0")
		s.serves("v0")
		if r := s.report(); r.Epoch != s.disk.Epoch() || r.Unsaved != s.plan.Epoch || s.orders.Duties[""].Epoch != s.plan.Epoch {
			t.Errorf("%s: the disk has epoch %d, the node stamps %d, and reports %+v", how, s.disk.Epoch(), s.orders.Duties[""].Epoch, r)
		}
		s.broken, s.frozen = false, false
		s.step()
		if r := s.report(); r.Epoch != s.plan.Epoch || r.Unsaved != 0 {
			t.Errorf("%s: with its disk mended it reports %+v", how, r)
		}
	}
}

func TestANodeWhoseWriteHangsLeavesAVersionAndSaysWhyItDoesNotConfirm(t *testing.T) {
	s := onV2(t)
	s.frozen = true
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v2"}, line.Good[1:] })
	s.confirm()
	s.serves("v1")
	s.wait(diskPatience)
	s.reports(health.DiskFull)
	if r := s.report(); max(r.Epoch, r.Unsaved) >= s.plan.Epoch {
		t.Errorf("its disk still has v2 as good, and it reports %+v", r)
	}
	s.frozen = false
	s.confirm()
	if r := s.report(); r.Epoch != s.plan.Epoch {
		t.Errorf("once the write has ended it reports %+v", r)
	}
}
