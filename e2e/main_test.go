// Package e2e tests whole fleets through the command line, the camera ports and the lab's faults. A test runs real processes,
// unless it begins with inVirtualTime. Prefer that for a new test: it is quicker, and no busy machine can make it fail.
//
// The test binary plays every role, so the race detector covers them all. Each test starts its own lab with up, which
// keeps cameras sending parts, checks every verdict, and fails the test on a race or a panic in any log.
//
// A test fails if all of a line's nodes refuse a part, unless it has taken them away. An overloaded machine makes parts
// time out, so a timeout fails it only if the node answered 20 liveness calls in a row meanwhile, and no part. Each node
// is excused once if its stacks then show no waiting part. A full disk is played by a limit on the size of files.
package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel/internal/cli"
	"kestrel/internal/lab/virtual"
	"kestrel/internal/platform/durable"
)

const (
	// patience bounds every wait, with room for a machine that is badly overloaded.
	patience = 2 * time.Minute
	// asKestrel makes the test binary play kestrel. All that a test starts inherits it.
	asKestrel = "KESTREL_E2E_CHILD"
)

var realTime = flag.Bool("real", false, "run the tests that would use virtual time on real processes")

// inVirtualTime moves a test to virtual time. It comes first, and the test returns if it reports true.
// Package virtual says what such a test cannot do.
func inVirtualTime(t *testing.T, test func(*testing.T)) bool {
	t.Helper()
	return !*realTime && virtual.Ran(t, test)
}

// binary is the path of kestrel.
var binary string

func TestMain(m *testing.M) {
	durable.FreeBytes = pretendedRoom
	if os.Getenv(asKestrel) != "" && !virtual.InChild() {
		showStacks()
		os.Exit(cli.Main())
	}
	binary, _ = os.Executable()
	os.Setenv(asKestrel, "1")
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	_ = flag.Set("test.parallel", strconv.Itoa(roomForLabs())) // m.Run parses the command line, which overrides it
	os.Exit(m.Run())
}

// roomFile, in a machine's data folder, has the bytes that its disk is to have free.
const roomFile = "pretended-room"

// pretendedRoom is ample unless a test says otherwise: under 4 GiB agents warn, and give up references and models.
func pretendedRoom(dir string) int64 {
	text, _ := os.ReadFile(filepath.Join(dir, roomFile))
	if room, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return room
	}
	return 1 << 40
}

// roomForLabs is the default of -parallel. A lab mostly waits: it keeps a third of a core busy, and twice that under
// the race detector.
func roomForLabs() int {
	const most = 16 // they share one disk
	perCore := 3
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		perCore = 1
	}
	return min(perCore*runtime.GOMAXPROCS(0), most)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
