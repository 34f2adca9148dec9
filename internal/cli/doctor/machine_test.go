package doctor

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/pki"
)

func TestTheDoctorFindsWhatKeepsAReplicaFromStarting(t *testing.T) {
	dir, replicas := t.TempDir(), []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"} // never dialled
	if _, err := hq.Init(dir, replicas); err != nil {
		t.Fatal(err)
	}
	var r Report
	r.identity(config.Machine{Name: "hq/1", Identity: filepath.Join(dir, "hq1"), Replicas: replicas[:1]}, pki.ReplicaName(1), "")
	if got := fmt.Sprint(&r); !strings.Contains(got, "the cluster has 3") {
		t.Errorf("the report is %s", got)
	}
}
