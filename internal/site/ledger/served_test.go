package ledger

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func TestServedCountsWhatATraceWouldListAndNamesOnlyThePlansLines(t *testing.T) {
	var records []part.Record
	add := func(n int, r part.Record) {
		for range n {
			r.Time, r.Epoch = shift.Add(time.Duration(len(records))*time.Second), 7
			records = append(records, r)
		}
	}
	add(100, part.Record{Version: "v2", Other: "v1"})
	add(3, part.Record{})
	add(11, part.Record{Version: "v2", Other: "v1", OtherReject: true})
	add(20, part.Record{Version: "v2", Other: "v1", Skipped: true})
	add(30, part.Record{Version: "v2", Reject: true})
	add(500, part.Record{Version: "v1", Other: "v2"})
	var s state
	s.countVerdicts("p01/l01", records, 0)
	s.countVerdicts("p01/gone", records[:5], 0)
	p := &plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}}}}

	want := []health.Served{{Line: "p01/l01", Epoch: 7, Minutes: 3, Passed: 140, Suspect: 40}, {Epoch: 7, Minutes: 1, Passed: 10}}
	if got := s.Services["v2"].served(p, map[plan.Version]bool{"v2": true}); !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := s.Services["v2"].served(p, map[plan.Version]bool{"v1": true, "v2": true}); got[0].Suspect != 140 {
		t.Errorf("a withdrawn version's second opinion has cleared parts: %+v", got)
	}
}
