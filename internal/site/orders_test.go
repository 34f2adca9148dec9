package site

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/relay"
)

func TestAPlantsRollbackNamesALineWhoseFallbackHasFailed(t *testing.T) {
	const line, node = "p01/l01", "p01/l01/n1"
	p := &plan.Plan{
		Plant: "p01", Epoch: 5, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{1}}, "v2": {Digest: plan.Digest{2}}},
		Lines: []plan.Line{{Line: fleet.Line{ID: line, Nodes: []fleet.Node{{ID: node}}}, Good: []plan.Release{{Version: "v2"}, {Version: "v1"}}}},
	}
	now := clock.Now()
	s := &site{plan: p, rules: relay.New(now, 1, 2, 1, relay.Memory{})}
	s.rules.Take(now, p, &plan.Signed{})
	s.rules.Hear(now, poll.Poll{Statement: poll.Statement{Epoch: 5, Report: health.Node{ID: node, Boot: 1, Default: health.Track{Epoch: 5, Serving: "v2", FailedOn: "v1"}}}})
	if rows := s.rules.Account(now); len(rows) != 1 || !rows[0].FailsOn("v1") {
		t.Fatalf("the agent does not know of the failure: %+v", rows)
	}
	var receipt api.Receipt
	if _, err := s.rollBack(api.Order{Kind: plan.OperatorRollback, Version: "v2", WithoutFallback: true}, &receipt); err != nil {
		t.Fatal(err)
	}
	if got := receipt.Unfit; len(got) != 1 || got[0].Scope != line || !strings.Contains(got[0].Reason, "v1, which has failed there") {
		t.Errorf("the answer is %+v", receipt)
	}
}
