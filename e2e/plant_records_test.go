package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrel/internal/plant/export"
	"kestrel/internal/plant/labelfile"
	"kestrel/oip"
)

// judgeParts sends parts to one node, and returns their ids once the agents have them.
func (r *rig) judgeParts(prefix string, n int) (ids []string) {
	line := r.stationAt("p01/l01/n1")
	for i := range n {
		ids = append(ids, fmt.Sprintf("%s-%03d", prefix, i))
		_, err := line.Judge(r.t.Context(), ids[i], oip.Bytes([]byte([]string{"D", "G"}[i%2]+ids[i])))
		must(r.t, err)
	}
	r.inPlant("p01", 0, "find", ids[n-1])
	return ids
}

// recordsAfter returns the ids with a prefix that `plant records` prints, and its last cursor.
func (r *rig) recordsAfter(cursor, prefix string) (ids []string, last string) {
	for text := range strings.Lines(r.inPlant("p01", 0, "records", "--after", cursor).stdout) {
		var line struct{ Part, Cursor string }
		must(r.t, json.Unmarshal([]byte(text), &line))
		if last = line.Cursor; strings.HasPrefix(line.Part, prefix) {
			ids = append(ids, line.Part)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids))), last
}

func TestAPlantsRecordsAreFedExportedAndRestoredAfterEveryDiskIsLost(t *testing.T) {
	if inVirtualTime(t, TestAPlantsRecordsAreFedExportedAndRestoredAfterEveryDiskIsLost) {
		return
	}
	const one, two = "p01/site/1", "p01/site/2"
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	must(t, r.cameras.stop())
	first := r.judgeParts("x-a", 20)
	fed, cursor := r.recordsAfter("", "x-")
	second := r.judgeParts("x-b", 20)
	if later, _ := r.recordsAfter(cursor, "x-"); !slices.Equal(fed, first) || !slices.Equal(later, second) {
		t.Errorf("the feed has %v, and then %v", fed, later)
	}
	r.inPlant("p01", 2, "records", "--after", cursor[1:]).says("cursor")

	r.references(0, "add", folderOf(t, map[string]string{"master.img": "D master"}), "--defective")
	r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,call\nx-a-001,l01,good\n"), "--result-column", "call", "--save-mapping")
	dir := t.TempDir()
	saved, table := filepath.Join(dir, "p01.tar"), filepath.Join(dir, "p01.parquet")
	r.inPlant("p01", 0, "backup", saved)
	r.inPlant("p01", 2, "backup", saved).says("not the name of a new file")
	restore := func(status int, file string) output {
		return r.exits(status, "plant", "restore", file, "--config", r.process(one).Config)
	}
	restore(1, saved).says("stop the site agent")

	r.kill("p01")
	r.wipe("p01")
	whole, err := os.ReadFile(saved)
	must(t, err)
	restore(1, r.file("cut.tar", string(whole[:len(whole)/2]))).says("cut short")
	restore(0, saved)
	r.boot("p01")
	r.awaitWhole()
	r.awaitFiles("references/images", exactly(1), two)
	r.await(func() error {
		_, err := os.Stat(filepath.Join(r.process(two).Data, "mappings.json"))
		return err
	})
	r.kill(one)

	r.awaitListedAlone(1)
	if known := decode[labelfile.Known](r.inPlant("p01", 3, "mappings", "list", "-o", "json")); len(known.Mappings) != 1 {
		t.Errorf("the mappings are %v", known.Mappings)
	}
	// The nodes may have judged parts between the backup and their loss.
	r.inPlant("p01", 3, "find", "x-a-001").says("good")
	r.inPlant("p01", 3, "export", table).says("gap: p01/l01/n1")
	rows, err := parquet.ReadFile[export.Row](table)
	must(t, err)
	var ids []string
	verdicts := map[string]bool{}
	for _, row := range rows {
		if strings.HasPrefix(row.Part, "x-") && row.Version == "v1" && row.Line == "p01/l01" && row.Score != nil {
			ids, verdicts[row.Verdict] = append(ids, row.Part), true
		}
	}
	if slices.Sort(ids); !slices.Equal(ids, slices.Concat(first, second)) || len(verdicts) != 2 {
		t.Errorf("the export has the parts %v, and the verdicts %v", ids, verdicts)
	}
}

func TestTheLastReleaseCopiesAnUpgradedAgentsRecordsAndOpensItsFolder(t *testing.T) {
	const one, two = "p01/site/1", "p01/site/2"
	m := upOnLastRelease(t, setup{fleet: onePlant, traffic: noLabels})
	must(t, m.cameras.stop())
	m.judgeParts("x", 40)
	passes := func() int {
		out, _ := m.Run(t.Context(), "plant", "trace", "v1", "--config", m.PlantConfig("p01")) // the nodes' silence is a gap
		return strings.Count(string(out), "\nx-")
	}
	want := passes()
	awaitPasses := func() {
		t.Helper()
		m.await(func() error {
			if got := passes(); got != want || want == 0 {
				return fmt.Errorf("the trace has %d of %d passes", got, want)
			}
			return nil
		})
	}
	m.upgrade(one)
	m.await(func() error {
		if sealed, _ := filepath.Glob(filepath.Join(m.process(one).Data, "ledger/records/*.sealed.*")); sealed == nil {
			return errors.New("nothing is sealed")
		}
		return nil
	})

	m.kill("p01/l01")
	m.wipe(two)
	m.boot(two)
	m.await(func() error {
		logs, _ := filepath.Glob(filepath.Join(m.process(two).Data, "ledger/records/*"))
		for _, path := range logs {
			if data, _ := os.ReadFile(path); strings.Contains(string(data), "x-000") {
				return nil
			}
		}
		return errors.New("the last release has copied nothing")
	})
	m.stopCleanly(one)
	awaitPasses()

	m.step("the upgraded agent goes back, and is alone")
	m.kill(two)
	must(t, os.Remove(filepath.Join(filepath.Dir(m.process(one).Config), "upgraded")))
	m.boot(one)
	m.runs(one, filepath.Join(m.programs, "last"))
	awaitPasses()
}
