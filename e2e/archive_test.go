package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

// wholeHistory pages through it, and fails at a gap.
func (r *rig) wholeHistory() error {
	var all []*api.Entry
	hq, err := r.HQ()
	must(r.t, err)
	for before := uint64(0); before != 1; before = all[0].Seq {
		page, err := hq.History(r.t.Context(), api.HistoryQuery{Before: before, Limit: 100})
		if err != nil {
			return err
		}
		if all = slices.Concat(page, all); all[len(all)-1].Seq-all[0].Seq+1 != uint64(len(all)) {
			r.t.Fatalf("the history has a gap before change %d", before)
		}
	}
	return nil
}

// publishOld publishes old0 and so many more that the first of them lose their files, and then makes the history long enough
// for an archive. Every tenth has the backbone vit, and old1 alone has the backbone first. It returns the folder of the last.
func (r *rig) publishOld(versions int) (folder string) {
	hq, err := r.HQ()
	must(r.t, err)
	folder = r.model("old", goodModel, 100)
	for i := range versions {
		must(r.t, os.WriteFile(filepath.Join(folder, "notes"), fmt.Append(nil, i), 0o600))
		upload, err := modelstore.Scan(folder)
		must(r.t, err)
		req := api.PublishRequest{Metadata: map[string]string{"backbone": "other"}}
		if i%10 == 0 {
			req.Metadata["backbone"] = "vit"
		} else if i == 1 {
			req.Metadata["backbone"] = "first"
		}
		_, err = hq.PublishAs(r.t.Context(), plan.Version(fmt.Sprint("old", i)), upload, req, nil)
		must(r.t, err)
	}
	for i := range 2*archive.Recent - versions {
		r.run("rollback", "old71", "--reason", fmt.Sprint("complaint ", i)) // each new reason is a change
	}
	return folder
}

func TestCommandsReachArchivedVersions(t *testing.T) {
	if inVirtualTime(t, TestCommandsReachArchivedVersions) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publishOld(80)
	r.awaitHistory("old versions into the archive") // old0 to old28

	r.step("previews")
	r.run("rollback", "old2", "--dry-run").says("Would withdraw 1 version")
	r.exits(2, "rollback", "v1", "--to", "old2", "--dry-run").says("does not hold the files of old2")
	r.exits(2, "rollout", "plan", r.rolloutFile("old2", "")).says("does not hold the files of old2")

	r.step("taking a version out of the archive is no change by somebody else")
	status := decode[api.Status](r.run("status", "-o", "json"))
	r.exits(1, "rollback", "old3", "--expect-epoch", fmt.Sprint(status.Epoch-1)).says("look at it again")
	status = decode[api.Status](r.run("status", "-o", "json"))
	r.run("rollback", "old4", "--expect-epoch", fmt.Sprintf("%d-%d", status.Epoch, status.Mark)).says("rolled back old4")

	r.step("metadata selects them too")
	r.run("rollback", "--meta", "backbone=vit", "--dry-run").says("Would withdraw 8 versions")
	result := decode[api.RollbackSetResult](r.run("rollback", "--meta", "backbone=vit", "-o", "json"))
	if got, want := fmt.Sprint(result.Versions), "[old0 old10 old20 old30 old40 old50 old60 old70]"; got != want {
		t.Errorf("it has withdrawn %s, want %s", got, want)
	}
	r.run("rollback", "--meta", "backbone=first", "--wait").says("rolled back old1")

	r.step("a lost archive shows, and holds up no rollback of other versions")
	r.awaitCopies()
	r.wipe("hq")
	r.boot("hq")
	r.answers()
	r.cut("p01")
	r.cut("p02")
	r.run("hq", "replicas").says("1 part of the archive")
	r.exits(1, "hq", "backup", filepath.Join(r.Dir(), "nightly.tar")).says("1 part of the archive")
	r.run("rollback", "old5", "old75").says("old75", "repeat this rollback")
	r.run("rollback", "--meta", "backbone=other").says("rolled back old", "repeat this rollback")
	r.heal("*")
	r.await(r.wholeHistory)
	r.run("rollback", "--meta", "backbone=other").says("also rolled back old11")
	r.run("model", "show", "old2").says("withdrawn")
}

func TestThePastLeavesHQsStateAndOutlastsItsDisks(t *testing.T) {
	if inVirtualTime(t, TestThePastLeavesHQsStateAndOutlastsItsDisks) {
		return
	}
	const versions = 80
	r := up(t, setup{fleet: twoPlants})
	listed := func() int { return len(decode[[]api.Model](r.run("model", "list", "-o", "json"))) }

	r.step("with one plant cut off, too few hold the archive")
	r.cut("p02")
	folder := r.publishOld(versions)
	r.awaitHistory("into the archive")
	time.Sleep(time.Minute)
	if n := listed(); n != versions+1 {
		t.Fatalf("HQ lists %d versions", n)
	}
	r.heal("p02")
	r.awaitHistory("old versions into the archive")
	if n := listed(); n > rollout.KeepUntried+2 {
		t.Fatalf("HQ still lists %d versions", n)
	}
	backup := filepath.Join(r.Dir(), "nightly.tar")
	r.run("hq", "backup", backup)
	r.run("hq", "verify", backup)

	knows := func(old string) {
		t.Helper()
		r.await(r.wholeHistory)
		r.run("model", "show", old).says(old)
		r.run("history", old).says("published " + old)
		r.exits(2, "model", "publish", folder, "--version", old).says("already names other files")
	}
	knows("old1")

	r.step("HQ loses its disks, and only the plants are left")
	r.awaitCopies()
	r.wipe("hq")
	r.boot("hq")
	r.answers()
	knows("old2")
	r.awaitServing("*", "v1")

	r.step("the plants' agents lose theirs too, and only the backup is left")
	r.kill("hq", "p01/site", "p02/site")
	r.wipe("hq", "p01/site", "p02/site")
	r.boot("hq")
	r.run("hq", "restore", backup, "--reason", "all disks were lost")
	r.boot("p01/site", "p02/site")
	r.answers()
	knows("old3")
}
