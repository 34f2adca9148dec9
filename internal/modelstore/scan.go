package modelstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel/internal/plan"
)

// Upload is a scanned model, ready to be sent to a store's Receive.
type Upload struct {
	// Model identifies the bytes.
	Model plan.Model
	dir   string
	m     *manifest
	// replaced has the contents that stand in for files of the folder.
	replaced map[string][]byte
}

// Scan reads and hashes a folder. Empty folders and permissions are no part of a model. Whatever cannot be a model gives
// ErrBadModel before any byte is read.
func Scan(path string) (*Upload, error) { return scan(path, defaultCuts()) }

func scan(path string, c cuts) (*Upload, error) {
	dir, files, err := list(path)
	if err == nil {
		_, err = checkFiles(files)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i, f := range files {
		err := readFile(dir, f, func(r io.Reader) (err error) {
			files[i], err = c.cut(r, f, func(chunk, []byte) error { return nil })
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	m, err := newManifest(files)
	if err != nil {
		return nil, err
	}
	return &Upload{Model: m.model, dir: dir, m: m}, nil
}

// Scanned returns what Scan would for a model that the store holds, without reading its files.
func (s *Store) Scanned(digest plan.Digest) (*Upload, error) {
	if e := s.lookup(digest); e != nil {
		if m := e.manifest(); m != nil {
			return &Upload{Model: m.model, dir: s.Dir(digest), m: m}, nil
		}
	}
	return nil, fmt.Errorf("%w: its manifest is missing or wrong", ErrDamaged)
}

// Dir returns the folder that was scanned.
func (u *Upload) Dir() string { return u.dir }

// With returns the model with other contents in one of its files. The folder is left as it is.
func (u *Upload) With(path string, contents []byte) (*Upload, error) {
	files := slices.Clone(u.m.files)
	i := slices.IndexFunc(files, func(f file) bool { return f.Path == path })
	if i < 0 {
		return nil, badModel("it has no file %q", path)
	}
	var err error
	files[i], err = defaultCuts().cut(bytes.NewReader(contents), file{Path: path, Size: int64(len(contents))}, func(chunk, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	m, err := newManifest(files)
	if err != nil {
		return nil, err
	}
	replaced := map[string][]byte{}
	maps.Copy(replaced, u.replaced)
	replaced[path] = contents
	return &Upload{Model: m.model, dir: u.dir, m: m, replaced: replaced}, nil
}

// list returns the paths and sizes of a model's files, and the folder that they are relative to.
func list(path string) (dir string, files []file, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", nil, errors.Unwrap(err)
	}
	if !info.IsDir() {
		return "", nil, badModel("it is not a folder")
	}
	if dir, err = filepath.EvalSymlinks(path); err != nil {
		return "", nil, err
	}
	err = walk(dir, func(name string, info fs.FileInfo) error {
		switch {
		case info.IsDir():
		case info.Mode()&fs.ModeSymlink != 0:
			return badModel("%q is a symbolic link; put a copy of the file in its place", name)
		case !info.Mode().IsRegular():
			return badModel("%q is not a plain file", name)
		case len(files) > MaxFiles:
			return fs.SkipAll
		default:
			files = append(files, file{Path: name, Size: info.Size()})
		}
		return nil
	})
	slices.SortFunc(files, func(a, b file) int { return strings.Compare(a.Path, b.Path) })
	return dir, files, err
}

// uploadHeader is the size of the number that starts an upload: the length of its manifest.
const uploadHeader = 4

// Len returns the number of bytes that Open gives.
func (u *Upload) Len() int64 { return uploadHeader + int64(len(u.m.raw)) + u.Model.Size }

// Open returns the manifest's length, the manifest, and then every file's bytes. Each call starts from the beginning.
func (u *Upload) Open() io.ReadCloser {
	// A pipe, because an HTTP client may close a body while it is reading it.
	r, w := io.Pipe()
	go func() { w.CloseWithError(u.writeTo(w)) }()
	return r
}

func (u *Upload) writeTo(w io.Writer) error {
	head := append(binary.BigEndian.AppendUint32(nil, uint32(len(u.m.raw))), u.m.raw...)
	if _, err := w.Write(head); err != nil {
		return err
	}
	for _, f := range u.m.files {
		if contents, ok := u.replaced[f.Path]; ok {
			if _, err := w.Write(contents); err != nil {
				return err
			}
			continue
		}
		err := readFile(u.dir, f, func(r io.Reader) error {
			_, err := io.CopyN(w, r, f.Size)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readFile hands read a file of the model in dir. read returns an EOF error if the file is shorter than it was when it was listed.
func readFile(dir string, f file, read func(io.Reader) error) error {
	r, err := os.Open(filepath.Join(dir, f.Path))
	if err != nil {
		return err
	}
	defer r.Close()
	if err = read(r); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return badModel("%q changed while it was being read", f.Path)
	}
	return err
}
