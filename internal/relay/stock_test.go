package relay

import (
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/poll"
)

func TestAnAgentThatGetsNoBytesFromTheOtherKeepsItsWayRound(t *testing.T) {
	a := New(0, 2, 2, 1, Memory{})
	a.Take(0, &plan.Plan{
		Epoch: 1, Models: map[plan.Version]plan.Model{"v1": {Size: 1000}}, Lines: []plan.Line{{Good: []plan.Release{{Version: "v1", Since: 1}}}},
	}, &plan.Signed{})
	a.TakeStock(func(plan.Digest) bool { return false })
	a.HearPeer(0, 1, poll.Peer{Boot: 1, Epoch: 1, Holds: []plan.Version{"v1"}, Connected: true})
	for _, step := range []struct {
		fetch health.Fetch
		hq    bool
	}{
		{health.Fetch{Version: "v1"}, false},
		{health.Fetch{Version: "v1", Trouble: health.SourceFailing}, true},
		{health.Fetch{Version: "v1", Have: 100}, true}, // HQ's first chunk has ended the trouble
	} {
		a.Fetching(step.fetch)
		if s := a.Sources(0); s.HQ != step.hq || len(s.Agents) != 1 {
			t.Errorf("at %+v the sources are %+v", step.fetch, s)
		}
	}
}
