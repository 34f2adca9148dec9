package hq

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
	"kestrel/internal/rpc"
)

func TestAJoinTokenBuysNoCertificateForAHostOfItsHoldersChoice(t *testing.T) {
	c, name := newFleet(t), pki.AgentName("p01", 1)
	secret, _, err := c.admin.CreateJoinToken(t.Context(), "agents", plan.JoinSite, "p01", time.Hour, api.Options{})
	token := must(pki.ParseJoinToken(must(secret, err)))
	client := rpc.NewClient(token.TLS(name, pki.HQ), nil)
	defer client.CloseIdleConnections()
	hosts := must(x509.ParseCertificate(must(c.apply(client, name, secret, "login.example")).Certificate)).DNSNames
	knownissue.Expect(t, !slices.Contains(hosts, "login.example"), "the certificate is for %q", hosts)
}

func TestAnHQFromImagesOfAllItsDisksGivesNoEpochTwice(t *testing.T) {
	c := newFleet(t)
	putDataBack, putIdentitiesBack := c.copyFolders(c.data), c.copyFolders(c.identity)
	rotate := func() plan.Epoch {
		return must(c.admin.RotatePlanKey(t.Context(), api.Options{Reason: "yearly"})).Epoch
	}
	lost := rotate()
	c.stop(1, 2, 3)
	putDataBack()
	putIdentitiesBack()
	c.start(1, 2, 3)
	c.leader()
	again := rotate()
	knownissue.Expect(t, again > lost, "epoch %d follows epoch %d", again, lost)
}
