package relay

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func firstPlan() *plan.Plan {
	return &plan.Plan{
		Tokens: []plan.Token{{Name: "ben"}},
		Epoch:  1, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{"v1": {}, "v2": {}},
		Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}}}}},
	}
}

func TestPlanThatCannotBeUndoneWaitsForHQ(t *testing.T) {
	for name, change := range map[string]func(*plan.Plan){
		"retires a line":    func(p *plan.Plan) { p.Lines = nil },
		"cuts retention":    func(p *plan.Plan) { p.Site.Retention = time.Minute },
		"changes a setting": func(p *plan.Plan) { p.Settings.HealthMaxAge = time.Second },
		"adds a token":      func(p *plan.Plan) { p.Tokens = []plan.Token{{Name: "ann"}} },
	} {
		t.Run(name, func(t *testing.T) {
			a, next := New(0, 1, 2, 1, Memory{}), firstPlan()
			next.Tokens = nil
			change(next)
			next.Epoch, next.Withdrawn = 2, []plan.Version{"v2"}
			inForce := func(when string, want plan.Epoch) {
				t.Helper()
				if m := a.Memory(); m.Epoch() != want {
					t.Fatalf("%s, epoch %d is in force, want %d", when, m.Epoch(), want)
				}
			}
			a.Offer(0, firstPlan(), &plan.Signed{})
			early := a.Begin(0, nil, nil)
			a.Offer(0, next, &plan.Signed{})
			if m := signed(a).Memory(); !m.WithdrawnHere("v2") {
				t.Error("the plan's withdrawal waits too")
			}
			a.Confirmed(0, early, health.Confirmation{Epoch: 2})
			inForce("after an exchange that began before the plan came", 1)
			a.Confirmed(linkSilence, a.Begin(0, nil, nil), health.Confirmation{Epoch: 2})
			inForce("after a late answer", 1)
			a.Confirmed(linkSilence, a.Begin(linkSilence, nil, nil), health.Confirmation{Epoch: 3})
			inForce("once HQ has moved on", 1)
			if tokens := a.ForCallers().Tokens; len(tokens) > 0 {
				t.Errorf("callers may use %v", tokens)
			}

			next.Epoch = 3
			a.Offer(linkSilence, next, &plan.Signed{})
			a.Confirmed(linkSilence, a.Begin(linkSilence, nil, nil), health.Confirmation{Epoch: 3})
			inForce("once confirmed", 3)
		})
	}
}

func TestATokenThatHQRevokesWithoutAPlanStaysRevokedAfterARestart(t *testing.T) {
	a, p := New(0, 1, 2, 1, Memory{}), firstPlan()
	p.Tokens = []plan.Token{{Name: "shift", Role: plan.PlantOperator, Hash: plan.Digest{1}}}
	a.Take(0, p, &plan.Signed{})
	before := a.Unsaved().Seq
	a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{RevokedTokens: []plan.Digest{{1}}})
	save := a.Unsaved()
	if tokens := New(0, 1, 2, 3, save.Memory).ForCallers().Tokens; save.Seq == before || len(tokens) > 0 {
		t.Errorf("save %d follows %d, and callers may use %v", save.Seq, before, tokens)
	}
}
