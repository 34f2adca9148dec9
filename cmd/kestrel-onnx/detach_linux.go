//go:build cgo

package main

/*
#define _GNU_SOURCE
#include <stdint.h>
#include <sys/mman.h>

static int move_over(void *copy, uintptr_t to, size_t size) {
  return mremap(copy, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, (void *)to) == MAP_FAILED;
}
static void *at(uintptr_t address) { return (void *)address; }
*/
import "C"

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// detachFromDisk replaces every mapping of a file in the model's folder by a copy in memory, at the same address.
//
// ONNX Runtime maps external weights, and reads them from their file for as long as it runs. A block that went bad on
// the disk would change verdicts, with no error. It must be called before the first inference.
func detachFromDisk() error {
	dir, err := os.Readlink("/proc/self/cwd")
	if err != nil {
		return err
	}
	// The parser of the maps runs spaces together.
	dir = strings.Join(strings.Fields(dir), " ")
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	if err != nil {
		return err
	}
	for _, m := range mappings {
		if strings.HasPrefix(m.Pathname, dir+"/") && m.Perms.Read && !m.Perms.Execute {
			if err := detach(m.StartAddr, m.EndAddr-m.StartAddr); err != nil {
				return fmt.Errorf("copy %s into memory: %w", m.Pathname, err)
			}
		}
	}
	return nil
}

func detach(start, size uintptr) error {
	memory, err := unix.MmapPtr(-1, 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	copy(unsafe.Slice((*byte)(memory), size), unsafe.Slice((*byte)(C.at(C.uintptr_t(start))), size))
	if failed, err := C.move_over(memory, C.uintptr_t(start), C.size_t(size)); failed != 0 {
		return err
	}
	return nil
}
