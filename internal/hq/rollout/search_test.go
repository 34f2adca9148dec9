package rollout

import (
	"testing"
	"time"

	"kestrel/internal/api"
)

func TestASearchFindsADayAndAnotherFormOfAWord(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2026, 3, n, 6, 30, 0, 0, time.Local) }
	s := &State{History: []*api.Entry{
		{Seq: 1, Time: day(1), By: "ann", Summary: "approved wave 2 of v2"},
		{Seq: 2, Time: day(2), By: "bob", Summary: "cancelled the rollout of v2"},
	}}
	for search, want := range map[string]uint64{"Approval": 1, "cancellation": 2, "2026-03-02": 2, "2 Mar 2026": 2, "1 mar 2026, 06:3": 1, "2026-03-01 06:3 ann": 1} {
		if found := Search(s, s.History, api.HistoryQuery{Search: search, Limit: 9}); len(found) != 1 || found[0].Seq != want {
			t.Errorf("%q finds %v", search, found)
		}
	}
}
