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
