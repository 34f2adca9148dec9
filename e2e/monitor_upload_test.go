package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
)

// The command line checks a model before it sends it, so this goes through the REST API alone.
func TestHQRefusesAnUploadThatNoNodeCouldLoad(t *testing.T) {
	if inVirtualTime(t, TestHQRefusesAnUploadThatNoNodeCouldLoad) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	hq, err := r.HQ()
	must(t, err)
	for path, words := range map[string]string{"bare/weights.bin": "the upload has no model.json", "wrong/model.json": " model.json:1: "} {
		upload, err := modelstore.Scan(filepath.Dir(r.file(path, "{}")))
		must(t, err)
		if _, err := hq.PublishAs(t.Context(), "v2", upload, api.PublishRequest{}, nil); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%s: got %v, want %q", path, err, words)
		}
	}
	r.publish("v2", goodModel)
}
