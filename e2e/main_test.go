// Package e2e tests kestrel as real processes, through its command line, its camera ports and the lab's faults.
//
// The test binary plays every role, so the race detector covers them all. Each test starts its own lab with up, which
// keeps cameras sending parts, checks every verdict, and fails the test on a race or a panic in any log.
package e2e

import (
	"os"
	"runtime"
	"testing"
	"time"

	"kestrel/internal/cli"
)

const (
	// patience bounds every wait, with room for a machine that is badly overloaded.
	patience = 2 * time.Minute
	// asKestrel makes the test binary play kestrel. All that a test starts inherits it.
	asKestrel = "KESTREL_E2E_CHILD"
)

var (
	// binary is the path of kestrel.
	binary string
	// turns bounds the labs that run at once, since each is a dozen or more processes.
	turns = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
)

func TestMain(m *testing.M) {
	if os.Getenv(asKestrel) != "" {
		os.Exit(cli.Main())
	}
	binary, _ = os.Executable()
	os.Setenv(asKestrel, "1")
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// takeTurn makes the test parallel, and waits until the machine has room for another lab.
func takeTurn(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
