package virtual

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/check"
	model "kestrel/internal/node/runtime"
)

const (
	// childVariable is set in a process that runs one test in virtual time. It names the folder for that test's files.
	childVariable = "KESTREL_VIRTUAL_TEST"
	// memoryDisk spares the real disk the syncs of hours, if it has room for all the tests that run at once.
	memoryDisk, memoryDiskRoom = "/dev/shm", 8 << 30
)

// cores has a place for each test that may run at once. Each keeps one core busy.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// InChild reports whether Ran has started this process.
func InChild() bool { return os.Getenv(childVariable) != "" }

// Ran runs the test, which is its caller, again in virtual time, and reports true. In that second run it reports false.
// Since the network and the clock are global, that run has a process of its own. The test is parallel.
func Ran(t *testing.T, test func(*testing.T)) bool {
	t.Helper()
	switch {
	case current != nil:
		return false
	case !strings.Contains(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()+".", "."+t.Name()+"."):
		t.Fatal("a test must pass itself, or another would run in its place")
	case InChild():
		inBubble(t, test)
	default:
		t.Parallel()
		cores <- struct{}{}
		defer func() { <-cores }()
		output, err := runChild(t.Name())
		switch {
		case err != nil || check.Crash(output) != "":
			t.Fatalf("in virtual time (%v):\n%s", err, output)
		case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
			t.Skip(output)
		case !strings.Contains(output, "--- PASS: "+t.Name()+" "):
			t.Fatalf("the test did not run in virtual time:\n%s", output)
		}
		t.Logf("in virtual time:\n%s", output)
	}
	return true
}

// runChild runs one test of this binary, and returns all that it printed.
func runChild(name string) (string, error) {
	parent := os.TempDir()
	if disk := new(syscall.Statfs_t); syscall.Statfs(memoryDisk, disk) == nil && disk.Bavail*uint64(disk.Bsize) >= memoryDiskRoom {
		parent = memoryDisk
	}
	dir, err1 := os.MkdirTemp(parent, "kestrel-")
	binary, err2 := os.Executable()
	if err := errors.Join(err1, err2); err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	// It has no real deadline, so it yields to the labs that have.
	cmd := exec.Command("nice", "-n", "5", binary, "-test.v", "-test.run=^"+name+"$")
	// Without a PATH, nodes find no runner to start. More threads would only spin, since little happens at one instant.
	cmd.Env = append(os.Environ(), childVariable+"="+dir, model.LabVariable+"=1", "TMPDIR="+dir, "PATH=", "GOMAXPROCS=1", "GOGC=400", "GODEBUG=tracebacklabels=1")
	// A machine in virtual time has the pid 0, and a signal to that goes to the sender's whole group.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func inBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer func() {
		// A killed process leaves goroutines behind, such as those of its idle connections, and synctest objects to them.
		if r := recover(); r != nil && !strings.Contains(fmt.Sprint(r), "main bubble goroutine has exited") {
			panic(r)
		}
	}()
	today, dog := time.Now(), new(watchdog)
	go dog.watch()
	synctest.Test(t, func(t *testing.T) {
		// A bubble begins in 2000, but the kernel dates the files.
		time.Sleep(time.Until(today))
		simulate()
		go dog.feed()
		t.Cleanup(func() {
			t.Logf("%v of virtual time took %v of a core", time.Since(today).Round(time.Second), cpuTime().Round(100*time.Millisecond))
		})
		test(t)
	})
}
