package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"

	"kestrel/internal/plan"
)

func TestAnAgentsWordForASpareCountsOnlyInItsPlant(t *testing.T) {
	a := must(NewAuthority())
	machine := func(name Name) *Identity {
		dir := t.TempDir()
		must(0, a.Issue(dir, name))
		return must(Load(dir))
	}
	sponsored := func(by *Identity, name Name) *x509.Certificate {
		claim := must(by.Examine(must(Apply(must(newKey()), name, nil))))
		return must(x509.ParseCertificate(must(by.Sponsor(claim)).Certificate))
	}
	admits := func(id *Identity, cert *x509.Certificate) error {
		return id.admit(tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}, HQ, Site, Node)
	}
	name := NodeName("p1/l1/n1")
	agent, mate, old := machine(AgentName("p1", 1)), machine(NodeName("p1/l1/n2")), machine(name)
	spare := sponsored(agent, name)
	must(0, errors.Join(admits(agent, spare), admits(mate, spare)))
	for what, err := range map[string]error{
		"HQ took an agent's word":         admits(machine(ReplicaName(1)), spare),
		"an agent certified an agent":     admits(mate, sponsored(agent, AgentName("p1", 2))),
		"an agent certified a replica":    admits(mate, sponsored(agent, ReplicaName(1))),
		"a node certified a node":         admits(mate, sponsored(old, name)),
		"another plant's agent certified": admits(mate, sponsored(machine(AgentName("p2", 1)), name)),
	} {
		if err == nil {
			t.Error(what)
		}
	}

	replica := machine(ReplicaName(1))
	agent.Revoke(old.KeyID(), replica.KeyID())
	if admits(agent, old.Certificate()) == nil || admits(agent, spare) != nil || agent.Ended(replica.Certificate()) {
		t.Error("ending keys must shut out the old machine, and neither the spare nor a replica")
	}
	mate.Revoke(agent.KeyID())
	if admits(mate, spare) == nil {
		t.Error("a revoked agent's word still counts")
	}
}

func TestCopiesOfADiskImageMakeKeysOfTheirOwn(t *testing.T) {
	dir := t.TempDir()
	own := func(name Name) plan.KeyID {
		return keyID(must(x509.MarshalPKIXPublicKey(must(OwnKey(dir, name)).Public())))
	}
	image := own(NodeName("p1/l1/n1"))
	if again, clone := own(NodeName("p1/l1/n1")), own(NodeName("p1/l1/n2")); again != image || clone == image {
		t.Errorf("the image has the key %s, then %s, and under another name %s", image, again, clone)
	}
}
