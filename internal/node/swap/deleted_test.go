package swap

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestANodeUnderThreeHoldsFetchesTheStoredVersionBelowADeletedOne(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good = []plan.Release{{Version: "v5", Since: 5}, {Version: "v4", Since: 4}, {Version: "v3", Since: 3}, {Version: "v2", Since: 2}, line.Good[0]}
	})
	s.lacks = []plan.Version{"v2"}
	s.confirm()
	s.loads("v5")
	s.confirm()
	s.serves("v5")
	s.lacks, s.lineMate = []plan.Version{"v1", "v2"}, nil
	s.wait(saveDelay)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Deleted = []plan.Version{"v2"}
		for _, r := range line.Good[:3] {
			p.Holds = append(p.Holds, plan.HoldRecord{Hold: plan.Hold{Version: r.Version, Since: r.Since, Scope: fleet.Everything}, Ground: plan.GroundSurge})
		}
	})
	s.boot()
	s.loads("v5")
	s.marks("v5", true)
	if got := s.orders.Fetch.Version; got != "v1" {
		t.Fatalf("the node fetches %q", got)
	}
	s.lacks, s.lineMate = []plan.Version{"v2"}, &poll.LineMate{ID: mate, Serving: true}
	s.step()
	s.loads("v1")
	s.marks("v1", false)
}
