package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
)

// A verdict that waited for any of these calls would wait for an hour, so no limit of time is needed.
func TestNodesWhoseDisksHangGoOnJudgingAndFallBack(t *testing.T) {
	// Without this limit, glibc opens a file of /sys in a new thread. That is on no disk, but the tracer would hold it up too.
	wrapper := filepath.Join(t.TempDir(), "kestrel")
	must(t, os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nMALLOC_ARENA_MAX=8 exec %q \"$@\"\n", binary), 0o755))
	r := up(t, setup{fleet: onePlant, traffic: noLabels, binary: wrapper})
	r.trial("v2")
	for _, node := range cellNodes {
		mend, err := r.HarmDisk(t.Context(), lab.GoneDisk, node)
		if errors.Is(err, lab.ErrNoTracer) {
			t.Skip(err)
		}
		must(t, err)
		defer mend()
	}
	r.rollBack("v2")
	r.awaitServing("p01", "v1")
	for _, node := range cellNodes {
		r.awaitParts(fleet.Scope(node), 100)
	}
}
