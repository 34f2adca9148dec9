package cli

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

func TestTuningNamesTheFlagOfABadThreshold(t *testing.T) {
	dir := t.TempDir()
	mustSucceed(t, os.CopyFS(dir, os.DirFS("../../examples/onnx/v2")))
	path := filepath.Join(dir, runtime.SpecFile)
	spec, err := os.ReadFile(path)
	mustSucceed(t, err)
	var model api.Model
	model.Version = "v2"
	pretend(t, pki.ReplicaName(1), func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/uploads/from/v2":
			edited, err := io.ReadAll(r.Body)
			rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "%v", errors.Join(err, os.WriteFile(path, edited, 0o600), runtime.Check(dir))))
		case r.Method != http.MethodGet:
			t.Error("a change was sent")
		case strings.HasSuffix(r.URL.Path, "/files/model.json"):
			_, _ = w.Write(spec)
		default:
			answering(model)(w, r)
		}
	})
	for flag, phrase := range map[string]string{
		"--reject-above NaN":  "give a number",
		"--reject-below -Inf": "give a number",
		"--reject-above 45":   "every part the same verdict",
	} {
		got := kestrel(t, strings.Fields("model tune v2 --version v2b "+flag)...)
		got.want(t, exitBadInput, flag+": ", phrase)
		if strings.Contains(got.stderr, "model.json:") {
			t.Errorf("%s shows a place in a file that nobody has: %s", flag, got.stderr)
		}
	}
}
