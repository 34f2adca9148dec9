package cli

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/pki"
)

func TestOnlyTheRolloutsOwnEndMakesItsWaitExitOne(t *testing.T) {
	running := api.RolloutStatus{Version: "v2", State: api.Running, Wave: 1, Waves: make([]api.WaveStatus, 2)}
	for _, c := range []struct{ views, refusal, exit int }{
		{1, 401, exitUnknown}, {0, 401, exitUnknown}, {1, 403, exitUnknown}, {1, 500, exitUnknown}, {1, 404, exitUnknown}, {0, 404, exitBadInput},
	} {
		var reads atomic.Int64
		pretend(t, pki.ReplicaName(1), func(w http.ResponseWriter, r *http.Request) {
			if int(reads.Add(1)) > c.views {
				refusing(c.refusal, "because")(w, r)
			} else {
				answering(running)(w, r)
			}
		})
		kestrel(t, "rollout", "wait", "v2").want(t, c.exit, "because")
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestASavedChangeThatCannotBePrintedIsNotCalledFailed(t *testing.T) {
	pretend(t, pki.ReplicaName(1), progressing(api.RollbackStatus{Version: "v2", Done: true}))
	for _, line := range []string{"rollout pause v2", "rollout pause v2 -o json", "rollback v2 --wait", "rollback v2 --wait -o json"} {
		var stderr bytes.Buffer
		status := Run(t.Context(), strings.Fields(line), fullDisk{}, &stderr)
		outcome{status: status, stderr: stderr.String()}.want(t, exitUnknown, "no space left")
	}
}

func TestAFileInAnotherEncodingIsRefusedWithItsLine(t *testing.T) {
	pretend(t, pki.ReplicaName(1), answering(api.Result{Changed: true}))
	path := filepath.Join(t.TempDir(), "fleet.yaml")
	mustSucceed(t, os.WriteFile(path, []byte("plants: []\nclasses: [Ri\xdf]\n"), 0o600))
	kestrel(t, "fleet", "apply", path).want(t, exitBadInput, "fleet.yaml:2", "save it as UTF-8")
	kestrel(t, "rollout", "start", path).want(t, exitBadInput, "save it as UTF-8")
	mustSucceed(t, os.WriteFile(path, []byte("classes: [Riß]\n"), 0o600))
	kestrel(t, "fleet", "apply", path).want(t, exitDone)
}
