package cli

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/platform/knownissue"
)

func TestAScriptCanTellThatLinesWillNotServeTheVersionThatItNamed(t *testing.T) {
	pretend(t, pki.ReplicaName(1), answering(api.Result{Changed: true, Summary: "rolled back v2; 1 line will NOT serve v3"}))
	got := kestrel(t, "rollback", "v2", "--to", "v3")
	knownissue.Expect(t, got.status != exitDone, "the command exits %d", got.status)
}
