package swap

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/knownissue"
)

func TestARollbackFetchesASoundVersionBeforeOneThatWasPassedOver(t *testing.T) {
	s := serving(t, twoSlots)
	for _, v := range []plan.Version{"v2", "v3"} {
		s.promoteUnseen(v)
	}
	s.confirm()
	good := s.plan.Lines[0].Good
	v3, v2 := good[0], good[1]
	h := fence.Holdings{
		Served: v3, Held: []plan.Version{"v1", "v2", "v3"}, PassedOver: []plan.Release{v2},
		InPlant: []plan.Version{"v1", "v2", "v3"},
	}
	if got := s.node.fence().Fallback(v3, h).Version; got != "v1" {
		t.Fatalf("with all versions on disk, the fallback is %q", got)
	}
	h.Held = []plan.Version{"v3"}
	ready := s.node.fence().Fallback(v3, h).Version
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v3"}, good[1:] })
	s.confirm()
	taken := s.node.fence().LastKnownGood(h).Version
	knownissue.Expect(t, ready == "v1" && taken == "v1", "it keeps %q ready and falls back to %q, having passed over v2", ready, taken)
}
