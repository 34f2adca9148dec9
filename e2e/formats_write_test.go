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

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/lab/keeper"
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
//	go test ./e2e -run TestWriteTheFoldersOfARelease -write-release 4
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
	r.makeHistory()

	stage := t.TempDir()
	keep := func(name, text string) { must(t, durable.WriteFile(filepath.Join(stage, name), []byte(text))) }
	keep("fleet.yaml", keptFleet)
	keep("opposite-labels.csv", r.cameras.oppositeLabels("v5"))
	r.run("hq", "backup", filepath.Join(stage, "backup.tar"))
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
	try("v3", heldGate)
	r.freeze("hq/1", "hq/2")
	r.exits(3, "rollback", "v3", "--reason", "it misses cracks")
	r.thaw("hq/1", "hq/2")
	r.awaitRollout("v3", api.RolledBack, 1)
	r.rollBackAndWait("v3")
	try("v4", heldGate)
	r.inPlant("p01", 0, "rollback", "v4", "--reason", "scrap is up")
	r.awaitRollout("v4", api.Paused, 1, "p01")
	r.run("rollout", "cancel", "v4")
	r.run("hq", "rotate-key", "--reason", "yearly")
	try("v5", heldGate)
	must(r.t, r.cameras.stop())
	r.references(0, "add", folderOf(r.t, map[string]string{"a.png": shade(1), "b.png": shade(2)}), "--defective", "--class", "crack")
	r.references(0, "add", folderOf(r.t, map[string]string{"c.png": shade(3)}), "--good")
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
