package rollout

import (
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/plan"
)

// weighsEveryOrder is how release 5 decided whether to issue an order.
func weighsEveryOrder(s *State, v plan.Version, standing plan.Orders) bool {
	after := s
	for _, o := range standing {
		if o.Files().Same(s.Files(v)) {
			continue
		}
		if next, _, err := after.Enact(Request{By: o.By, Time: o.Time, Command: Rollback{Version: s.nameFor(o.Version, o.Files())}}); err == nil {
			after = next
		}
	}
	change, _, _ := after.Decide(request(Rollback{Version: v}))
	return change != nil && !s.IsWithdrawn(v)
}

// The orders come from replicas that are at any earlier state, also of a history that a restore has ended.
func TestLeavingOutOrdersChangesNoReplicasAnswer(t *testing.T) {
	versions := []plan.Version{"v1", "v2", "v3", "v4", "v5"}
	rapid.Check(t, func(t *rapid.T) {
		s := commit(t, founded(t, grid(3, 2)), publish("v3"), publish("v4"), twinOfV2("again"))
		s.Runs.Current = 1000
		past := []*State{s}
		for range 30 {
			c := drawCommand(t, s, past)
			if _, restore := c.(Open); restore {
				s = rapid.SampledFrom(past).Draw(t, "backup")
			}
			if _, isRollback := c.(Rollback); isRollback && rapid.Bool().Draw(t, "spared") {
				continue
			}
			s, _, _ = s.Enact(request(c))
			past = append(past, s)
			var orders plan.Orders
			for i, v := range rapid.SliceOfN(rapid.SampledFrom(append(slices.Clip(versions), "again")), 1, 4).Draw(t, "orders") {
				req := request(Rollback{Version: v})
				req.ID = strconv.Itoa(i)
				if d, issued := rapid.SampledFrom(past).Draw(t, "issuer").anticipate(req, nil); issued && !s.Settles(d) {
					orders = append(orders, plan.NewOrder(d))
				}
			}
			for _, v := range versions {
				if _, issued := s.anticipate(request(Rollback{Version: v}), orders); issued != weighsEveryOrder(s, v, orders) {
					t.Fatalf("an order for %s is issued: %t", v, issued)
				}
			}
		}
	})
}
