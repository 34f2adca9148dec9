package rollout

import (
	"bytes"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/plan"
)

func TestABatchLeavesTheStateOfItsChangesInTurn(t *testing.T) {
	version := rapid.SampledFrom([]plan.Version{"v1", "v2", "v3", "v4", "v5"})
	rapid.Check(t, func(t *rapid.T) {
		s := commit(t, founded(t, grid(3, 2)), publish("v3"), publish("v4"))
		s.Runs.Current = 1000
		past := []*State{s}
		for range rapid.IntRange(0, 20).Draw(t, "commands") {
			s, _, _ = s.Enact(request(drawCommand(t, s, past)))
			past = append(past, s)
		}
		batch, inTurn := Batch{State: s}, s
		for i := range rapid.IntRange(1, 6).Draw(t, "orders") {
			v, other := version.Draw(t, "version"), version.Draw(t, "other")
			late := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: v}, By: "olga"}
			req := request(rapid.SampledFrom([]Command{Rollback{Version: v}, set(v, other), Refuse{Version: v, Suspended: true}, NoteOrder{late}}).Draw(t, "decision"))
			req.ID = strconv.Itoa(i)
			batch.Add(req)
			inTurn, _, _ = inTurn.Enact(req)
		}
		follower := s
		if batch.Change != nil {
			follower = follow(t, s, batch.Change)
		}
		if got, want := marshal(t, follower), marshal(t, inTurn); !bytes.Equal(got, want) {
			t.Fatalf("the batch gives\n%s\nand its changes in turn\n%s", got, want)
		}
	})
}
