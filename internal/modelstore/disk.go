package modelstore

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"kestrel/internal/platform/durable"
)

const (
	// reserve is the room that models leave for the machine's plans and journals.
	reserve = 32 << 20
	// syncEvery bounds what is left to sync when the last chunk arrives, and what a plan's own sync can queue behind.
	syncEvery = 8 << 20
)

// disk holds the two calls through which a full disk shows.
type disk struct {
	free    func(dir string) (int64, error)
	writeAt func(f *os.File, data []byte, offset int64) (int, error)
}

func realDisk() disk {
	return disk{writeAt: (*os.File).WriteAt, free: func(dir string) (int64, error) {
		var stat syscall.Statfs_t
		err := syscall.Statfs(dir, &stat)
		return int64(stat.Bavail * uint64(stat.Bsize)), err
	}}
}

// checkRoom refuses a download that cannot fit before it has used the link or filled the disk.
func (d disk) checkRoom(dir string, need int64) error {
	free, err := d.free(dir)
	if err == nil && need > 0 && free < need+reserve {
		return fmt.Errorf("%w: %s has %d MB free, and needs %d MB", ErrDiskFull, dir, free/1e6, (need+reserve)/1e6+1)
	}
	return err
}

// overwrite writes into a file that exists, and leaves the rest of it as it is.
func (d disk) overwrite(path string, data []byte, offset int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = d.writeAt(f, data, offset)
	return errors.Join(err, f.Close())
}

func diskError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

// writer writes chunks into place, and syncs them in the background as it goes.
type writer struct {
	dir      folder
	disk     disk
	unsynced atomic.Int64
	dirty    chan string
	// close waits for the sync under way, and returns the first error of any.
	close func() error
}

func newWriter(dir folder, disk disk) *writer {
	w := &writer{dir: dir, disk: disk, dirty: make(chan string, 1)}
	done := make(chan error)
	go func() {
		var first error
		for path := range w.dirty {
			if err := durable.Sync(path); first == nil {
				first = err
			}
		}
		done <- first
	}()
	w.close = sync.OnceValue(func() error {
		close(w.dirty)
		return <-done
	})
	return w
}

func (w *writer) write(c chunk, data []byte) error {
	// Transfers that begin together have all counted on the same room.
	if err := w.disk.checkRoom(string(w.dir), int64(len(data))); err != nil {
		return err
	}
	if err := w.disk.overwrite(w.dir.file(c.path), data, c.offset); err != nil {
		return err
	}
	if w.unsynced.Add(int64(len(data))) >= syncEvery {
		select {
		case w.dirty <- w.dir.file(c.path):
			w.unsynced.Store(0)
		default: // the disk is busy already
		}
	}
	return nil
}
