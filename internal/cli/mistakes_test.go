package cli

import (
	"archive/tar"
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/platform/build"
)

func TestCommonMistakesNameTheWayOut(t *testing.T) {
	pretend(t, pki.ReplicaName(1), func(http.ResponseWriter, *http.Request) { t.Error("HQ was called") })
	for line, phrase := range map[string]string{
		"rollout start v2":    `"version: v2"`,
		"rollout plan v2.1":   `"version: v2.1"`,
		"rollout plan v2.yml": "no such file",
		"rollout status v2":   "kestrel rollout explain VERSION",
		"rollout rollback v2": "kestrel rollback VERSION",
		"publish m2":          "model",
	} {
		t.Run(line, func(t *testing.T) { kestrel(t, strings.Fields(line)...).want(t, exitBadInput, phrase) })
	}
	kestrel(t, "--version").want(t, exitDone, "kestrel "+build.Version())
}

func TestBackupOverwritesAnotherOnlyWhenTold(t *testing.T) {
	pretend(t, pki.ReplicaName(1), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	path := filepath.Join(t.TempDir(), "monday.tar")
	mustSucceed(t, os.WriteFile(path, []byte("the only copy"), 0o600))
	kestrel(t, "hq", "backup", path).want(t, exitBadInput, "exists", "--replace")
	kestrel(t, "hq", "backup", path, "--replace").want(t, exitFailed)
	if text, err := os.ReadFile(path); err != nil || string(text) != "the only copy" {
		t.Errorf("the old backup is now %q, %v", text, err)
	}
}

func TestStaleStatusDoesNotShowFinishedRollbacksAsUnconfirmed(t *testing.T) {
	s := troubledFleet(2)
	s.Stale, s.Rollbacks = true, []api.RollbackStatus{{Version: "v3", Nodes: 5}}
	var p page
	drawRollbacks(&p, s)
	if text := pageText(p); strings.Contains(text, "0/5") || !strings.Contains(text, "unknown") {
		t.Errorf("a replica without reports says:\n%s", text)
	}
}

func TestBackupLeavesAloneAFileThatItCannotCompareWithHQ(t *testing.T) {
	pretend(t, pki.ReplicaName(1), answering("a new backup"))
	var newer bytes.Buffer
	label := `{"format": 99}`
	archive := tar.NewWriter(&newer)
	mustSucceed(t, archive.AddFS(fstest.MapFS{"backup.json": {Data: []byte(label)}}))
	mustSucceed(t, archive.Close())
	path := filepath.Join(t.TempDir(), "hq.tar")
	mustSucceed(t, os.WriteFile(path, newer.Bytes(), 0o600))
	kestrel(t, "hq", "backup", path, "--replace").want(t, exitBadInput, "move it away")
	if text, err := os.ReadFile(path); !bytes.Equal(text, newer.Bytes()) {
		t.Errorf("the old backup is now %.40q, %v", text, err)
	}
}

func TestBackupRemovesWhatAKilledOneLeftButNotWhatARunningOneWrites(t *testing.T) {
	pretend(t, pki.ReplicaName(1), answering("a backup"))
	dir := t.TempDir()
	killed, running := filepath.Join(dir, ".hq.tar.partial-1"), filepath.Join(dir, ".hq.tar.partial-2")
	mustSucceed(t, os.WriteFile(killed, []byte("half"), 0o600))
	file, err := os.Create(running)
	mustSucceed(t, err)
	defer file.Close()
	mustSucceed(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	kestrel(t, "hq", "backup", filepath.Join(dir, "hq.tar")).want(t, 0)
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(left, []string{running, filepath.Join(dir, "hq.tar")}) {
		t.Errorf("the folder has %q", left)
	}
}
