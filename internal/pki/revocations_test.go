package pki

import (
	"math/rand/v2"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestOnlyHQsListForItsOwnPlantRevokesAnything(t *testing.T) {
	a := must(NewAuthority())
	node := issue(t, a, NodeName("p01/l01/n1"))
	says := plan.Revocations{Plant: "p01", Keys: plan.SetOf[plan.KeyID]("key")}
	edited := must(a.SignRevocations(plan.Revocations{Plant: "p01"}))
	edited.Body = must(a.SignRevocations(says)).Body
	for name, list := range map[string]plan.Signed{
		"edited":            edited,
		"another cluster's": must(must(NewAuthority()).SignRevocations(says)),
		"another plant's":   must(a.SignRevocations(plan.Revocations{Plant: "p02", Keys: says.Keys})),
	} {
		if err := node.TakeList(list); err == nil || node.IsRevoked("key") {
			t.Errorf("%s list is taken", name)
		}
	}
}

func TestListsFromAnyHistoriesAddUpAndOutlastRestarts(t *testing.T) {
	a, random := must(NewAuthority()), rand.New(rand.NewPCG(1, 0))
	agent := issue(t, a, AgentName("p01", 1))
	var told []plan.Revocations
	for range 20 {
		token, name := plan.Digest{byte(random.IntN(4))}, []string{"p01/l01/n1", "p01/l01/n2"}[random.IntN(2)]
		says := []plan.Revocations{
			{Tokens: plan.SetOf(token)}, {Keys: plan.SetOf(plan.KeyID(token.String()))}, {Barred: map[string]plan.Epoch{name: plan.Epoch(1 + random.IntN(9))}},
			{Spent: plan.Spent{{Tokens: []plan.Digest{token}, Known: map[fleet.NodeID]int{fleet.NodeID(name): 1}}}},
		}[random.IntN(4)]
		says.Plant = "p01"
		told = append(told, says)
		must(0, agent.TakeList(must(a.SignRevocations(says))))
		must(0, agent.SaveTrust())
		agent = must(Load(agent.Dir()))
	}
	node := issue(t, a, NodeName("p01/l01/n1"))
	for _, list := range agent.Lists() {
		must(0, node.TakeList(list.Signed))
	}
	all := node.Revocations()
	for _, says := range told {
		if !all.Covers(says) {
			t.Errorf("the node has not heard of %+v", says)
		}
	}
	all.Plant = "p01"
	if must(0, node.TakeList(must(a.SignRevocations(all)))); len(node.Lists()) != 1 {
		t.Errorf("the node keeps %d lists, although one says it all", len(node.Lists()))
	}
}
