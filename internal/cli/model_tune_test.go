package cli

import (
	"archive/tar"
	"bytes"
	"net/http"
	"os"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
)

func TestTuningNamesTheFlagOfABadThreshold(t *testing.T) {
	const dir = "../../examples/onnx/v2"
	files, err := modelstore.Scan(dir)
	mustSucceed(t, err)
	var model api.Model
	model.Version, model.Digest = "v2", files.Model.Digest
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	mustSucceed(t, archive.AddFS(os.DirFS(dir)))
	mustSucceed(t, archive.Close())
	pretend(t, pki.ReplicaName(1), func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodGet:
			t.Error("a change was sent")
		case strings.HasSuffix(r.URL.Path, "/files"):
			_, _ = w.Write(packed.Bytes())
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
		if strings.Contains(got.stderr, "kestrel-model-") {
			t.Errorf("%s shows a temporary path: %s", flag, got.stderr)
		}
	}
}
