package hq

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/hq/webhook"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// enrolAgent returns an agent of p01 that HQ has on record, and so waits for.
func (c *cluster) enrolAgent() *agent { return c.enrolAgentOf("p01") }

func (c *cluster) enrolAgentOf(plant fleet.PlantID) *agent {
	a := c.agent(plant)
	must(c.submit(rpc.NewClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil), rpc.Enrolment{Application: must(a.identity.Reapply(nil))}))
	return a
}

func (c *cluster) awaitClosed(words string) {
	c.Helper()
	c.await("HQ to say "+words, func() bool {
		got, err := c.rescuer().Status(c.Context(), "*")
		return err == nil && got.Stale && got.HQ.Closed && strings.Contains(got.HQ.Trouble, words)
	})
}

func TestAClosedHQGivesNoPlanAndRollsBackByAStopOrder(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	a, before := c.enrolAgent(), c.history()
	c.stop(1, 2, 3)
	c.start(1, 2, 3)
	c.awaitClosed("waits for p01")
	rolledBack := make(chan error, 1)
	go func() { rolledBack <- second(c.admin.Rollback(ctx, "v2", "", api.Options{})) }()
	answer := must(rpc.Call[rpc.PlanAnswer](ctx, a.http, c.addrs[0], rpc.PathPlan, rpc.PlanRequest{Versions: []plan.Version{"v2"}}))
	if answer.Plan != nil || len(answer.Orders) != 1 {
		t.Errorf("the plant gets %+v", answer)
	}
	if err := <-rolledBack; !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Errorf("the rollback gave %v", err)
	}
	a.reportUntilOpen()
	c.awaitHistory("rolled back v2")
	if after := c.history()[len(before):]; !strings.Contains(after[0], "HQ has started") || after[1] != "rolled back v2" {
		t.Errorf("the history goes on with %q", after)
	}
}

// The two that go back had saved a change which the third has missed.
func TestHQIsClosedIfAMajorityRestartsBesideOneThatRuns(t *testing.T) {
	c := newFleet(t)
	c.enrolAgent()
	_, a, b := c.leader()
	c.stop(a, b)
	c.start(a, b)
	c.awaitClosed("waits for p01")
}

func TestReplicasThatRestartOneAtATimeLeaveHQOpen(t *testing.T) {
	c := newFleet(t)
	c.enrolAgent()
	before := c.history()
	for n := 1; n <= 3; n++ {
		c.reboot(n)
	}
	if after := c.history(); !slices.Equal(before, after) {
		t.Errorf("the history went from %q to %q", before, after)
	}
}

func TestAnEmptyHQHasEverythingBackFromACopyInPieces(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	a := c.enrolAgent()
	a.fetchCopy()
	c.startRollout()
	a.fetchCopy()
	first := c.admin
	c.admin = c.newAdmin("next")
	must(c.admin.RevokeToken(ctx, "admin", api.Options{}))
	a.catchUp(1)
	a.fetchCopy()
	before := c.history()
	if len(a.copy.Pieces) != 3 || bytes.Contains(slices.Concat(a.copy.Pieces...), []byte("p01")) {
		t.Errorf("the copy has %d pieces, or is not sealed", len(a.copy.Pieces))
	}

	c.loseDisks()
	c.awaitClosed("HQ is empty")
	damaged := rpc.Copy{At: a.copy.At, Pieces: slices.Delete(slices.Clone(a.copy.Pieces), 1, 2)}
	c.wantRefusal(second(rpc.Call[struct{}](ctx, a.http, c.addrs[0], rpc.PathShowCopy, damaged)), http.StatusUnprocessableEntity, "damaged")
	a.reportUntilOpen()
	if after := c.history(); !slices.Equal(before, after[:len(after)-1]) || a.last.Epoch != a.plan.Epoch || must(c.admin.Rollout(ctx, "v2")).State == api.Paused {
		t.Errorf("the history went from %q to %q, and the epoch from %d to %d", before, after, a.plan.Epoch, a.last.Epoch)
	}
	c.wantRefusal(second(first.Status(ctx, "*")), http.StatusUnauthorized, "revoked")

	c.startRollout() // a repeat needs no files
	must(c.admin.Steer(ctx, hqclient.Cancel, "v2", api.Options{}))
	c.wantRefusal(second(c.admin.Start(ctx, api.File{Name: "rollout.yaml", Text: "version: v2"}, api.Options{})), http.StatusConflict, "has lost the files")
	c.publish("v2")
	c.startRollout()
}

func TestACopyHasTheAlarmsThatStand(t *testing.T) {
	m := newMachine(rollout.New("test", plan.Digest{1}).Rescued(rollout.RescueStep{}))
	feed := webhook.Feed{Revision: 1, Alarms: trust.Alarms{Silent: []fleet.PlantID{"p01"}}}
	if err := m.Apply(must(json.Marshal(entry{Feed: &webhook.Update{Name: "chat", Feed: feed}}))); err != nil {
		t.Fatal(err)
	}
	sealer := must(openSealer(must(pki.NewAuthority()), t.TempDir()))
	if got := must(sealer.open(must(sealer.whole(t.Context(), m.current.Load(), &m.recent, true)))); !slices.Equal(got.feeds["chat"].Silent, feed.Silent) {
		t.Errorf("the copy has the feeds %+v", got.feeds)
	}
}

func TestAReplicaThatListsOnlyItselfSavesNothing(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	a.fetchCopy()
	c.stop(1, 2, 3)
	if _, err := open(config.Machine{Name: "hq/1", Identity: c.identity(1), Data: t.TempDir(), Replicas: c.addrs[:1]}); err == nil || !strings.Contains(err.Error(), "the cluster has 3") {
		t.Errorf("it starts, or fails with %v", err)
	}

	// A folder of release 3 has no number, but the copy has.
	lone := c.spare()
	lone.awaitClosed("HQ is empty")
	a.cluster = lone
	lone.await("the copy to be read", func() bool {
		a.report(nil)
		return a.last.Closed && !a.last.WantCopy
	})
	lone.awaitClosed("that of 3 replicas")
}

func TestANewPlantGetsNoCertificateUntilAnotherHasItsEnrolment(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	witness := c.enrolAgent()
	must(c.apply(witness.http, pki.NodeName("p01/l01/n1"), c.joinToken()))
	witness.fetchCopy()
	witness.report(nil)
	token, _, err := c.admin.CreateJoinToken(ctx, "agents", plan.JoinSite, "p02", time.Hour, api.Options{})
	name := pki.AgentName("p02", 1)
	enrolment := rpc.Enrolment{Application: must(pki.Apply(must(pki.OwnKey(t.TempDir(), name)), name, nil)), Token: must(token, err)}
	stranger := rpc.NewClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil)
	defer stranger.CloseIdleConnections()
	if _, err := (enrol.Upstream{Role: pki.HQ, Addrs: c.addrs[:1]}).Ask(ctx, stranger, enrolment); err == nil || !strings.Contains(err.Error(), "waits for p01") {
		t.Errorf("the enrolment gave %v", err)
	}
	if got := must(c.admin.Status(ctx, "p02")).Plants[0]; !strings.Contains(got.Reason, "waits for p01") {
		t.Errorf("status has %+v", got)
	}
	witness.fetchCopy()
	witness.report(nil)
	must(c.submit(stranger, enrolment))
}

func TestAnAdminTokenFromAnIdentityFolderIsOnlyForItsClusterAndItsTime(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	_, result, err := c.rescuer().CreateToken(ctx, "lasting", plan.Admin, "", api.Options{})
	if by := must(c.admin.History(ctx, api.HistoryQuery{Limit: 1}))[0].By; err != nil || !result.Changed || by != api.ByIdentity {
		t.Errorf("the history names %q: %v", by, err)
	}
	own := must(pki.LoadAuthority(c.identity(1)))
	for _, token := range []string{
		folderToken(must(pki.NewAuthority()), time.Now().Add(time.Hour).Unix()),
		folderToken(own, time.Now().Add(-time.Second).Unix()),
		folderToken(own, time.Now().Add(48*time.Hour).Unix()),
	} {
		c.wantRefusal(second(c.client(token).Tokens(ctx)), http.StatusUnauthorized, "unknown")
	}
	if _, _, err := AdminToken(t.TempDir()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("an empty folder gives %v", err)
	}
}

// The replica that has restarted cannot tell its disk from an old one, and the dead one may have the only other copy of a change.
func TestThreeReplicasWaitAfterOneDeathAndOneRestart(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	leader, dead, _ := c.leader()
	c.stop(dead, leader)
	c.start(leader)
	if _, _, err := c.admin.CreateToken(ctx, "reader", plan.Viewer, "", api.Options{}); !errors.Is(err, hqclient.ErrUnavailable) && !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("a change gave %v", err)
	}
	must(c.admin.ForceStart(ctx, "it is dead"))
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
}

func TestAnEmptyHQListensForPlantsBeforeItTakesItselfForNew(t *testing.T) {
	c := newCluster(t)
	c.wipe(1, 2, 3)
	began := time.Now()
	c.start(1, 2, 3)
	c.await("the first change", func() bool {
		_, _, err := c.admin.CreateToken(t.Context(), fmt.Sprint("t", time.Now().UnixNano()), plan.Viewer, "", api.Options{})
		return err == nil
	})
	if took := time.Since(began); took < catchup.Grace {
		t.Errorf("it was founded anew after %v", took)
	}
}

func TestARepeatedForcedStartTakesNoSecondStep(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.reboot(1)
	c.stop(1, 2, 3)
	c.start(1, 2)
	force := func() {
		if status, text := c.raw(1, http.MethodPost, "/v1/force-start?reason=why", "one key", nil); status != http.StatusOK || !strings.Contains(text, "HQ was started by force") {
			t.Fatalf("got %d %s", status, text)
		}
	}
	force()
	force()
	c.awaitClosed("waits for p01")
	a.reportUntilOpen()
	a.catchUp(1)
	force()
}

// image stops HQ for a copy of its machines, and returns what puts that copy back.
func (c *cluster) image() (putBack func()) {
	image := c.TempDir()
	c.stop(1, 2, 3)
	must(0, os.CopyFS(image, os.DirFS(c.dir)))
	c.start(1, 2, 3)
	return func() {
		c.stop(1, 2, 3)
		must(0, os.RemoveAll(c.dir))
		must(0, os.CopyFS(c.dir, os.DirFS(image)))
		c.start(1, 2, 3)
	}
}

func TestHQFromImagesGivesNoEpochTwice(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	putBack := c.image()
	a.reportUntilOpen()
	c.startRollout()
	lost := must(c.admin.Status(t.Context(), "*")).Epoch
	// The epoch leaps to the clock, which must have passed the lost one. A real machine takes longer to start.
	c.await("the next milliseconds", func() bool { return time.Now().UnixMilli() > int64(lost) })
	putBack()
	a.reportUntilOpen()
	if epoch := must(c.admin.Rollback(t.Context(), "v2", "", api.Options{})).Epoch; epoch <= lost {
		t.Errorf("a change has epoch %d, and HQ had acknowledged %d", epoch, lost)
	}
}

func TestHQThatOpensWithoutAPlantPausesItsRollouts(t *testing.T) {
	c := newFleet(t)
	c.enrolAgent()
	called := c.agent("p02")
	must(c.submit(rpc.NewClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil), rpc.Enrolment{Application: must(called.identity.Reapply(nil))}))
	c.startRollout()
	called.fetchCopy()
	must(c.admin.Rollback(t.Context(), "v2", "", api.Options{}))
	c.loseDisks()
	called.reportUntilOpen()
	if got := must(c.admin.Rollout(t.Context(), "v2")); got.State != api.Paused {
		t.Errorf("p01 may have a rollback of v2, and its rollout is %s", got.State)
	}
}

func TestAClosedHQLetsAnAgentWithAnExpiredCertificateCall(t *testing.T) {
	c := newFleet(t)
	a, stolen := c.enrolAgent(), c.machine(pki.AgentName("p01", 2))
	stranger := rpc.NewClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil)
	defer stranger.CloseIdleConnections()
	renew := func(a *agent) (pki.Grant, error) {
		return enrol.Upstream{Role: pki.HQ, Addrs: c.addrs}.Ask(t.Context(), stranger, rpc.Enrolment{Application: must(a.identity.Reapply(nil))})
	}
	must(c.submit(stranger, rpc.Enrolment{Application: must(stolen.identity.Reapply(nil))}))
	stolen.revoke()
	c.stop(1, 2, 3)
	c.start(1, 2, 3)
	c.leader()
	c.awaitClosed("waits for p01")
	if _, err := renew(a); err == nil {
		t.Error("a certificate in force was exchanged for a short one")
	}
	for _, a := range []*agent{a, stolen} {
		must(0, a.identity.Renew(must(c.servers[1].authority.Grant(a.identity.Claim(), time.Now().Add(-time.Hour), 0)).Certificate))
	}
	if _, err := renew(stolen); err == nil {
		t.Error("a revoked agent got a certificate")
	}
	grant, err := renew(a)
	if err != nil {
		t.Fatal(err)
	}
	must(0, a.identity.Renew(grant.Certificate))
	a.reportUntilOpen()
}
