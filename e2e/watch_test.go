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
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// labelLosses labels twelve defects that only the old version caught. They are far apart, so that they are no run.
func (r *rig) labelLosses(plant fleet.PlantID, promoted plan.Epoch) {
	r.t.Helper()
	const losses, apart = 12, 100
	var rows []string
	r.await(func() error {
		rows = nil
		since, stretch := apart, time.Time{}
		for _, a := range r.verdicts(fleet.Scope(plant), 0) {
			// Labels leave a plant by tens of one stretch of five minutes.
			at := time.Now().Add(a.Sent - clock.Now())
			if next := at.Add(time.Second).Truncate(5 * time.Minute); next != stretch && len(rows) < losses {
				rows, since, stretch = nil, 0, next
			}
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

// promoteDespiteHolds has a bad version serve everywhere. On a slow machine its disagreement alarm goes off before the waiver is through.
// On the blind lines it waits for that: a lift accepts the disagreement seen under the hold, and a waiver does not.
func (r *rig) promoteDespiteHolds(v plan.Version, blind ...fleet.Scope) {
	r.t.Helper()
	for _, line := range blind {
		r.awaitStatus(func(s api.FleetView) error {
			if !slices.ContainsFunc(s.Holds, func(h api.Hold) bool { return h.Scope.Covers(string(line)) }) {
				return fmt.Errorf("%s is not held", line)
			}
			return nil
		})
		r.awaitParts(line, 600)
	}
	r.advance(v)
	r.await(func() error {
		s := r.view()
		if len(s.Holds) > 0 {
			widest := slices.MinFunc(s.Holds, func(a, b api.Hold) int { return len(a.Scope) - len(b.Scope) })
			r.run("rollout", "lift", string(v), string(widest.Scope), "--reason", "it is meant to be bad")
		}
		lags := func(n api.NodeStatus) bool { return n.Version != v || n.Epoch != planEpoch(s, n.ID.Plant()) }
		if len(s.Holds) > 0 || s.Rollouts[0].State != api.Done || slices.ContainsFunc(s.Nodes, lags) {
			return fmt.Errorf("%s does not serve everywhere: %s", v, s.Rollouts[0].Reason)
		}
		return nil
	})
	r.awaitServing("*", v)
	r.awaitWhole()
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
	if inVirtualTime(t, TestHQPoolsALossThatNoPlantCanProveAcrossLeadersAndCuts) {
		return
	}
	const plants = "plants:\n  - {id: p01, classes: [crack], lines: [{id: l01, nodes: 2}]}\n  - {id: p02, classes: [crack], lines: [{id: l01, nodes: 2}]}\n"
	r := up(t, setup{fleet: plants, traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate = 80
	}})
	r.awaitUnwatched("*", "v1 has no earlier version")
	// With the first model's seed, it rejects nothing that the first passes.
	r.publish("v2", runtime.Sim{Seed: "v1", Recall: 0.6, FalseRejectRate: firstModel.FalseRejectRate})
	// Under a cap the marked parts have weights by chance, and ten such labels can be worth fewer than six.
	r.start("v2", atOnce+neverPassingGate+"max_reinspect_share: off\n")
	r.promoteDespiteHolds("v2")
	promoted := r.view().Epoch
	r.awaitUnwatched("*", "fewer than ten labels")
	r.run("status").says("nothing watches", "every line")

	r.labelLosses("p01", promoted)
	r.awaitUnwatched("p02", "fewer than ten labels")
	// A plant says at once that a line gets labels, and sends their total at its ledger's next tick.
	r.await(func() error {
		rows := decode[[]api.Quality](r.run("quality", "v2", "--plant", "p01", "-o", "json"))
		if !slices.ContainsFunc(rows, func(q api.Quality) bool { return q.Labels > 0 }) {
			return errors.New("HQ has not heard the totals of p01")
		}
		return nil
	})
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
	// The plant now sends no more counts of v2, so the figures must have been saved with the rollback.
	r.kill(r.leader())
	r.heal("p01")
	r.awaitServing("*", "v1")

	// The versions' recalls are 0.6 and 0.8, and both reject the same good parts. No crack was labelled that v2 caught.
	for by, fits := range map[string]func(row []string) bool{
		"plant":       func(row []string) bool { return row[7] == "10" && row[11] > "0.6" && row[11] < "0.95" },
		"plant,class": func(row []string) bool { return row[5] == "crack" && row[11] == "0.000000" },
	} {
		rows, err := csv.NewReader(strings.NewReader(r.run("quality", "v2", "--by", by, "--every", "all", "--csv").stdout)).ReadAll()
		must(t, err)
		if rows = slices.DeleteFunc(rows, func(row []string) bool { return by == "plant" && row[1] == "rollout" }); len(rows) != 3 {
			t.Fatalf("want a row for each plant: %v", rows)
		}
		for i, plant := range []string{"p01", "p02"} {
			if row := rows[i+1]; row[1] != "promoted" || row[4] != plant || row[9] != "10" || row[14] != "1.000000" || !fits(row) {
				t.Errorf("by %s, row %d is %v", by, i+1, row)
			}
		}
	}
	report := r.run("rollout", "report", "v2")
	var defects float64
	_, reason, _ := strings.Cut(report.stdout, "before it: of ")
	_, err := fmt.Sscanf(reason, "%g labelled defects it missed 20 that the old one caught, and caught 0", &defects)
	must(t, err)
	recall := 100 * (defects - 20) / defects
	if recall <= 60 || recall >= 95 {
		t.Errorf("20 lost of %g defects is no recall like the plants'", defects)
	}
	caught := fmt.Sprintf("v2 caught %.1f", recall)
	report.says("by HQ's gate, automatically", "in all plants together, "+caught, "the version before it 100.0")
	pages := webClient(t, r.CA(), pki.HQ)
	room := r.process(r.leader()).URL
	webCall(t, pages, http.MethodPost, room+"/sign-in", url.Values{"token": {r.webToken("vera", plan.Viewer, "")}})
	webCall(t, pages, http.MethodGet, room+"/rollbacks/v2/report", nil).is(http.StatusOK, "Evidence after promotion", caught)
	r.run("quality").says("rollout", "promoted", "nothing is known")
	r.exits(2, "quality", "v9").says("v9")
	r.exits(2, "quality", "--plant", "p09").says("p09")
	r.exits(2, "quality", "--every", "5").says("a minute or more")
}

// The version is blind on one line and better on the others, so nothing proves a loss without second looks.
func TestACutOffPlantHoldsABlindLineThroughRestartsUntilAPersonLifts(t *testing.T) {
	if inVirtualTime(t, TestACutOffPlantHoldsABlindLineThroughRestartsUntilAPersonLifts) {
		return
	}
	r := up(t, setup{
		fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}, {id: l03, nodes: 1}]}\n",
		first: &runtime.Sim{Recall: 0.5}, traffic: func(o *traffic.Options) { noLabels(o); o.DefectRate = 0.1 },
	})
	r.publish("v2", except(runtime.Sim{Recall: 1}, runtime.Override{Scope: "p01/l01", Recall: new(0.0)}))
	r.start("v2", atOnce+neverPassingGate+"max_reinspect_share: off\n")
	r.promoteDespiteHolds("v2", "p01/l01")
	promoted := r.view().Epoch
	r.cut("p01")

	labelled := 0
	r.await(func() error {
		if r.awaitParts("p01/l01", 40)[39].Version == "v1" {
			return nil
		}
		var rows []string
		for _, a := range r.verdicts("*", 0) {
			if a.Epoch >= promoted && a.Version == "v2" && (a.Reject || a.Reinspect) {
				rows = append(rows, fmt.Sprintf("%s,%s,%t", a.Part, path.Base(string(a.Node.Line())), a.Defective))
			}
		}
		labelled = len(rows)
		r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,defective\n"+strings.Join(rows, "\n")))
		return errors.New("p01/l01 still serves v2")
	})
	r.awaitServing("p01/l01", "v1")

	end := r.allowStall("p01/l01")
	r.kill("p01/site/1", "p01/site/2", "p01/l01")
	restarted := clock.Now()
	r.boot("p01/l01", "p01/site/1", "p01/site/2")
	r.awaitServing("p01/l01", "v1")
	end()
	r.inPlant("p01", 0, "status").says("held v2 in shadow in p01/l01")
	r.heal("p01")
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Holds) != 1 || s.Holds[0].Scope != "p01/l01" || s.Holds[0].Version != "v2" {
			return fmt.Errorf("the holds are %+v", s.Holds)
		}
		return nil
	})
	r.run("status").says("Held until labels decide", "p01/l01")
	r.leaderMetrics(r.token("prometheus", plan.Viewer)).is(http.StatusOK, `kestrel_hold_age_seconds{scope="p01/l01",version="v2"}`)
	r.awaitServing("p01/l02", "v2")

	// Each line keeps back fewer than ten labels of a stretch, and the test may span two.
	countsOnce := func() error {
		rows := decode[[]api.Quality](r.run("quality", "v2", "--every", "all", "-o", "json"))
		if got := rows[len(rows)-1].Labels; got > int64(labelled) || got <= int64(labelled-60) {
			return fmt.Errorf("HQ counts %d of %d labels", got, labelled)
		}
		return nil
	}
	r.await(countsOnce)
	r.kill("p01/site/1")
	r.wipe("p01/site/1")
	r.boot("p01/site/1")
	r.awaitWhole()
	r.kill("p01/site/2")
	r.awaitParts("p01/l01", 200)
	must(t, countsOnce())
	r.neverServed("p01/l01", "v2", restarted)

	r.exits(2, "rollout", "lift", "v2", "p01/l01").says("reason")
	r.run("rollout", "lift", "v2", "p01/l01", "--reason", "a test")
	r.awaitServing("p01/l01", "v2")
}
