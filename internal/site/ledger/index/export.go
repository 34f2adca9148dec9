package index

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"kestrel/internal/platform/durable"
)

// Export is the files of an index at one moment. It can be read while the index goes on, since it keeps them open.
type Export struct {
	contents map[string]*io.SectionReader
	files    []*os.File
}

// Export returns what a Save with that checkpoint would leave in the folder. The caller closes it.
func (x *Index) Export(checkpoint []byte) (*Export, error) {
	if err := x.flush(); err != nil {
		return nil, err
	}
	data, err := durable.Encode(format, catalogue{x.Tables, x.Last, checkpoint})
	if err != nil {
		return nil, err
	}
	e := &Export{contents: map[string]*io.SectionReader{x.path(0): io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))}}
	for _, t := range x.Tables {
		file, err := os.Open(x.path(t.Number))
		if err != nil {
			return nil, errors.Join(err, e.Close())
		}
		e.contents[file.Name()], e.files = io.NewSectionReader(file, 0, t.Size), append(e.files, file)
	}
	return e, nil
}

// Each calls visit with each file.
func (e *Export) Each(visit func(name string, content *io.SectionReader) error) error {
	for path, content := range e.contents {
		if err := visit(filepath.Base(path), content); err != nil {
			return err
		}
	}
	return nil
}

// Close lets go of the files.
func (e *Export) Close() (err error) {
	for _, file := range e.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// TotalSize returns the bytes of all tables.
func (x *Index) TotalSize() int64 { return sizeOf(x.Tables) }
