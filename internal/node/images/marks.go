package images

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"
	"reflect"

	"kestrel/internal/pki"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

const marksFormat = 1

// MountMarks lets the plant's agents keep their marks in a file, and their latest timestamp beside it.
func MountMarks(mux *http.ServeMux, path string) {
	marks, stamp := newMarkFile(path), newMarkFile(stampPath(path))
	mux.Handle("POST "+reference.PathMarks, rpc.Only(rpc.Handle(marks.serveMarks), pki.Site))
	mux.Handle("POST "+reference.PathStamp, rpc.Only(rpc.Small(rpc.Handle(stamp.serveStamp)), pki.Site))
}

func stampPath(marks string) string {
	return filepath.Join(filepath.Dir(marks), "reference-stamp.json")
}

// CheckMarks fails if a later release has written one of the files.
func CheckMarks(path string) error {
	return errors.Join(durable.RefuseNewer(path, marksFormat), durable.RefuseNewer(stampPath(path), marksFormat))
}

type markFile struct {
	path string
	// turn is a lock that a caller can give up on, since the disk may hang.
	turn chan struct{}
}

func newMarkFile(path string) markFile { return markFile{path: path, turn: make(chan struct{}, 1)} }

// update reads the file into value, and saves that if change reports a change.
func (f markFile) update(ctx context.Context, value any, change func() bool) error {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := durable.Load(f.path, marksFormat, value); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	if !change() {
		return nil
	}
	return durable.Save(f.path, marksFormat, value)
}

func (f markFile) serveMarks(ctx context.Context, from pki.Name, mark *reference.Mark) (reference.Marks, error) {
	marks := reference.Marks{}
	err := f.update(ctx, &marks, func() bool {
		if mark == nil || reflect.DeepEqual(marks[from.Number()], *mark) {
			return false
		}
		marks[from.Number()] = *mark
		return true
	})
	return marks, err
}

func (f markFile) serveStamp(ctx context.Context, _ pki.Name, stamp int64) (before int64, _ error) {
	var highest int64
	err := f.update(ctx, &highest, func() bool {
		before, highest = highest, max(highest, stamp)
		return highest != before
	})
	return before, err
}
