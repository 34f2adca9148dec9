package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

// Long notes stand in for years of releases. They make the state too large for a message, and for an entry.
func TestAnEmptyHQCatchesUpFromCopiesThatTravelInChunks(t *testing.T) {
	const versions = 450
	r := up(t, setup{fleet: onePlant})
	hq, err := r.HQ()
	must(t, err)
	upload, err := modelstore.Scan(r.model("old", goodModel, 1000))
	must(t, err)
	r.kill("p01/site/2") // it will need a whole copy
	for i := range versions {
		notes := make([]byte, 12_000)
		_, _ = rand.Read(notes)
		request := api.PublishRequest{Metadata: map[string]string{"notes": base64.StdEncoding.EncodeToString(notes)}}
		_, err := hq.PublishAs(t.Context(), plan.Version(fmt.Sprint("old", i)), upload, request, nil)
		must(t, err)
	}
	r.boot("p01/site/2")
	r.run("rollback", "old0", "--wait")
	r.awaitCopies()
	if info, err := os.Stat(filepath.Join(r.config("p01/site/2").Data, "hq-log.json")); err != nil || info.Size() > 2<<20 {
		t.Errorf("each change rewrites the whole copy: %v, %v", info.Size(), err)
	}

	r.kill("p01/site")
	r.wipe("hq")
	r.boot("hq", "p01/site/2")
	r.answers()
	models := decode[[]api.Model](r.run("model", "list", "-o", "json"))
	if len(models) != versions+1 || !models[1].Withdrawn {
		t.Errorf("HQ knows %d versions of %d, and has the rollback: %t", len(models), versions+1, models[1].Withdrawn)
	}
}
