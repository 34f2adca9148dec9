package rollout

import (
	"testing"

	"kestrel/internal/api"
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
