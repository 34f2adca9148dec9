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
func (r *rig) wholeHistory() (all []*api.Entry, _ error) {
	hq, err := r.HQ()
	must(r.t, err)
	for before := uint64(0); before != 1; before = all[0].Seq {
		page, err := hq.History(r.t.Context(), api.HistoryQuery{Before: before, Limit: 100})
		if err != nil {
			return nil, err
		}
		if all = slices.Concat(page, all); all[len(all)-1].Seq-all[0].Seq+1 != uint64(len(all)) {
			r.t.Fatalf("the history has a gap before change %d", before)
		}
	}
	return all, nil
}

func TestThePastLeavesHQsStateAndOutlastsItsDisks(t *testing.T) {
	if inVirtualTime(t, TestThePastLeavesHQsStateAndOutlastsItsDisks) {
		return
	}
	const versions = 80
	r := up(t, setup{fleet: twoPlants})
	hq, err := r.HQ()
	must(t, err)
	folder := r.model("old", goodModel, 100)
	publish := func(i int) error {
		must(t, os.WriteFile(filepath.Join(folder, "notes"), fmt.Append(nil, i), 0o600))
		upload, err := modelstore.Scan(folder)
		must(t, err)
		_, err = hq.PublishAs(t.Context(), plan.Version(fmt.Sprint("old", i)), upload, api.PublishRequest{}, nil)
		return err
	}
	listed := func() int { return len(decode[[]api.Model](r.run("model", "list", "-o", "json"))) }

	r.step("with one plant cut off, too few hold the archive")
	r.cut("p02")
	for i := range versions {
		must(t, publish(i))
	}
	for i := range 2*archive.Recent - versions {
		r.run("rollback", "old70", "--reason", fmt.Sprint("complaint ", i)) // each new reason is a change
	}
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
		r.await(func() error { _, err := r.wholeHistory(); return err })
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
