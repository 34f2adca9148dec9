package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"
)

func TestAnAgentNeverTakesItselfForAnotherMachineOfItsPlant(t *testing.T) {
	a := must(NewAuthority())
	agent := issue(t, a, AgentName("p01", 2))
	for name, want := range map[Name]error{agent.Name: ErrStranger, AgentName("p01", 1): nil, NodeName("p01/l01/n1"): nil, AgentName("p02", 1): ErrStranger} {
		shown := must(x509.ParseCertificate(issue(t, a, name).cert.Load().Certificate[0]))
		if err := agent.PlantTLS().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{shown}}); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}

func TestANodeNeverTakesItselfForAnotherNode(t *testing.T) {
	node := issue(t, must(NewAuthority()), NodeName("p01/l01/n1"))
	if err := node.PlantTLS().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.Certificate()}}); !errors.Is(err, ErrStranger) {
		t.Errorf("got %v", err)
	}
}
