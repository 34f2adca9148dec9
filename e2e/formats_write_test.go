package e2e

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/ui"
)

var newRelease = flag.String("write-release", "", "keep this build's folders as testdata/release-N, which must not exist")

// keptFleet has the longest retention. Its LAN keeps a machine that recalls an old address from calling outside the lab.
const keptFleet = "classes: [crack, pore]\nplants: [{id: p01, retention: 3650d, lines: [{id: l01, nodes: 2}]}]\n" + withLAN

// keptModel is the size of the models in an archive.
const keptModel = 2000

// Add an archive with each release that changes a format, and never replace one:
//
//	go test ./e2e -run TestWriteTheFoldersOfARelease -write-release 6
//
// release-3 is from shortly before that release, and release-3-final from the release itself. No archive has a session,
// home.json or names, which belong to one machine, nor ledger/held or ledger/found, whose logs are like the others.
func TestWriteTheFoldersOfARelease(t *testing.T) {
	if *newRelease == "" {
		t.Skip("this runs once a release, with -write-release N")
	}
	dir := filepath.Join("testdata", "release-"+*newRelease)
	if _, err := os.Stat(dir); err == nil {
		t.Fatalf("%s exists, and is never replaced: give the next number", dir)
	}
	r := up(t, setup{fleet: keptFleet, size: keptModel})
	r.makeOddments()
	r.makeHold()
	r.withBroker(true) // this restarts the agents, which then seal their records
	r.makeHistory()

	stage := t.TempDir()
	keep := func(name, text string) { must(t, durable.WriteFile(filepath.Join(stage, name), []byte(text))) }
	keep("fleet.yaml", keptFleet)
	keep("opposite-labels.csv", r.cameras.oppositeLabels("v5"))
	r.run("hq", "backup", filepath.Join(stage, "backup.tar"))
	r.inPlant("p01", 0, "backup", filepath.Join(stage, "plant-backup.tar"))
	for name, args := range r.questions() {
		status := 0
		if name == "trace-v1" {
			status = 3 // the replaced node took its last records along
		}
		keep(filepath.Join("answers", name+".json"), r.exits(status, append(args, "-o", "json")...).stdout)
	}
	for _, path := range []string{r.OperatorConfig(), r.PlantConfig("p01")} {
		operator, err := config.LoadOperator(path)
		must(t, err)
		keep(filepath.Base(path)+".token", operator.Token)
	}
	must(t, os.CopyFS(filepath.Join(stage, "models"), os.DirFS(filepath.Join(r.Dir(), "models"))))
	r.cut("p01")
	r.await(func() error {
		_, err := os.Stat(filepath.Join(r.config("p01/site/1").Data, "cut-off.json"))
		return err
	})
	for _, name := range keptMachines {
		r.stopCleanly(name)
		c := r.config(name)
		must(t, os.CopyFS(filepath.Join(stage, name, "identity"), os.DirFS(c.Identity)))
		// It names this machine's folder and network cards, so a node that is started elsewhere would take itself for a copy.
		must(t, os.RemoveAll(filepath.Join(stage, name, "identity", "home.json")))
		must(t, os.CopyFS(filepath.Join(stage, name, "data"), os.DirFS(c.Data)))
	}

	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	must(t, errors.Join(w.AddFS(os.DirFS(stage)), w.Close()))
	must(t, os.MkdirAll("testdata", 0o755))
	must(t, os.Mkdir(dir, 0o755))
	must(t, os.WriteFile(filepath.Join(dir, archiveName), archive.Bytes(), 0o644))
}

// makeOddments leaves a revoked token, a spare in the place of a node, and a browser's ended session.
func (r *rig) makeOddments() {
	r.t.Helper()
	r.token("former", plan.Operator)
	r.run("token", "revoke", "former")
	join := r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.cut("p01")
	r.spareJoins("p01/l01/n1", join)
	r.heal("p01")
	r.awaitHistory("with a spare")
	r.await(func() error {
		if r.identity("p01/l01/n1").Provisional() {
			return errors.New("the spare has no certificate from HQ")
		}
		return nil
	})
	r.awaitWhole()
	signOuts := ui.OpenSignOutFile(filepath.Join(r.config("p01/site/1").Identity, "sign-outs.json"))
	must(r.t, signOuts.SignOut(r.t.Context(), ui.Session{Name: "lab at p01/site/1", Expires: 1}))
}

// makeHold gives the line a second model, top, and leaves its blind version top-2 promoted and held.
func (r *rig) makeHold() {
	r.t.Helper()
	for version, recall := range map[plan.Version]float64{"top-1": 1, "top-2": 0} {
		r.run("model", "publish", r.model(version, runtime.Sim{Recall: recall}, keptModel), "--version", string(version), "--model", "top")
	}
	names := strings.Replace(keptFleet, "nodes: 2", "nodes: 2, slots: 4, models: [inspect, top]", 1)
	r.run("fleet", "apply", r.file("names.yaml", r.fleetText(names)), "--initial", "top-1")
	good, cracked := r.product("top", []byte("G")), r.product("top", []byte("D"))
	cracked.parts.Store(1_000_000)
	good.awaitVersion("top-1")
	r.start("top-2", atOnce+neverPassingGate+"max_reinspect_share: off\n")
	good.awaitVersion("top-2")
	stop := good.run()
	r.promote("top-2")
	stop()
	r.await(func() error {
		if len(r.view().Holds) > 0 {
			return nil
		}
		for range 100 { // defects that come together count as one
			good.firstVersion()
		}
		cracked.firstVersion()
		labels := r.file("top.csv", fmt.Sprintf("part,line,call\ntop%d,l01,defective\n", cracked.parts.Load()))
		r.inPlant("p01", 0, "labels", labels, "--result-column", "call", "--save-mapping")
		time.Sleep(1500 * time.Millisecond) // more labels than a hold takes would withdraw the version
		return errors.New("top-2 is not held")
	})
	good.awaitVersion("top-1")
}

// makeHistory leaves v2 good, v3 withdrawn by HQ, v4 withdrawn by the plant and v5 running, with labels and no traffic.
func (r *rig) makeHistory() {
	r.t.Helper()
	try := func(version plan.Version, gate string) {
		r.publishSized(version, goodModel, keptModel)
		r.start(version, atOnce+gate)
		r.awaitServing("*", version)
		r.awaitParts("*", 60)
	}
	try("v2", quickGate)
	r.run("rollout", "wait", "v2")
	try("v3", neverPassingGate)
	r.freeze("hq/1", "hq/2")
	r.exits(3, "rollback", "v3", "--reason", "it misses cracks")
	r.thaw("hq/1", "hq/2")
	r.awaitRollout("v3", api.RolledBack, 1)
	r.rollBackAndWait("v3")
	try("v4", neverPassingGate)
	r.inPlant("p01", 0, "rollback", "v4", "--reason", "scrap is up")
	r.awaitRollout("v4", api.Paused, 1, "p01")
	r.run("rollout", "cancel", "v4")
	r.run("hq", "rotate-key", "--reason", "yearly")
	try("v5", neverPassingGate)
	must(r.t, r.cameras.stop())
	r.inPlant("p01", 0, "references", "add", "--line", "l01@inspect", folderOf(r.t, map[string]string{"a.png": shade(1), "b.png": shade(2)}), "--defective", "--class", "crack")
	r.inPlant("p01", 0, "references", "add", "--line", "l01@inspect", folderOf(r.t, map[string]string{"c.png": shade(3)}), "--good")
	r.awaitWhole()

	// A trace collects the nodes' last records. Their counts must reach HQ before its answers are kept.
	r.inPlant("p01", 0, "trace", "v5")
	var last string
	var steady int
	r.await(func() error {
		now := fmt.Sprint(r.ask("evidence"))
		if steady++; now != last || !strings.Contains(now, "labelled") {
			last, steady = now, 0
		}
		if steady < 100 {
			return errors.New("the counts of v5 are still moving")
		}
		return nil
	})
}

// oppositeLabels returns a file that denies every acknowledged label of the version's parts.
func (c *cameras) oppositeLabels(version plan.Version) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	judgedBy := map[string]plan.Version{}
	for _, p := range c.parts {
		judgedBy[p.ID] = p.Version
	}
	var text strings.Builder
	text.WriteString("part,line,defective\n")
	for _, batch := range c.labels {
		for _, label := range batch.Labels {
			if batch.Error == "" && judgedBy[label.Part] == version {
				fmt.Fprintf(&text, "%s,%s,%t\n", label.Part, label.Line, !label.Defective)
			}
		}
	}
	return text.String()
}

// stopCleanly stops a machine as an upgrade does.
func (r *rig) stopCleanly(name string) {
	r.t.Helper()
	must(r.t, syscall.Kill(r.process(name).PID, syscall.SIGTERM))
	r.await(func() error {
		if r.process(name).State == keeper.Running {
			return fmt.Errorf("%s still runs", name)
		}
		return nil
	})
}

// awaitVersion sends parts until the version judges one.
func (p *product) awaitVersion(want string) {
	p.r.t.Helper()
	p.r.await(func() error {
		if version, err := p.judge(); version != want {
			return errors.Join(fmt.Errorf("%q judges, want %s", version, want), err)
		}
		return nil
	})
}
