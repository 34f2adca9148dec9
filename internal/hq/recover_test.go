package hq

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

func (c *cluster) backup() []byte {
	var backup bytes.Buffer
	c.await("a backup", func() bool {
		err := c.admin.Backup(c.Context(), &backup, api.BackupQuery{})
		if err != nil && !errors.Is(err, hqclient.ErrUnavailable) {
			c.Fatal(err)
		}
		return err == nil
	})
	return backup.Bytes()
}

func (c *cluster) restore(backup []byte, replace bool) (api.Result, error) {
	return c.admin.Restore(c.Context(), bytes.NewReader(backup), api.RestoreQuery{Reason: "a test", Replace: replace})
}

// loseDisks starts HQ again with empty data folders.
func (c *cluster) loseDisks() {
	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.await("a leader", func() bool {
		return !slices.ContainsFunc(c.rescuer().Replicas(c.Context()), func(r api.Replica) bool { return r.Leader == 0 })
	})
}

// rescuer returns a client with an admin token from an identity folder.
func (c *cluster) rescuer() *hqclient.Client {
	token, _, err := AdminToken(c.identity(1))
	return c.client(must(token, err))
}

func TestAReplicaIsReplacedWithAnEmptyDisk(t *testing.T) {
	c := newFleet(t)
	before := c.history()
	for n := 1; n <= 3; n++ {
		c.wipe(n)
		c.start(n)
		c.leader()
		c.await("the models to be copied", func() bool {
			view := c.admin.Replicas(t.Context())[n-1]
			return view.Epoch > 0 && len(view.Lacks) == 0
		})
	}
	if after := c.history(); !slices.Equal(before, after) || !c.hasOnDisk(1, c.model("v2").Model) {
		t.Errorf("history went from %q to %q, or the model is lost", before, after)
	}
}

func TestRestoreFromABackupOlderThanTheFleet(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.startRollout()
	backup, before := c.backup(), c.history()
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
	a := c.agent("p01")
	a.catchUp(1)
	lost := a.plan.Epoch

	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.leader()
	if result := must(c.restore(backup, false)); result.Epoch <= lost {
		t.Errorf("the epoch went from %d to %d", lost, result.Epoch)
	}
	if after := c.history(); !slices.Equal(before, after[:len(before)]) || must(c.admin.Rollout(ctx, "v2")).State != api.Paused {
		t.Errorf("history went from %q to %q, or the rollout is not paused", before, after)
	}
	c.await("HQ to see that the plant has diverged", func() bool {
		a.report(nil)
		return must(c.admin.Status(ctx, "*")).Plants[0].Diverged && must(c.admin.Models(ctx))[1].Withdrawn
	})
	must(c.admin.Rejoin(ctx, "p01", api.RejoinRequest{Options: api.Options{Reason: "a test"}}, false))
	a.catchUp(2)
	if !slices.Equal(a.plan.Withdrawn, []plan.Version{"v2"}) || a.plan.Lines[0].Candidate != nil {
		t.Errorf("the first plan after the restore has forgotten the rollback: %+v", a.plan)
	}
	for n := 1; n <= 3; n++ {
		c.await("the models on every replica", func() bool { return c.hasOnDisk(n, c.model("v1").Model) })
	}
}

func TestRestoreOverAWorkingHQ(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.startRollout()
	backup := c.backup()
	c.publish("v3")
	for _, v := range []plan.Version{"v2", "v3"} {
		must(c.admin.Rollback(ctx, v, "", api.Options{}))
	}
	secret, _, err := c.admin.CreateToken(ctx, "next", plan.Admin, "", api.Options{})
	first := c.admin
	c.admin = c.client(must(secret, err))
	must(c.admin.RevokeToken(ctx, "admin", api.Options{}))
	before := c.history()

	flipped := func(at int) []byte {
		damaged := slices.Clone(backup)
		damaged[at] ^= 1
		return damaged
	}
	for _, bad := range [][]byte{backup[:len(backup)/2], backup[:700], flipped(1600), flipped(len(backup) / 2), nil} {
		c.wantRefusal(second(c.restore(bad, true)), http.StatusBadRequest, "not a whole, undamaged backup")
	}
	c.wantRefusal(second(c.restore(bytes.Replace(backup, []byte(`"format":3`), []byte(`"format":9`), 1), true)), http.StatusBadRequest, "newer release")
	c.wantRefusal(second(c.restore(bytes.Replace(backup, []byte("kestrel-"), []byte("another-"), 1), true)), http.StatusBadRequest, "another-")
	if after := c.history(); !slices.Equal(before, after) {
		t.Fatalf("history went from %q to %q", before, after)
	}

	if result := must(c.restore(backup, true)); result.Changed || !slices.Equal(before, c.history()) {
		t.Errorf("a backup that HQ has all of has changed something: %+v", result)
	}
	c.wantRefusal(second(first.Status(ctx, "*")), http.StatusUnauthorized, "revoked")
	for _, m := range must(c.admin.Models(ctx)) {
		if m.Withdrawn != (m.Version != "v1") {
			t.Errorf("after the restore: %+v", m)
		}
	}
}

func TestLoneReplicaOnAnOldDiskRefusesARevokedToken(t *testing.T) {
	c, ctx, image := newFleet(t), t.Context(), t.TempDir()
	secret, _, err := c.admin.CreateToken(ctx, "leaver", plan.Viewer, "", api.Options{})
	leaver := c.client(must(secret, err), 1)
	c.await("replica 1 to know the token", func() bool { return second(leaver.Status(ctx, "*")) == nil })
	c.stop(1)
	must(0, os.CopyFS(image, os.DirFS(c.data(1))))
	c.start(1)
	must(c.admin.RevokeToken(ctx, "leaver", api.Options{}))
	c.await("replica 1 to save the revocation", func() bool {
		ended, _ := os.ReadFile(filepath.Join(c.dir, "hq1", "ended.json"))
		return strings.Contains(string(ended), "leaver")
	})

	c.stop(1, 2, 3)
	c.wipe(1)
	must(0, os.CopyFS(c.data(1), os.DirFS(image)))
	c.start(1)
	c.await("replica 1 to read its disk", func() bool {
		got, err := c.client(c.token, 1).Status(ctx, "*")
		return err == nil && got.Totals.Nodes > 0
	})
	c.wantRefusal(second(leaver.Status(ctx, "*")), http.StatusUnauthorized, "revoked")
}

// keepOneDisk leaves two replicas running without a majority: one whose disk has every change, and one with an empty disk.
func (c *cluster) keepOneDisk() (holder, empty int) {
	holder, empty, _ = c.leader()
	c.reboot(holder) // a leader commits without waiting for its own disk
	c.stop(1, 2, 3)
	c.wipe(empty)
	c.start(holder, empty)
	return holder, empty
}

func TestForceStartWithoutAReplicaThatNeverReturns(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.startRollout()
	secret, _, err := c.admin.CreateToken(ctx, "next", plan.Admin, "", api.Options{})
	c.admin = c.client(must(secret, err))
	must(c.admin.RevokeToken(ctx, "admin", api.Options{}))
	epoch := must(c.admin.Status(ctx, "*")).Epoch
	_, empty := c.keepOneDisk()

	if got := must(c.admin.Status(ctx, "*")); !got.Stale || !strings.Contains(got.HQ.Trouble, "force") {
		t.Errorf("status: %+v", got)
	}
	// The empty disk knows only the first token, and not that it was revoked.
	c.wantRefusal(second(c.client(c.token, empty).ForceStart(ctx, "why")), http.StatusUnauthorized, "revoked")
	result := must(c.admin.ForceStart(ctx, "it burnt out"))
	entries := must(c.admin.History(ctx, api.HistoryQuery{Limit: 1}))
	if e := entries[0]; result.Epoch <= epoch || e.By != "next" || e.Reason != "it burnt out" || !strings.Contains(e.Summary, "force") {
		t.Errorf("result %+v, history %+v", result, e)
	}
	if got := must(c.admin.Status(ctx, "*")); got.Stale || got.Rollouts[0].State != api.Paused {
		t.Errorf("status: %+v", got)
	}
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
}

func (c *cluster) newAdmin(name string) *hqclient.Client {
	secret, _, err := c.admin.CreateToken(c.Context(), name, plan.Admin, "", api.Options{})
	return c.client(must(secret, err))
}

func TestRestoreKeepsTheFilesThatHQStillHolds(t *testing.T) {
	c := newFleet(t)
	backup := c.backup()
	c.publish("v3")
	for n := 1; n <= 3; n++ {
		c.await("the model on every replica", func() bool { return c.hasOnDisk(n, c.model("v3").Model) })
	}
	must(c.restore(backup, true))
	for _, m := range must(c.admin.Models(t.Context())) {
		if m.Deleted {
			t.Errorf("the files of %s are to be removed", m.Version)
		}
	}
}

func TestRestoreToEmptyDisksLetsNobodyBackIn(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	leaver := c.newAdmin("leaver")
	must(c.apply(c.agent("p01").http, pki.NodeName("p01/l01/n1"), c.joinToken()))
	backup := c.backup()
	must(c.admin.RevokeMachines(ctx, []string{"p01/l01/n1"}, api.Options{Reason: "stolen"}))
	must(c.admin.RotatePlanKey(ctx, api.Options{Reason: "yearly"}))
	c.admin = c.newAdmin("next")
	for _, name := range []string{"admin", "leaver"} {
		must(c.admin.RevokeToken(ctx, name, api.Options{}))
	}
	c.leader() // each replica has now applied it all

	c.loseDisks()
	c.admin = c.rescuer()
	must(c.restore(backup, false))
	for _, revoked := range []*hqclient.Client{leaver, c.client(c.token)} {
		c.wantRefusal(second(revoked.Status(ctx, "*")), http.StatusUnauthorized, "revoked")
	}
	// This plant has lost its plan, so HQ learns nothing from it.
	a := c.agent("p01")
	c.await("HQ to vouch for the plant again", func() bool {
		a.report(nil)
		return a.last.Epoch > 0
	})
	if a.catchUp(1); len(a.plan.Revoked) != 1 || a.plan.Key != 1 {
		t.Errorf("the plan revokes %v, and is signed with key %d", a.plan.Revoked, a.plan.Key)
	}
}

// readerFunc runs when a stream has been read up to it.
type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestRestoreHeedsWhatHappensDuringItsUpload(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	backup := c.backup()
	// Once one replica holds the first of the two models, the restore has been admitted.
	restore := func(client *hqclient.Client, replace bool, meanwhile func()) error {
		pause := readerFunc(func() {
			c.await("the first model", func() bool {
				return slices.ContainsFunc([]int{1, 2, 3}, func(n int) bool { return c.hasOnDisk(n, c.model("v2").Model) })
			})
			meanwhile()
		})
		cut := len(backup) * 3 / 4
		body := io.MultiReader(bytes.NewReader(backup[:cut]), pause, bytes.NewReader(backup[cut:]))
		return second(client.Restore(ctx, body, api.RestoreQuery{Reason: "a test", Replace: replace}))
	}
	c.loseDisks()
	c.wantRefusal(restore(c.admin, false, func() { c.newAdmin("other") }), http.StatusConflict, "--replace")
	c.loseDisks()
	revoke := func() { must(c.admin.RevokeToken(ctx, "leaver", api.Options{})) }
	c.wantRefusal(restore(c.newAdmin("leaver"), true, revoke), http.StatusUnauthorized, "revoked")
}

func TestRestoreWithoutAMajorityGoesToTheReplicaThatKnowsMost(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	backup := c.backup()
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
	holder, _ := c.keepOneDisk()
	// The empty replica is the first to answer.
	c.fronts[holder-1].freeze(true)
	time.AfterFunc(3*time.Second, func() { c.fronts[holder-1].freeze(false) })
	must(c.restore(backup, true))
	if models := must(c.admin.Models(ctx)); !models[1].Withdrawn {
		t.Errorf("after the restore: %+v", models[1])
	}
}
