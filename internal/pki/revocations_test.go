package pki

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

// Only the earlier revocation shows HQ that what the token or session has made since is void.
func TestASecondRevocationLeavesTheProofOfTheLostOne(t *testing.T) {
	a := must(NewAuthority())
	dir := issue(t, a, AgentName("p01", 1)).Dir()
	token := func(at time.Time) plan.Ended {
		return plan.Ended{Tokens: []plan.EndedToken{{Hash: plan.Digest{1}, Time: at}}}
	}
	sessions := func(ending plan.Epoch) plan.Ended {
		return plan.Ended{SignedOut: map[string]plan.Epoch{"dana": ending}}
	}
	early, late, firstRun, nextRun := time.Unix(1, 0).UTC(), time.Unix(2, 0), plan.Runs{1: 1}, plan.Runs{1: 5, 2: 100}
	for name, c := range map[string]struct {
		first, second plan.Ended
		runs          plan.Runs
		kept          int
	}{
		"a token is revoked again":            {token(early), token(late), nextRun, 2},
		"a token's revocation is relearnt":    {token(early), token(time.Time{}), nextRun, 2},
		"a token's revocation stands":         {token(early), token(early.Local()), nextRun, 1},
		"the first revocation has no time":    {token(time.Time{}), token(late), nextRun, 1},
		"sessions are ended again":            {sessions(7), sessions(900), nextRun, 2},
		"sessions are ended again in one run": {sessions(7), sessions(900), firstRun, 1},
		"an end of sessions stands":           {sessions(7), sessions(7), nextRun, 1},
	} {
		first := must(a.SignRevocations(plan.Revocations{Plant: "p01", AtHQ: c.first, Runs: firstRun}))
		second := must(a.SignRevocations(plan.Revocations{Plant: "p01", AtHQ: c.second, Runs: c.runs}))
		for _, order := range [][]plan.Signed{{first, second}, {second, first, second}} {
			agent := must(Load(dir))
			for _, list := range order {
				must(0, agent.TakeList(list))
			}
			if held := agent.ListIDs(); len(held) != c.kept || !slices.Contains(held, second.ListID()) {
				t.Errorf("%s: the agent keeps %v, want %d with %s", name, held, c.kept, second.ListID())
			}
		}
	}
}
