package hq

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/rollout"
)

func (c *cluster) backup() []byte {
	var backup bytes.Buffer
	c.await("a backup", func() bool {
		err := c.admin.Backup(c.Context(), &backup)
		if err != nil && !errors.Is(err, api.ErrUnavailable) {
			c.Fatal(err)
		}
		return err == nil
	})
	return backup.Bytes()
}

func (c *cluster) restore(backup []byte, replace bool) (rollout.Result, error) {
	return c.admin.Restore(c.Context(), bytes.NewReader(backup), api.RestoreQuery{Reason: "a test", Replace: replace})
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
	if after := c.history(); !slices.Equal(before, after) || !c.holds(1, c.model("v2").Model) {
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
	if after := c.history(); !slices.Equal(before, after[:len(before)]) || must(c.admin.Rollout(ctx, "v2")).State != rollout.Paused {
		t.Errorf("history went from %q to %q, or the rollout is not paused", before, after)
	}
	c.await("HQ to vouch for the plant again", func() bool {
		a.report(nil)
		return a.last.Epoch > lost
	})
	must(0, a.poll(ctx, 2))
	if !slices.Equal(a.plan.Withdrawn, []plan.Version{"v2"}) || a.plan.Lines[0].Candidate != nil {
		t.Errorf("the first plan after the restore has forgotten the rollback: %+v", a.plan)
	}
	for n := 1; n <= 3; n++ {
		c.await("the models on every replica", func() bool { return c.holds(n, c.model("v1").Model) })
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

	c.wantRefusal(second(c.restore(backup, false)), http.StatusConflict, "--replace")
	flipped := func(at int) []byte {
		damaged := slices.Clone(backup)
		damaged[at] ^= 1
		return damaged
	}
	for _, bad := range [][]byte{backup[:len(backup)/2], backup[:700], flipped(1600), flipped(len(backup) / 2), nil} {
		c.wantRefusal(second(c.restore(bad, true)), http.StatusBadRequest, "not a whole, undamaged backup")
	}
	c.wantRefusal(second(c.restore(bytes.Replace(backup, []byte(`"format":1`), []byte(`"format":9`), 1), true)), http.StatusBadRequest, "newer release")
	c.wantRefusal(second(c.restore(bytes.Replace(backup, []byte("kestrel-"), []byte("another-"), 1), true)), http.StatusBadRequest, "another-")
	if after := c.history(); !slices.Equal(before, after) {
		t.Fatalf("history went from %q to %q", before, after)
	}

	must(c.restore(backup, true))
	c.wantRefusal(second(first.Status(ctx, "*")), http.StatusUnauthorized, "revoked")
	for _, m := range must(c.admin.Models(ctx)) {
		if m.Withdrawn != (m.Version != "v1") {
			t.Errorf("after the restore: %+v", m)
		}
	}
}

func TestForceStartWithoutAReplicaThatNeverReturns(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.startRollout()
	secret, _, err := c.admin.CreateToken(ctx, "next", plan.Admin, "", api.Options{})
	c.admin = c.client(must(secret, err))
	must(c.admin.RevokeToken(ctx, "admin", api.Options{}))
	epoch := must(c.admin.Status(ctx, "*")).Epoch
	leader, empty, _ := c.leader()
	c.stop(1, 2, 3)
	c.wipe(empty)
	c.start(leader, empty)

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
	if got := must(c.admin.Status(ctx, "*")); got.Stale || got.Rollouts[0].State != rollout.Paused {
		t.Errorf("status: %+v", got)
	}
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
}
