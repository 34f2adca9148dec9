package host

import (
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

func TestAnAgentTellsANodeThatItsNameIsBarred(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	identity := func(name pki.Name) *pki.Identity {
		dir := t.TempDir()
		issued := authority.Issue(dir, name)
		id, err := pki.Load(dir)
		if issued != nil || err != nil {
			t.Fatal(issued, err)
		}
		return id
	}
	agent := &Machine{Identity: identity(pki.AgentName("p01", 1))}
	agent.Identity.Bar(map[string]plan.Epoch{"p01/l01/n1": 7})
	for node, want := range map[*pki.Identity]bool{identity(pki.NodeName("p01/l01/n1")): true, identity(pki.NodeName("p01/l01/n2")): false} {
		if got, err := agent.answerRevoked(t.Context(), pki.Name{}, node.Certificate().Raw); got != want || err != nil {
			t.Errorf("%s: %v, %v", node.Name, got, err)
		}
	}
}
