package e2e

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

const archiveName = "folders.zip"

var (
	keptMachines = append([]string{"p01/l01/n1", "p01/l01/n2", "p01/site/1", "p01/site/2"}, replicas...)
	keptVersions = []plan.Version{"v1", "v2", "v3", "v4", "v5"}
	// laterQuestions were not put to the first archives.
	laterQuestions = []string{"tokens", "references", "mappings", "trace-top-2", "quality"}
)

// An archive is never made anew to pass this test: if it fails, an upgrade would lose someone's data.
func TestFoldersOfEveryReleaseStillOpen(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob(filepath.Join("testdata", "release-*", archiveName))
	if len(archives) == 0 {
		t.Fatalf("there is no archive: %v", err)
	}
	for _, path := range archives {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) { upgradeFrom(t, path).checkWhole() })
	}
}

func TestBackupsThatRelease4KeptInAPlantRestoreItAndHQ(t *testing.T) {
	u := upgradeFrom(t, filepath.Join("testdata", "release-4", archiveName))
	u.wipe("hq")
	u.boot("p01/site", "hq")
	u.recalls("history", "tokens", "quality")

	u.kill("hq", "p01/site")
	u.wipe("p01/site")
	u.exits(0, "plant", "restore", filepath.Join(u.kept, "plant-backup.tar"), "--config", u.process("p01/site/1").Config)
	// Emptied agents know no token until some machine gives them a plan.
	u.boot("p01")
	u.recalls("references", "mappings", "trace-v1", "trace-v2", "trace-v3", "trace-v4", "trace-v5", "trace-top-2")
}

// upgraded is a lab on the folders of an earlier release, which are unpacked in kept.
type upgraded struct {
	*rig
	kept string
}

// checkWhole starts the agents alone at first, so that they cannot learn from another role what they have lost. HQ opens only
// once they call, and no agent of releases 1 to 3 has a copy of its log.
func (u upgraded) checkWhole() {
	u.boot("p01/site")
	u.recalls("plant", "references", "mappings", "trace-v1", "trace-v2", "trace-v3", "trace-v4", "trace-v5", "trace-top-2")
	// A part's first label stands, so each opposite one shows that the agents still hold it.
	saved := decode[part.Saved](u.inPlant("p01", 0, "labels", filepath.Join(u.kept, "opposite-labels.csv"), "-o", "json"))
	if saved.Saved == 0 || saved.Contradicted != saved.Saved {
		u.t.Errorf("the agents hold %d of %d labels", saved.Contradicted, saved.Saved)
	}

	u.boot("hq")
	// Before any new part is judged, since unlabelled parts change how quality weighs the labelled ones.
	u.recalls("history", "models", "epoch", "tokens", "quality")
	u.awaitModels()
	u.kill("hq")

	// A candidate needs a lease from HQ, so the nodes begin with the good version.
	u.boot("p01/l01")
	u.judges("v2")
	u.keepsHold()
	u.boot("hq")
	u.awaitRollout("v5", api.Running, 1)
	u.awaitRollout("v3", api.RolledBack, 1)
	u.awaitWhole()
	u.recalls("evidence")
	u.keepsHold()
	u.judges("v5")
	u.run("rollback", "v5", "--wait")
	u.judges("v2")
	for _, name := range keptMachines {
		if u.logged(name, "without the saved plan") > 0 {
			u.t.Errorf("%s has taken its saved plan for damaged", name)
		}
	}

	u.kill("p01")
	u.wipe("hq")
	u.boot("hq")
	u.run("hq", "restore", filepath.Join(u.kept, "backup.tar"), "--reason", "all three disks were lost").says("waits for p01")
	u.run("hq", "force-start", "--reason", "the plant is lost too")
	u.recalls("history")
	u.awaitRollout("v5", api.Paused, 1)
	u.awaitModels()
}

// hasTop reports whether the line has a second model, as it does in archives from release 4 on.
func (r *rig) hasTop() bool {
	_, err := os.Stat(filepath.Join(r.Dir(), "models", "top-2"))
	return err == nil
}

// keepsHold checks that top-1 judges in the place of top-2, in an archive that has them.
func (u upgraded) keepsHold() {
	u.t.Helper()
	if !u.hasTop() {
		return
	}
	top := u.product("top", []byte("G"))
	top.parts.Store(time.Now().UnixMilli()) // no id is used twice
	if version := top.firstVersion(); version != "top-1" {
		u.t.Errorf("%s judges, although it is held", version)
	}
}

// awaitModels waits until every replica has the bytes of every version.
func (u upgraded) awaitModels() {
	u.t.Helper()
	for _, name := range replicas {
		for _, version := range keptVersions {
			u.await(func() error { return u.sound(name, version) })
		}
	}
}

// upgradeFrom starts a lab for its ports and links, stops its machines, and gives them the archive's folders.
func upgradeFrom(t *testing.T, path string) upgraded {
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer archive.Close()
	kept := t.TempDir()
	must(t, os.CopyFS(kept, archive))
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join(kept, name))
		must(t, err)
		return string(text)
	}
	r := up(t, setup{fleet: read("fleet.yaml"), model: filepath.Join(kept, "models", "v1")})
	r.kill(keptMachines...)
	must(t, os.CopyFS(filepath.Join(r.Dir(), "models"), os.DirFS(filepath.Join(kept, "models"))))

	authority, err := pki.LoadAuthority(filepath.Join(kept, "hq/1/identity"))
	must(t, err)
	for _, name := range keptMachines {
		c := r.config(name)
		for folder, to := range map[string]string{"identity": c.Identity, "data": c.Data} {
			must(t, os.RemoveAll(to))
			// The copies are new files, so no record is past its retention.
			must(t, os.CopyFS(to, os.DirFS(filepath.Join(kept, name, folder))))
		}
		// A running fleet would have renewed its certificates, which last a year.
		id := r.identity(name)
		grant, err := authority.Grant(id.Claim(), time.Now().Add(pki.CertificateLife), 0)
		must(t, err)
		must(t, id.Renew(grant.Certificate))
	}
	r.file(pki.CAFile, read("hq/1/identity/"+pki.CAFile))
	for _, path := range []string{r.OperatorConfig(), r.PlantConfig("p01")} {
		must(t, os.Rename(r.configWith(path, read(filepath.Base(path)+".token")), path))
	}
	// The first handle's client trusts the cluster that is gone.
	reopened, err := lab.Open(r.Dir())
	must(t, err)
	hq, err := reopened.HQ()
	must(t, err)
	t.Cleanup(hq.Close)
	r.Watched = &lab.Watched{Lab: reopened}
	return upgraded{r, kept}
}

// questions returns the commands whose answers an archive keeps.
func (r *rig) questions() map[string][]string {
	line := "l01"
	if r.hasTop() {
		line = "l01@inspect"
	}
	all := map[string][]string{
		"history":    {"history", "--limit", "0"},
		"models":     {"model", "list"},
		"epoch":      {"status"},
		"tokens":     {"token", "list"},
		"references": {"plant", "references", "list", "--imported", "--line", line, "--config", r.PlantConfig("p01")},
		"mappings":   {"plant", "mappings", "list", "--config", r.PlantConfig("p01")},
		"quality":    {"quality", "v2", "--every", "all"},
		"evidence":   {"rollout", "explain", "v5"},
		"plant":      {"plant", "status", "--config", r.PlantConfig("p01")},
	}
	for _, version := range append([]plan.Version{"top-2"}, keptVersions...) {
		all["trace-"+string(version)] = []string{"plant", "trace", string(version), "--config", r.PlantConfig("p01")}
	}
	return all
}

// lasting leaves out of an answer what changes with the time, or with who is running.
func lasting(answer any) any {
	fields, ok := answer.(map[string]any)
	if !ok {
		return answer
	}
	kept := map[string]any{}
	for _, name := range []string{"epoch", "withdrawn", "local_decisions", "audit", "parts", "evidence", "whole", "judged", "labelled", "references", "mappings"} {
		if value, ok := fields[name]; ok {
			kept[name] = lasting(value)
		}
	}
	return kept
}

// ask returns what lasts of today's answer to a question.
func (r *rig) ask(question string) (any, error) {
	r.t.Helper()
	out, err := r.Run(r.t.Context(), append(r.questions()[question], "-o", "json")...)
	// A trace exits with 3 while nodes are down, and still lists its parts.
	if err != nil && (len(out) == 0 || !strings.HasPrefix(question, "trace-")) {
		return nil, fmt.Errorf("ask for %s: %w", question, err)
	}
	return lasting(decode[any](output{t: r.t, stdout: string(out)})), nil
}

// stillAnswers returns what today's answer to a question lacks of an earlier one.
func (r *rig) stillAnswers(question string, was any) error {
	is, err := r.ask(question)
	if err != nil {
		return err
	}
	return covers(question, was, is)
}

// recalls waits until today's answers hold all that the release's did.
func (u upgraded) recalls(questions ...string) {
	u.t.Helper()
	for _, question := range questions {
		u.step("compare %s", question)
		text, err := os.ReadFile(filepath.Join(u.kept, "answers", question+".json"))
		if errors.Is(err, os.ErrNotExist) && slices.Contains(laterQuestions, question) {
			continue
		}
		must(u.t, err)
		was := lasting(decode[any](output{t: u.t, stdout: string(text)}))
		u.await(func() error { return u.stillAnswers(question, was) })
	}
}

// covers compares decoded JSON. Any object may have gained fields, and the history may have gained entries.
func covers(path string, was, is any) error {
	var lacks []error
	switch was := was.(type) {
	case map[string]any:
		is, _ := is.(map[string]any)
		for name, value := range was {
			lacks = append(lacks, covers(path+"."+name, value, is[name]))
		}
	case []any:
		is, _ := is.([]any)
		if len(is) < len(was) || len(is) > len(was) && path != "history" {
			return fmt.Errorf("%s had %d entries, and has %d", path, len(was), len(is))
		}
		for i, value := range was {
			lacks = append(lacks, covers(fmt.Sprintf("%s[%d]", path, i), value, is[i]))
		}
	case float64:
		// This estimate weighs each kind of part by its rate of labelling, which depends a little on the order in which counts arrive.
		margin := 0.0
		if strings.Contains(path, ".audited_recall.") {
			margin = 0.005
		}
		if now, ok := is.(float64); !ok || math.Abs(now-was) > margin {
			return fmt.Errorf("%s was %v, and is %v", path, was, is)
		}
	default:
		if !reflect.DeepEqual(was, is) {
			return fmt.Errorf("%s was %v, and is %v", path, was, is)
		}
	}
	return errors.Join(lacks...)
}

// judges sends parts until every node serves the version, and checks each verdict against the kept models.
func (u upgraded) judges(version plan.Version) {
	u.t.Helper()
	verdicts := check.NewVerdicts()
	for _, allowed := range slices.Compact([]plan.Version{"v2", version}) {
		sim, err := runtime.ReadSim(filepath.Join(u.kept, "models", string(allowed)))
		must(u.t, err)
		verdicts.Publish(allowed, sim)
		verdicts.Allow(allowed, 1)
	}
	options := u.Traffic()
	noLabels(&options)
	ctx, cancel := context.WithCancel(u.t.Context())
	var running errgroup.Group
	running.Go(func() error { return traffic.Run(ctx, options, traffic.Observer{Attempt: verdicts.Observer().Attempt}) })
	watched := lab.Watched{Lab: u.Lab, Verdicts: verdicts}
	err := watched.AwaitServing(ctx, patience, u.Nodes("*"), version, 0)
	cancel()
	must(u.t, errors.Join(err, running.Wait()))
	_, err = verdicts.Finish()
	must(u.t, err)
}
