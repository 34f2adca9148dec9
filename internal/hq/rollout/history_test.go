package rollout

import (
	"testing"

	"kestrel/internal/api"

	"kestrel/internal/plan"
)

func TestSuccessorsOfOneStateKeepHistoriesOfTheirOwn(t *testing.T) {
	s := founded(t, grid(2, 1))
	for range 10 {
		a, b := commit(t, s, labelToken("a", "p1")), commit(t, s, Rollback{Version: "v2"})
		if a.History[s.Seq].Action != api.ActionCreateToken || b.History[s.Seq].Action != api.ActionRollback {
			t.Fatalf("after %d changes, the next are %+v and %+v", s.Seq, a.History[s.Seq], b.History[s.Seq])
		}
		s = busy(t, s, 1)
	}
}

func BenchmarkApplyWithALongHistory(b *testing.B) {
	s := &State{History: make([]*api.Entry, 100_000)}
	for b.Loop() {
		s, _ = s.Apply(&Change{After: s.Seq, Entry: &api.Entry{}})
	}
}

func TestAVersionsHistoryHasTheEntryThatEndedIt(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(1, 1)), "v2", "p1"), twinOfV2("again"), publish("v3"), startOn(t, "v3", "p1"))
	s = commit(t, s, Rollback{Version: "again"}, publish("v4"))
	for v, want := range map[plan.Version]bool{"v2": true, "v3": true, "v1": false} {
		if last := s.Entries(v, 0, 1)[0]; (last.Version == "again") != want {
			t.Errorf("the history of %s ends with %q", v, last.Summary)
		}
	}
}
