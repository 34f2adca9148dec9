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
		"adds a join token": func(p *plan.Plan) { p.Joins = []plan.Join{{Name: "spares"}} },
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
			a.Offer(linkSilence, next, &plan.Signed{})
			before := firstPlan()
			before.Tokens = nil
			a.Confirmed(linkSilence, a.Begin(linkSilence, nil, nil), health.Confirmation{Epoch: 3, Terms: before.Terms()})
			inForce("once HQ has undone the change", 1)

			next.Epoch = 3
			a.Offer(linkSilence, next, &plan.Signed{})
			a.Confirmed(linkSilence, a.Begin(linkSilence, nil, nil), health.Confirmation{Epoch: 3})
			inForce("once confirmed", 3)
		})
	}
}

func TestAPlanThatIsSetAsideIsTakenWhileTheEpochOutrunsTheLink(t *testing.T) {
	at := func(epoch plan.Epoch, token string) *plan.Plan {
		p := firstPlan()
		p.Epoch, p.Tokens = epoch, append(p.Tokens, plan.Token{Name: token})
		return p
	}
	restored := at(90, "ann")
	restored.Run = 2
	for name, c := range map[string]struct {
		meanwhile, atHQ *plan.Plan
		want            plan.Epoch
	}{
		"HQ has the token still":           {at(3, "ann"), at(4, "ann"), 3},
		"HQ has lost it, and made it anew": {at(3, "ann"), restored, 1},
		"HQ has taken it back":             {at(3, "ann"), at(4, "eve"), 1},
		"it came after the question left":  {at(3, "eve"), at(4, "eve"), 1},
	} {
		a := New(0, 1, 2, 1, Memory{})
		a.Offer(0, firstPlan(), &plan.Signed{})
		a.Offer(0, at(2, "ann"), &plan.Signed{})
		question := a.Begin(0, nil, nil)
		a.Offer(0, c.meanwhile, &plan.Signed{})
		a.Confirmed(0, question, health.Confirmation{Epoch: c.atHQ.Epoch, Terms: c.atHQ.Terms()})
		if m := a.Memory(); m.Epoch() != c.want || !question.WantTerms {
			t.Errorf("%s: epoch %d is in force, want %d; asked for the terms: %t", name, m.Epoch(), c.want, question.WantTerms)
		}
	}
}

func TestARevocationCountsAsHeardOnlyOnceItIsSaved(t *testing.T) {
	a, next := New(0, 1, 2, 1, Memory{}), firstPlan()
	shown := func() plan.Epoch { return a.Begin(0, nil, nil).Report.Agent.Shown() }
	a.Take(0, firstPlan(), &plan.Signed{})
	a.Saved(a.Unsaved())
	next.Epoch, next.Tokens = 2, nil
	a.Take(0, next, &plan.Signed{})
	unsaved := shown()
	a.Saved(a.Unsaved())
	if unsaved != 1 || shown() != 2 {
		t.Errorf("status shows epoch %d before the save, and %d after it", unsaved, shown())
	}
}

func TestATokenThatIsRevokedWithoutAPlanIsSavedBesideThePlanThatListsIt(t *testing.T) {
	shift, unlisted := plan.Digest{1}, plan.Digest{2}
	for name, revoke := range map[string]func(*Agent){
		"a list": func(a *Agent) { a.Revoked(plan.SetOf(shift, unlisted)) },
		"HQ's answer": func(a *Agent) {
			a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{RevokedTokens: []plan.Digest{shift, unlisted}})
		},
	} {
		a, p := New(0, 1, 2, 1, Memory{}), firstPlan()
		p.Tokens = []plan.Token{{Name: "shift", Role: plan.PlantOperator, Hash: shift}}
		a.Take(0, p, &plan.Signed{})
		before := a.Changes()
		revoke(a)
		revoke(a)
		if save := a.Unsaved(); save.Seq == before || len(save.Memory.RevokedTokens) != 1 || save.Memory.RevokedTokens[0] != shift {
			t.Errorf("after %s, save %d follows %d, and revokes %v", name, save.Seq, before, save.Memory.RevokedTokens)
		}
	}
}
