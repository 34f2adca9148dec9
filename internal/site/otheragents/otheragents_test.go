package otheragents

import (
	"testing"

	"kestrel/internal/plan"
)

func TestWhole(t *testing.T) {
	listing := func(revoked int, agents ...string) *plan.Plan {
		return &plan.Plan{Plant: "p01", Agents: agents, Revoked: make([]plan.KeyID, revoked)}
	}
	both, alone := listing(0, "p01/site/1", "p01/site/2"), listing(1, "p01/site/1")
	for name, c := range map[string]struct {
		plan           *plan.Plan
		other          Progress
		damaged, whole bool
	}{
		"the other is copied":             {plan: both, other: Copied, whole: true},
		"damage awaits its repair":        {plan: both, other: Copied, damaged: true},
		"the other has more":              {plan: both, other: Copying},
		"the other is silent":             {plan: both},
		"it is silent and revoked":        {plan: alone, whole: true},
		"it is revoked, and has more":     {plan: alone, other: Copying},
		"the plan predates its enrolment": {plan: listing(0, "p01/site/1")},
		"there is no plan":                {other: Copied},
	} {
		set := Set{Addrs: []string{"a:1", "b:1"}, Self: 1}
		if got := set.Whole(c.plan, c.damaged, func(string) Progress { return c.other }); got != c.whole {
			t.Errorf("%s: whole is %t", name, got)
		}
	}
	if (Set{Addrs: []string{"a:1"}, Self: 1}).Whole(both, false, nil) {
		t.Error("an agent is whole although it has no address for the other")
	}
}
