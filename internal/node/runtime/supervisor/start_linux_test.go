package supervisor

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A lease on the program stands for a disk that hangs: whoever opens the file waits until the test lets go, or the kernel
// takes the lease away after most of a minute.
func TestARunnerThatWaitsForItsDiskDoesNotStopTheNode(t *testing.T) {
	t.Run("the program", func(t *testing.T) {
		program := scriptFor(t, "/bin/sh")
		startBehindLease(t, program, program)
	})
	t.Run("its interpreter", func(t *testing.T) {
		interpreter := scriptFor(t, "/bin/sh")
		startBehindLease(t, scriptFor(t, interpreter), interpreter)
	})
}

func scriptFor(t *testing.T, interpreter string) string {
	program := filepath.Join(t.TempDir(), "kestrel-slow")
	if err := os.WriteFile(program, []byte("#!"+interpreter+" -e\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	return program
}

func startBehindLease(t *testing.T, program, slow string) {
	file, err := os.Open(slow)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("this file system gives no lease: %v", err)
	}
	lease := func() int {
		kind, _ := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		return kind
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = Start(t.Context(), Command{Program: program}, nil) // it is no runner
	}()
	for lease() == unix.F_WRLCK {
		time.Sleep(time.Millisecond)
	}
	runtime.GC()
	if again, err := os.OpenFile(slow, unix.O_NONBLOCK, 0); err == nil {
		_ = again.Close()
		t.Error("a collection, and so every verdict, has waited for the disk")
	}
	_ = file.Close()
	<-ended
}
