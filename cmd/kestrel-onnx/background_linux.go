//go:build cgo

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// loadNiceness leaves the load a tenth of a contested processor. The lowest priority would leave it a seventieth,
	// and a node that must reload its only model would stand idle for that much longer.
	loadNiceness = 10
	threadName   = "onnx-worker"
)

// inBackground runs load on a thread of its own at low priority, and lets that thread end with it.
//
// ONNX Runtime starts its pool of inference threads at the beginning of a load. They inherit the loading thread's
// priority, and without privileges none can be raised again. So the thread is lowered only once the pool is there,
// which shows because they inherit its name too. If the pool never shows, the whole load has normal priority.
func inBackground(pool int, load func()) {
	thread, done := make(chan int), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer close(done)
		_ = os.WriteFile("/proc/thread-self/comm", []byte(threadName), 0)
		thread <- unix.Gettid()
		load()
	}()
	loader := <-thread
	for threadsNamed(threadName) <= pool {
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
	}
	// The system call gives 20 minus the niceness.
	if own, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		if err := unix.Setpriority(unix.PRIO_PROCESS, loader, 20-own+loadNiceness); err != nil && !errors.Is(err, unix.ESRCH) {
			fmt.Fprintln(os.Stderr, "the load keeps its normal priority:", err)
		}
	}
	<-done
}

func threadsNamed(name string) (count int) {
	paths, _ := filepath.Glob("/proc/self/task/*/comm")
	for _, path := range paths {
		if comm, _ := os.ReadFile(path); string(comm) == name+"\n" {
			count++
		}
	}
	return count
}
