package lab

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
)

// DiskFault is a way in which the disk under a running process stops saving.
type DiskFault struct{ calls, effect string }

// The faults. No sync succeeds under any of them.
var (
	FullDisk    = DiskFault{"pwrite64,ftruncate,fallocate,mkdirat,fsync,fdatasync", "error=ENOSPC"}
	FailingDisk = DiskFault{"fsync,fdatasync", "error=EIO"}
	HungDisk    = DiskFault{"fsync,fdatasync,unlinkat", "delay_enter=3600s"}
	// GoneDisk holds up every call that names a file too. Plain reads and writes go on, since sockets need them.
	GoneDisk = DiskFault{"%file,fsync,fdatasync,pread64,pwrite64,ftruncate,fallocate,getdents64", "delay_enter=3600s"}
)

// SlowDisk holds up each write of a model's chunk. Syncs succeed.
var SlowDisk = DiskFault{"pwrite64", "delay_enter=40s"}

// ErrNoTracer means that strace is missing, or that this user may not attach it to the lab's processes.
var ErrNoTracer = errors.New("disk faults need strace, and the right to trace")

// HarmDisk gives one running process the fault, until mend is called or ctx ends.
func (l *Lab) HarmDisk(ctx context.Context, fault DiskFault, name string) (mend func(), _ error) {
	states, err := l.keeper().Status(ctx)
	if err != nil {
		return nil, err
	}
	if states[name].PID == 0 {
		return nil, BadInput("%.80q is not running", name)
	}
	tracer := exec.CommandContext(ctx, "strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(states[name].PID),
		"-e", "trace="+fault.calls, "-e", "inject="+fault.calls+":"+fault.effect)
	messages, err := tracer.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := tracer.Start(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoTracer, err)
	}
	first, _ := bufio.NewReader(messages).ReadString('\n') // one that has ended has not attached
	var draining sync.WaitGroup
	draining.Go(func() { _, _ = io.Copy(io.Discard, messages) })
	mend = func() {
		_ = tracer.Process.Kill() // the calls that it has held up then go on
		draining.Wait()
		_ = tracer.Wait() // it was killed
	}
	if !strings.Contains(first, " attached") {
		mend()
		return nil, fmt.Errorf("%w: %s", ErrNoTracer, strings.TrimSpace(first))
	}
	return mend, nil
}
