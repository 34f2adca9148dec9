package runtime

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// step is how much is read or freed in one system call. The kernel locks the address space for some of that work,
// and a verdict that touches a new page waits for the lock.
const step = 1 << 20

// resident is memory outside the Go heap. On the heap, a model would let the garbage of verdicts grow to
// the model's own size between collections, and would not go back to the system when it is closed.
type resident []byte

// readResident reads every file under dir into memory.
func readResident(ctx context.Context, dir string) (resident, error) {
	folder := os.DirFS(dir)
	sizes, total := map[string]int{}, 0
	err := fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			sizes[path] = int(info.Size())
			total += sizes[path]
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(-1, 0, total, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("get %d bytes of memory: %w", total, err)
	}
	rest := memory
	for path, size := range sizes {
		if err := fill(ctx, rest[:size], folder, path); err != nil {
			return nil, errors.Join(err, resident(memory).release())
		}
		rest = rest[size:]
	}
	return memory, nil
}

func fill(ctx context.Context, memory []byte, folder fs.FS, path string) error {
	f, err := folder.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	for piece := range slices.Chunk(memory, step) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if _, err := io.ReadFull(f, piece); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	return nil
}

func (r resident) release() error {
	for piece := range slices.Chunk(r, step) {
		_ = unix.Madvise(piece, unix.MADV_DONTNEED) // Munmap frees whatever this does not
	}
	return unix.Munmap(r)
}
