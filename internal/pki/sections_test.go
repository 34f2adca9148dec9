package pki

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestOnlyTheNodesOfALineOpenItsPartOfAPlan(t *testing.T) {
	a := must(NewAuthority())
	p := plan.Plan{Plant: "p01", Epoch: 3, Lines: []plan.Line{
		{Line: fleet.Line{ID: "p01/l01", Models: []fleet.ModelName{"gear"}}, Tracks: []plan.Track{{Model: "gear", Prefetch: "g2"}}},
		{Line: fleet.Line{ID: "p01/l02"}},
	}}
	part := must(a.SignInSections(p)).ForLine("p01/l01")
	node := issue(t, a, NodeName("p01/l01/n1"))
	if got := must(node.OpenPlan(part, "p01")); got.Epoch != 3 || got.Line("p01/l01").Track("gear").Prefetch != "g2" {
		t.Errorf("the line's node reads %+v", got)
	}
	for _, name := range []Name{NodeName("p01/l02/n1"), AgentName("p01", 1)} {
		if _, err := issue(t, a, name).OpenPlan(part, "p01"); !errors.Is(err, plan.ErrLacksSection) {
			t.Errorf("%s opens it, with the error %v", name.ID, err)
		}
	}
	p.Lines[0].Tracks[0].Prefetch = "forged"
	forged := must(a.SignInSections(p))
	for what, mixed := range map[string]*plan.Signed{
		"sections": {Body: part.Body, Signature: part.Signature, Sections: forged.Sections},
		"header":   {Body: forged.Body, Signature: part.Signature, Sections: forged.Sections},
	} {
		if _, err := node.OpenPlan(mixed, "p01"); err == nil {
			t.Errorf("the node opens it with another plan's %s", what)
		}
	}
}
