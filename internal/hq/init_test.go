package hq

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/pki"
)

func TestAClusterIsNotFoundedWithOneAddressTwice(t *testing.T) {
	if _, err := Init(t.TempDir(), []string{"hq1:7400", "hq2:7400", "hq1:7400"}); err == nil || !strings.Contains(err.Error(), "hq1:7400 is listed twice") {
		t.Errorf("got %v", err)
	}
}

func TestInitOverwritesNoKeys(t *testing.T) {
	dir, replicas := t.TempDir(), []string{"hq1:7400"}
	must(Init(dir, replicas))
	must(0, os.Remove(filepath.Join(dir, pki.CAFile)))
	before := must(pki.LoadAuthority(filepath.Join(dir, "hq1"))).Cluster()
	if _, err := Init(dir, replicas); err == nil || must(pki.LoadAuthority(filepath.Join(dir, "hq1"))).Cluster() != before {
		t.Errorf("the keys are gone, and the error is %v", err)
	}
}
