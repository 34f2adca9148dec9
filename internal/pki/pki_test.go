package pki

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/plan"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(t *testing.T, a *Authority, name Name) *Identity {
	dir := t.TempDir()
	must(0, a.Issue(dir, name))
	return must(Load(dir))
}

func TestAMachineSkipsRotationsAndNeverGoesBack(t *testing.T) {
	a := must(NewAuthority())
	id := issue(t, a, NodeName("p01/l01/n1"))
	signed := func(key int) *plan.Signed { return must(a.Sign(plan.Plan{Plant: "p01", Key: key})) }
	for _, key := range []int{0, 1, 5} {
		must(id.OpenPlan(signed(key), "p01"))
	}
	must(0, id.SaveTrust())
	id = must(Load(id.dir))
	for key := range 5 {
		if _, err := id.OpenPlan(signed(key), "p01"); !errors.Is(err, ErrRetiredKey) {
			t.Errorf("key %d gives %v", key, err)
		}
		must(id.OpenPastPlan(signed(key), "p01"))
	}
}

func TestAStolenPlanKeyCannotNameASuccessor(t *testing.T) {
	a := must(NewAuthority())
	id := issue(t, a, NodeName("p01/l01/n1"))
	public, private, _ := ed25519.GenerateKey(nil)
	forged := must(a.lineage(0))
	forged.Keys = append(slices.Clone(forged.Keys), public)
	forged.Handovers = [][]byte{ed25519.Sign(a.planKey, forged.statement(1))}
	unendorsed := must(a.lineage(1))
	unendorsed.Handovers = [][]byte{ed25519.Sign(private, unendorsed.statement(1))}

	body := must(a.Sign(plan.Plan{Plant: "p01"})).Body
	for name, signature := range map[string][]byte{
		"no seal":       append(ed25519.Sign(private, body), must(json.Marshal(forged))...),
		"no handover":   append(ed25519.Sign(must(a.planSigner(1)), body), must(json.Marshal(unendorsed))...),
		"other cluster": must(must(NewAuthority()).signature(body, 1)),
		"empty keys":    append(ed25519.Sign(private, body), `{"keys": ["", ""], "handovers": [""]}`...),
		"short":         {1},
	} {
		if _, err := id.OpenPlan(&plan.Signed{Body: body, Signature: signature}, "p01"); err == nil {
			t.Errorf("%s: the plan is accepted", name)
		}
	}
	must(id.OpenPlan(must(a.Sign(plan.Plan{Plant: "p01"})), "p01"))
}

func TestAHeldCertificateVouchesOnlyForItsOwnNameAndKey(t *testing.T) {
	a := must(NewAuthority())
	id := issue(t, a, NodeName("p01/l01/n1"))
	own := must(id.Reapply(nil))
	if claim := must(a.Examine(own)); !claim.Certified || claim.Key != id.KeyID() {
		t.Errorf("its own application gives %+v", claim)
	}
	for name, application := range map[string]Application{
		"another name":    {must(Apply(id.key, AgentName("p01", 1), nil)).Request, own.Held},
		"another key":     {must(Apply(must(newKey()), id.Name, nil)).Request, own.Held},
		"another cluster": must(issue(t, must(NewAuthority()), id.Name).Reapply(nil)),
	} {
		if must(a.Examine(application)).Certified {
			t.Errorf("%s counts as certified", name)
		}
	}
	own.Request[len(own.Request)-1]++
	if _, err := a.Examine(own); err == nil {
		t.Error("a request with a wrong signature is accepted")
	}
}

func TestAJoinTokenPinsItsCA(t *testing.T) {
	id, stranger := issue(t, must(NewAuthority()), ReplicaName(1)), must(NewAuthority())
	token := must(ParseJoinToken(must(NewJoinToken(filepath.Join(id.dir, CAFile), "p01", plan.JoinSite))))
	if !token.Pins(id.ca.Raw) || token.Pins(stranger.ca.Raw) {
		t.Error("the token does not tell its CA from another")
	}
	if token.Fits(AgentName("p01", 2)) != nil || token.Fits(AgentName("p02", 1)) == nil || token.Fits(NodeName("p01/l01/n1")) == nil {
		t.Error("the token does not fit exactly the agents of p01")
	}
}

func TestANamesFormGivesItsRole(t *testing.T) {
	for text, want := range map[string]Role{
		"hq/5": HQ, "p01/site/2": Site, "p01/l01/1": Node,
		"": "", "*": "", "hq/0": "", "hq/01": "", "hq/l01/n1": "", "p01/site/3": "", "p01/site/01": "", "p01/l01": "", "p01/../n1": "",
	} {
		if name, _ := ParseName(text); name.Role != want {
			t.Errorf("%q has the role %q, want %q", text, name.Role, want)
		}
	}
}
