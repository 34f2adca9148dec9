package hq

import (
	"archive/tar"
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func TestAnHQThatHasLostChangesReplacesNoBackup(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	nightly := c.backup()
	replace := func() error { return c.admin.Backup(ctx, io.Discard, must(QueryToReplace(bytes.NewReader(nightly)))) }
	c.publish("v3")
	must(0, replace())

	c.loseDisks()
	c.wantRefusal(c.admin.Backup(ctx, io.Discard, api.BackupQuery{}), http.StatusConflict, "empty")
	must(c.restore(nightly, false))
	c.leader()
	c.await("a backup of the restored HQ", func() bool { return replace() == nil })

	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.leader()
	for _, v := range []plan.Version{"v1", "v2", "v3", "v4", "v5"} {
		c.publish(v)
	}
	c.wantRefusal(replace(), http.StatusConflict, "changes that HQ lacks")
}

func (c *cluster) backupAge() time.Duration {
	leader, _, _ := c.leader()
	client := rpc.NewBulkClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil)
	defer client.CloseIdleConnections()
	req := must(http.NewRequestWithContext(c.Context(), http.MethodGet, "https://"+c.addrs[leader-1]+"/metrics", nil))
	req.Header.Set("Authorization", "Bearer "+c.token)
	resp, err := client.Do(req)
	must(0, err)
	defer resp.Body.Close()
	sample := regexp.MustCompile(`(?m)^kestrel_hq_backup_age_seconds (.*)$`).FindSubmatch(must(io.ReadAll(resp.Body)))
	if sample == nil {
		return time.Hour // the leader has changed
	}
	return time.Duration(must(strconv.ParseFloat(string(sample[1]), 64)) * float64(time.Second))
}

func TestABackupTokenOnlyBacksUpAndTheMetricShowsIt(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	secret, _, err := c.admin.CreateToken(ctx, "nightly", plan.Backup, "", api.Options{})
	nightly := c.client(must(secret, err))
	c.wantRefusal(second(nightly.Status(ctx, "*")), http.StatusForbidden, "role")
	c.wantRefusal(second(nightly.Rollback(ctx, "v2", "", api.Options{})), http.StatusForbidden, "role")
	c.wantRefusal(second(nightly.Restore(ctx, strings.NewReader(""), api.RestoreQuery{Reason: "a test"})), http.StatusForbidden, "role")

	began := time.Now()
	if since := time.Since(began); c.backupAge() <= since {
		t.Error("the metric shows a backup before there was one")
	}
	c.await("a backup", func() bool { return nightly.Backup(ctx, io.Discard, api.BackupQuery{}) == nil })
	if since := time.Since(began); c.backupAge() <= since {
		t.Error("the metric shows a backup that nobody has saved")
	}
	must(0, nightly.BackupSaved(ctx))
	leader, _, _ := c.leader()
	c.stop(leader)
	c.start(leader)
	c.await("the next leader to know of the backup", func() bool { return c.backupAge() <= time.Since(began) })
}

func TestVerifyFindsDamageAnywhereInABackup(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	backup := c.backup()
	contents := must(VerifyBackup(ctx, bytes.NewReader(backup)))
	if contents.Plants != 2 || !slices.Equal(contents.Models, []plan.Version{"v2", "v1"}) {
		t.Errorf("the backup has %+v", contents)
	}
	for _, at := range []int{0, 1600, len(backup) / 4, len(backup) - 5000} {
		flipped := slices.Clone(backup)
		flipped[at] ^= 1
		for _, bad := range [][]byte{flipped, backup[:at]} {
			if _, err := VerifyBackup(ctx, bytes.NewReader(bad)); err == nil || !strings.Contains(err.Error(), "not a whole, undamaged backup") {
				t.Errorf("damage at byte %d: %v", at, err)
			}
		}
	}
	must(0, VerifyIdentity(filepath.Join(c.dir, "hq2"), contents.Cluster))
	other := t.TempDir()
	must(Init(other, []string{"127.0.0.1:1"}))
	if VerifyIdentity(filepath.Join(other, "hq1"), contents.Cluster) == nil {
		t.Error("another cluster's identity passes")
	}
}

func TestABackupThatEndsAfterItsModelsIsNotWhole(t *testing.T) {
	backup := newFleet(t).backup()
	cut := backup[:bytes.LastIndex(backup, []byte(startsFile))]
	for name, bad := range map[string][]byte{"cut": cut, "zeros": slices.Concat(cut, make([]byte, len(backup)-len(cut)))} {
		if _, err := VerifyBackup(t.Context(), bytes.NewReader(bad)); err == nil || !strings.Contains(err.Error(), "not a whole, undamaged backup") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEveryFlippedBitInABackupsLabelAndManifestsIsFound(t *testing.T) {
	c := newCluster(t)
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "weights.bin"), []byte("weights"), 0o600))
	must(c.admin.PublishAs(t.Context(), "v1", must(modelstore.Scan(dir)), api.PublishRequest{}, nil))
	whole := c.backup()
	must(VerifyBackup(t.Context(), bytes.NewReader(whole)))
	rest := bytes.NewReader(whole)
	archive := tar.NewReader(rest)
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		for at := 0; at < int(header.Size) && header.Name != stateFile; at++ {
			for _, bit := range []byte{1, 32} { // the second changes a letter's case
				damaged := bytes.Clone(whole)
				damaged[len(whole)-rest.Len()+at] ^= bit
				if _, err := VerifyBackup(t.Context(), bytes.NewReader(damaged)); err == nil {
					t.Fatalf("byte %d of %s is damaged, and it passes", at, header.Name)
				}
			}
		}
	}
}

func TestADamagedKeyFailsTheCheckOfAnIdentityFolder(t *testing.T) {
	for _, name := range []string{"plan-key.pem", "ca-key.pem"} {
		dir, other := t.TempDir(), t.TempDir()
		must(Init(dir, []string{"127.0.0.1:1"}))
		must(Init(other, []string{"127.0.0.1:1"}))
		folder := filepath.Join(dir, "hq1")
		cluster := must(pki.Load(folder)).Cluster()
		must(0, VerifyIdentity(folder, cluster))
		// Damage to a key's bytes gives another key.
		must(0, os.Rename(filepath.Join(other, "hq1", name), filepath.Join(folder, name)))
		if err := VerifyIdentity(folder, cluster); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABackupOfAnotherClientCountsOnceItIsSent(t *testing.T) {
	c := newFleet(t)
	leader, _, _ := c.leader()
	began := time.Now()
	req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.addrs[leader-1]+"/v1/backup", nil))
	req.Header.Set("Authorization", "Bearer "+c.token)
	c.await("a backup that counts", func() bool {
		resp, err := c.agent("p01").http.Do(req)
		must(0, err)
		defer resp.Body.Close()
		must(io.Copy(io.Discard, resp.Body))
		return c.backupAge() <= time.Since(began)
	})
}
