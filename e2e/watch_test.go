package e2e

import (
	"archive/tar"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// labelLosses labels twelve defects that only the old version caught. They are far apart, so that they are no run.
func (r *rig) labelLosses(plant fleet.PlantID, promoted plan.Epoch) {
	r.t.Helper()
	const losses, apart = 12, 100
	var rows []string
	r.await(func() error {
		rows = nil
		since := apart
		for _, a := range r.verdicts(fleet.Scope(plant), 0) {
			since++
			if a.Epoch >= promoted && a.Version == "v2" && a.Reinspect && a.Defective && since > apart {
				rows, since = append(rows, a.Part+",l01,true,crack"), 0
			}
		}
		if len(rows) < losses {
			return fmt.Errorf("%s has lost only %d defects", plant, len(rows))
		}
		return nil
	})
	r.inPlant(plant, 0, "labels", r.file("losses.csv", "part,line,defective,class\n"+strings.Join(rows[:losses], "\n"))).says("0 of them fit no part")
}

// savedState returns what a backup holds, and so what HQ has committed.
func (r *rig) savedState() *rollout.State {
	r.t.Helper()
	path := filepath.Join(r.t.TempDir(), "backup.tar")
	r.run("hq", "backup", path)
	file, err := os.Open(path)
	must(r.t, err)
	defer file.Close()
	archive := tar.NewReader(file)
	for range 2 {
		_, err = archive.Next()
		must(r.t, err)
	}
	data, err := io.ReadAll(archive)
	must(r.t, err)
	state, err := rollout.DecodeState(data)
	must(r.t, err)
	return state
}

func (r *rig) awaitUnwatched(scope fleet.Scope, words string) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Unwatched) != 1 || fmt.Sprint(s.Unwatched[0].On) != fmt.Sprint([]fleet.Scope{scope}) || !strings.Contains(s.Unwatched[0].Reason, words) {
			return fmt.Errorf("unwatched: %+v", s.Unwatched)
		}
		return nil
	})
}

// A plant needs about 17 lost defects for proof, and the fleet 12. Each plant here finds twelve and reports ten, and no leader hears both plants.
func TestHQPoolsALossThatNoPlantCanProveAcrossLeadersAndCuts(t *testing.T) {
	const plants = "plants:\n  - {id: p01, classes: [crack], lines: [{id: l01, nodes: 2}]}\n  - {id: p02, classes: [crack], lines: [{id: l01, nodes: 2}]}\n"
	r := up(t, setup{fleet: plants, traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate = 80
	}})
	r.awaitUnwatched("*", "v1 has no earlier version")
	// With the first model's seed, it rejects nothing that the first passes.
	r.publish("v2", runtime.Sim{Seed: "v1", Recall: 0.6, FalseRejectRate: firstModel.FalseRejectRate})
	// Under a cap the marked parts have weights by chance, and ten such labels can be worth fewer than six.
	r.start("v2", atOnce+heldGate+"max_reinspect_share: off\n")
	r.promote("v2")
	promoted := r.view().Epoch
	r.awaitUnwatched("*", "fewer than ten labels")
	r.run("status").says("nothing watches", "every line")

	r.labelLosses("p01", promoted)
	r.awaitUnwatched("p02", "fewer than ten labels")
	r.cut("p01")
	r.await(func() error {
		if !slices.ContainsFunc(r.savedState().Quality.Tallies["v2"]["p01"], func(t health.Tally) bool { return t.Labels > 0 }) {
			return errors.New("HQ has not saved the totals of p01")
		}
		return nil
	})
	r.kill("hq")
	r.boot("hq")
	r.awaitRollout("v2", api.Done, 1)

	r.cut("p02")
	r.labelLosses("p02", promoted)
	r.kill("p02/site/1", "p02/site/2")
	r.boot("p02/site/1", "p02/site/2")
	r.awaitRollout("v2", api.Done, 1)
	r.awaitServing("*", "v2")
	r.heal("p02")
	r.awaitRollout("v2", api.RolledBack, 1, "the watch after its promotion", "on all lines together")
	r.awaitServing("p02", "v1")
	r.heal("p01")
	r.awaitServing("*", "v1")

	r.kill(r.leader())
	rows, err := csv.NewReader(strings.NewReader(r.run("quality", "v2", "--by", "plant", "--every", "all", "--csv").stdout)).ReadAll()
	must(t, err)
	if len(rows) != 3 {
		t.Fatalf("want a row for each plant: %v", rows)
	}
	for i, plant := range []string{"p01", "p02"} {
		if row := rows[i+1]; row[1] != "promoted" || row[4] != plant || row[7] != "10" {
			t.Errorf("row %d is %v", i+1, row)
		}
	}
	r.run("rollout", "report", "v2").says("by HQ's gate, automatically", "in all plants together, v2 caught")
	pages := webClient(t, r.CA(), pki.HQ)
	room := r.process(r.leader()).URL
	webCall(t, pages, http.MethodPost, room+"/sign-in", url.Values{"token": {r.webToken("vera", plan.Viewer, "")}})
	webCall(t, pages, http.MethodGet, room+"/rollbacks/v2/report", nil).is(http.StatusOK, "Evidence after promotion", "v2 caught")
	r.run("quality").says("rollout", "promoted", "nothing is known")
	r.exits(2, "quality", "v9").says("v9")
	r.exits(2, "quality", "--plant", "p09").says("p09")
	r.exits(2, "quality", "--every", "5").says("a minute or more")
}
