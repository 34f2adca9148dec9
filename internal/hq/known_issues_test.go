package hq

import (
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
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

func TestAReplicaThatIsCutOffRefusesATokenThatWasRevokedMeanwhile(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	token, _, err := c.admin.CreateToken(ctx, "leaver", plan.Viewer, "", api.Options{})
	leaver := c.client(must(token, err), 1)
	c.reboot(1)
	c.stop(1)
	must(c.admin.RevokeToken(ctx, "leaver", api.Options{}))
	c.stop(2, 3)
	c.start(1)
	must(c.client(c.token, 1).Status(ctx, "*"))
	_, err = leaver.Status(ctx, "*")
	knownissue.Expect(t, rpc.StatusOf(err) == http.StatusUnauthorized, "status gave %v", err)
}

func TestThreeReplicasOutliveOneDeathAndOneRestart(t *testing.T) {
	c := newCluster(t)
	leader, dead, _ := c.leader()
	c.stop(dead, leader)
	c.start(leader)
	_, _, err := c.admin.CreateToken(t.Context(), "reader", plan.Viewer, "", api.Options{})
	if err != nil && !errors.Is(err, hqclient.ErrUnavailable) && !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatal(err)
	}
	knownissue.Expect(t, err == nil, "a change gave %v", err)
}

func TestPublishingAgainMendsFilesThatAreDamagedOnEveryReplica(t *testing.T) {
	c := newCluster(t)
	leader, other, down := c.leader()
	c.stop(down) // so no copy is under way when the publish returns
	c.publish("v1")
	for _, n := range []int{leader, other} {
		weights := must(filepath.Glob(filepath.Join(c.data(n), "models", "*", "*", "weights.bin")))[0]
		damaged := must(os.ReadFile(weights))
		damaged[len(damaged)/2] ^= 1
		must(0, os.WriteFile(weights, damaged, 0o600))
	}
	c.publish("v1")
	knownissue.Expect(t, c.holds(leader, c.model("v1").Model), "the publish has succeeded, and HQ has no sound copy")
}
