package hold

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"reflect"

	"kestrel/internal/pki"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

const marksFormat = 1

// MountMarks lets the plant's agents keep their marks in a file.
func MountMarks(mux *http.ServeMux, path string) {
	file := markFile{path: path, turn: make(chan struct{}, 1)}
	mux.Handle("POST "+reference.PathMarks, rpc.Only(rpc.Handle(file.serve), pki.Site))
}

type markFile struct {
	path string
	// turn is a lock that a caller can give up on, since the disk may hang.
	turn chan struct{}
}

func (f markFile) serve(ctx context.Context, from pki.Name, mark *reference.Mark) (reference.Marks, error) {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	marks := reference.Marks{}
	if err := durable.Load(f.path, marksFormat, &marks); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return nil, err
	}
	if mark == nil || reflect.DeepEqual(marks[from.Number()], *mark) {
		return marks, nil
	}
	marks[from.Number()] = *mark
	return marks, durable.Save(f.path, marksFormat, marks)
}
