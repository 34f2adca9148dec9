package cli

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
)

func TestAScriptCanTellThatLinesWillNotServeTheVersionThatItNamed(t *testing.T) {
	pretend(t, pki.ReplicaName(1), answering(api.Result{Changed: true, Summary: "rolled back v2; 1 line will NOT serve v3", LeftOut: []fleet.Scope{"p01/l01"}}))
	got := kestrel(t, "rollback", "v2", "--to", "v3")
	if got.status != exitFailed {
		t.Errorf("the command exits %d", got.status)
	}
}
