package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
)

func TestOnlyASmallCandidateWaitsForItsLineToBeAdmitted(t *testing.T) {
	after := func(change func(*plan.Plan, *plan.Line)) *script {
		s := serving(t, twoSlots)
		s.lacks = []plan.Version{"v0", "v2"}
		s.commit(change)
		return s
	}
	hear := func(s *script, admitted ...plan.Version) {
		answer := s.confirmation()
		answer.Admits, answer.Admitted = true, admitted
		s.hear(answer, s.plan)
	}
	fetches := func(s *script, want plan.Version) {
		t.Helper()
		if got, queued := s.orders.Fetch.Version, s.node.statement.Queued; got != want || slices.Contains(queued, "v2") != (want == "") {
			t.Errorf("the node fetches %q and has queued for %v, want it to fetch %q", got, queued, want)
		}
	}
	offer := func(_ *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: 2}, Wave: 1}
	}
	small := after(offer)
	hear(small)
	small.wait(time.Minute)
	fetches(small, "")
	hear(small, "v2")
	hear(small) // the other agent need not agree
	fetches(small, "v2")

	besideRelease5 := after(offer)
	hear(besideRelease5)
	besideRelease5.confirm()
	hear(besideRelease5)
	fetches(besideRelease5, "v2")

	large := after(offer)
	large.plan.Models["v2"] = plan.Model{Digest: modelOf("v2").Digest, Size: smallModel + 1}
	hear(large)
	fetches(large, "v2")

	for _, queuedBefore := range []bool{false, true} {
		back := after(offer)
		if queuedBefore {
			hear(back)
		}
		back.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: p.Epoch}}
		})
		hear(back)
		fetches(back, "v0")
	}

	// A rollback may name the very version that the line has queued for.
	prefetching := after(func(_ *plan.Plan, line *plan.Line) { line.Prefetch = "v2" })
	prefetching.plan.Models["v2"] = modelOf("v2")
	hear(prefetching)
	fetches(prefetching, "")
	prefetching.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v2", Since: p.Epoch}}
	})
	hear(prefetching)
	fetches(prefetching, "v2")
}
