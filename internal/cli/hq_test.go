package cli

import (
	"path/filepath"
	"testing"

	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/pki"
)

func TestInitWritesFilesThatLoadAndNeverOverwritesThem(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	args := []string{"hq", "init", dir, "--replicas", "a.example:7400,b.example:7400,c.example:7401"}
	kestrel(t, args...).want(t, exitDone, "hq3.yaml")
	kestrel(t, args...).want(t, exitBadInput, "exists")

	machine, err := config.LoadMachine(filepath.Join(dir, "hq3.yaml"))
	mustSucceed(t, err)
	identity, err := pki.Load(machine.Identity)
	mustSucceed(t, err)
	if identity.Name != pki.ReplicaName(3) || machine.Listen != ":7401" || len(machine.Replicas) != 3 {
		t.Errorf("got %s with %+v", identity.Name, machine)
	}
	operator, err := config.LoadOperator(filepath.Join(dir, "operator.yaml"))
	mustSucceed(t, err)
	_, err = hqclient.NewClient(operator)
	mustSucceed(t, err)
}
