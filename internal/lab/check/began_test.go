package check

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

func TestAWaveThatBeginsAfterAnApprovalHasNotPassed(t *testing.T) {
	r := &Record{releases: map[plan.Version]Release{"v2": {Waves: make([]Wave, 2)}}, history: []*api.Entry{
		{Seq: 1, Epoch: 2, Action: api.ActionStart, Version: "v2"},
		{Seq: 2, Epoch: 3, Action: api.ActionPass, Version: "v2", Summary: "wave 1 of v2 began, on p01"},
		{Seq: 3, Epoch: 4, Action: api.ActionPass, Version: "v2", Summary: "wave 2 of v2 began, on *"},
	}}
	if got := r.timeline(); len(got.passes) != 1 || got.passes[0].number != 1 || got.passes[0].entry.Seq != 3 || got.promoted["v2"] != 0 {
		t.Errorf("the passes are %+v, and the promotions %v", got.passes, got.promoted)
	}
}

func TestARolloutThatHasWaitedForItsProductMayBeginWithALaterWave(t *testing.T) {
	waves := []Wave{{On: "p01", Shadow: true}, {On: "p01"}, {On: "*"}}
	for on, serves := range map[string]bool{"*": true, "p01": false} {
		r := &Record{releases: map[plan.Version]Release{"v2": {Waves: waves}}, history: []*api.Entry{
			{Seq: 1, Epoch: 2, Action: api.ActionStart, Version: "v2"},
			{Seq: 2, Epoch: 3, Action: api.ActionPlanWaves, Version: "v2"},
			{Seq: 3, Epoch: 4, Action: api.ActionPass, Version: "v2", Summary: "wave 1 of v2 began, on " + on},
		}}
		if got := r.timeline(); r.isCandidate(got, "v2", "p02/l01", 4) != serves || r.isCandidate(got, "v2", "p02/l01", 3) {
			t.Errorf("on %s, the waves are %+v", on, got.waves)
		}
	}
}
