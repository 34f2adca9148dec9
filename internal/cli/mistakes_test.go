package cli

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
