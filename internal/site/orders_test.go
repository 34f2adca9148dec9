package site

import (
	"slices"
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

func TestAPlantsRollbackOfAHeldVersionsBaselineMustBeMeant(t *testing.T) {
	p := &plan.Plan{
		Plant: "p01", Epoch: 5, Models: map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{1}}, "v2": {Digest: plan.Digest{2}}},
		Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{{Version: "v2", Since: 2}, {Version: "v1", Since: 1}}}},
		Holds: []plan.HoldRecord{{Hold: plan.Hold{Version: "v2", Since: 2, Scope: "p01"}, Ground: plan.GroundRecall}},
	}
	s := &site{plan: p, rules: relay.New(0, 1, 2, 1, relay.Memory{})}
	s.rules.Take(0, p, &plan.Signed{})
	for order, refused := range map[*api.Order]bool{{Version: "v1"}: true, {Version: "v1", WithoutFallback: true}: false, {Version: "v2"}: false} {
		if _, err := s.rollBack(*order, &api.Receipt{}); (err != nil) != refused {
			t.Errorf("%+v gives %v", order, err)
		}
	}
}

func TestAPermissionToStopCoversOnlyOneModelName(t *testing.T) {
	line := fleet.Line{ID: "p01/l01", Models: []fleet.ModelName{"a", "b"}, Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}
	p := &plan.Plan{
		Plant: "p01", Epoch: 5, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{"a2": {Name: "a"}, "b2": {Name: "b"}},
		Lines: []plan.Line{{Line: line}},
	}
	now := clock.Now()
	s := &site{plan: p, rules: relay.New(now, 1, 2, 1, relay.Memory{})}
	s.rules.Take(now, p, &plan.Signed{})
	for i, model := range line.Models {
		refuses := health.Track{Model: model, Epoch: 5, Serving: plan.Version(model + "2"), State: health.Refused, Cause: health.LineMinimum}
		report := health.Node{ID: line.Nodes[i].ID, Boot: 1, Tracks: []health.Track{refuses}}
		s.rules.Hear(now, poll.Poll{Statement: poll.Statement{Epoch: 5, Report: report, Awaits: uint64(10 + i), Departs: model}})
	}
	if d, err := s.allowStop(line.ID, ""); err != nil || len(d[0].Permits) != 1 || d[0].Permits[0] != d[0].Boot {
		t.Errorf("the decision is %+v, %v", d, err)
	}
}

func TestAPlantCanRollBackALostVersionThatStillServesAfterARejoin(t *testing.T) {
	const node = "p01/l01/n1"
	planFor := func(epoch plan.Epoch, good ...plan.Version) *plan.Plan {
		p := &plan.Plan{Plant: "p01", Epoch: epoch, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{}}
		p.Lines = []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: node}}}}}
		p.Generations = map[plan.Version]int{}
		for _, v := range good {
			p.Generations[v] = 1
			p.Models[v], p.Lines[0].Good = plan.Model{Digest: plan.Digest{v[1]}}, append(p.Lines[0].Good, plan.Release{Version: v})
		}
		return p
	}
	now := clock.Now()
	s := &site{rules: relay.New(now, 1, 2, 1, relay.Memory{})}
	var receipt api.Receipt
	rollsBackUnder := func(p *plan.Plan) error {
		s.plan = p
		s.rules.Take(now, p, &plan.Signed{})
		s.rules.Hear(now, poll.Poll{Statement: poll.Statement{Epoch: p.Epoch, Report: health.Node{ID: node, Boot: 1, Default: health.Track{Epoch: 5, Serving: "v2"}}}})
		_, err := s.rollBack(api.Order{Kind: plan.OperatorRollback, Version: "v2"}, &receipt)
		return err
	}
	if err := rollsBackUnder(planFor(5, "v2", "v1")); err != nil {
		t.Fatalf("before the rejoin: %v", err)
	}
	for epoch := range plan.Epoch(2) {
		if err := rollsBackUnder(planFor(6+epoch, "w2", "v1")); err != nil || !slices.Equal(receipt.Twins, []plan.Version{"w2"}) {
			t.Errorf("a node serves v2, and the agent answers %v, with the twins %v", err, receipt.Twins)
		}
	}
	if d, _ := s.rules.Decide(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}); d.Files() != s.plan.Files("w2") {
		t.Errorf("the order stops the files %v", d.Files())
	}
}

func TestARepeatOfHQsRollbackNamesTheFilesNewName(t *testing.T) {
	p := &plan.Plan{
		Plant: "p01", Epoch: 5, Models: map[plan.Version]plan.Model{"v1b": {Digest: plan.Digest{1}}},
		Withdrawn: []plan.Version{"v1"}, Republished: []plan.Republication{{Of: "v1", As: "v1b"}},
		Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{{Version: "v1b", Since: 4}}}},
	}
	s := &site{plan: p, rules: relay.New(0, 1, 2, 1, relay.Memory{})}
	s.rules.Take(0, p, &plan.Signed{})
	var receipt api.Receipt
	decisions, err := s.rollBack(api.Order{Kind: plan.OperatorRollback, Version: "v1"}, &receipt)
	if err != nil || len(decisions) != 1 || len(receipt.Twins) > 0 || !slices.Equal(receipt.SameFiles, []plan.Version{"v1b"}) {
		t.Errorf("the decisions are %+v, and the answer %+v, %v", decisions, receipt, err)
	}
}
