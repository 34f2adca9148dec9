//go:build linux && amd64

package skew

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// TestMain lets the test binary play a process that tells the time whenever it is asked.
func TestMain(m *testing.M) {
	if os.Getenv("SKEW_CHILD") == "" {
		os.Exit(m.Run())
	}
	for began, in := time.Now(), bufio.NewScanner(os.Stdin); in.Scan(); {
		fmt.Println(time.Now().UnixNano(), int64(time.Since(began)))
	}
}

func TestEachClockShiftsByItself(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), "SKEW_CHILD=1")
	in, err := child.StdinPipe()
	must(err)
	out, err := child.StdoutPipe()
	must(err)
	must(child.Start())
	defer func() { _, _ = in.Close(), child.Wait() }()
	ask := func() (got Offsets) {
		var wall int64
		fmt.Fprintln(in)
		_, err := fmt.Fscanln(out, &wall, &got.Monotonic)
		must(err)
		got.Wall = time.Until(time.Unix(0, wall))
		return got
	}
	ask()
	for _, want := range []Offsets{{Wall: time.Until(time.Unix(1, 0))}, {Wall: 24 * time.Hour, Monotonic: time.Hour}, {Monotonic: 2 * time.Hour}} {
		must(child.Process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
		must(err)
		err = Set(child.Process.Pid, want)
		must(child.Process.Signal(syscall.SIGCONT))
		must(err)
		if got := ask(); (got.Wall-want.Wall).Abs() > 10*time.Minute || (got.Monotonic-want.Monotonic).Abs() > 10*time.Minute {
			t.Fatalf("the clocks are off by %v, want %v", got, want)
		}
	}
}
