package modelstore

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"kestrel/internal/plan"
)

// maxEntries leaves room in an archive for the folders of a model's files.
const maxEntries = 4 * MaxFiles

// WriteTar writes the files of a stored model as a tar archive. At damage it marks the model for repair, and goes on if
// repaired then says that this is done.
func (s *Store) WriteTar(w io.Writer, digest plan.Digest, repaired func() bool) error {
	var m *manifest
	e := s.lookup(digest)
	if e != nil && (e.manifest() != nil || repaired()) {
		m = e.manifest()
	}
	if m == nil {
		return fmt.Errorf("%w: its manifest is missing or wrong", ErrDamaged)
	}
	archive, buf, next := tar.NewWriter(w), make([]byte, m.longest), 0
	for _, f := range m.files {
		if err := archive.WriteHeader(&tar.Header{Name: f.Path, Size: f.Size, Mode: 0o644, ModTime: time.Now()}); err != nil {
			return err
		}
		for range f.Chunks {
			data, err := e.read(m, next, buf)
			if err != nil && repaired() {
				data, err = e.read(m, next, buf)
			}
			if err != nil {
				return err
			}
			if _, err := archive.Write(data); err != nil {
				return err
			}
			next++
		}
	}
	return archive.Close()
}

// ReceiveTar is Receive for a tar archive of a model's folder, which any program can make. It needs room for two copies.
func (s *Store) ReceiveTar(ctx context.Context, r io.Reader) (plan.Model, error) {
	dir, err := s.scratch()
	if err != nil {
		return plan.Model{}, diskError(err)
	}
	defer os.RemoveAll(dir)
	if err := unpack(r, dir, func(size int64) error { return s.disk.checkRoom(dir, size) }); err != nil {
		return plan.Model{}, diskError(err)
	}
	// tar pads an archive after its end mark, and curl fails if the answer comes while it is still sending that.
	const mostPadding = 16 << 20
	_, _ = io.CopyN(io.Discard, r, mostPadding) // the archive is whole already
	upload, err := Scan(dir)
	if err != nil {
		return plan.Model{}, errors.Unwrap(err) // without the scratch folder's name
	}
	content := upload.Open()
	defer content.Close()
	return s.Receive(ctx, content)
}

// Unpack writes the files of a tar archive into an empty folder. What cannot be part of a model gives ErrBadModel.
func Unpack(r io.Reader, dir string) error { return unpack(r, dir, func(int64) error { return nil }) }

// endless makes the end of the input an error. An archive has its own end mark, but its reader also takes one that is
// cut off between two files for whole.
type endless struct{ io.Reader }

func (e endless) Read(p []byte) (int, error) {
	n, err := e.Reader.Read(p)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func unpack(r io.Reader, dir string, checkRoom func(size int64) error) error {
	archive := tar.NewReader(endless{r})
	var total int64
	taken := map[string]string{}
	for range maxEntries {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return badModel("it is not a whole, uncompressed tar archive (%v)", err)
		}
		name := path.Clean(header.Name)
		switch {
		case header.Typeflag == tar.TypeDir, header.Typeflag == tar.TypeXGlobalHeader:
			continue
		case header.Typeflag != tar.TypeReg:
			return badModel("%.200q is not a plain file", name)
		case header.Size > MaxSize-total:
			return badModel("it is larger than the limit of %d GiB", MaxSize>>30)
		}
		total += header.Size
		if err := checkPath(name); err != nil {
			return err
		}
		if err := errors.Join(claim(taken, name), checkRoom(header.Size)); err != nil {
			return err
		}
		if err := createFile(filepath.Join(dir, name), archive); errors.Is(err, io.ErrUnexpectedEOF) {
			return badModel("the archive ends within %q", name)
		} else if errors.Is(err, fs.ErrExist) {
			return badModel("%q is in the archive twice", name)
		} else if err != nil {
			return err
		}
	}
	return badModel("it has more than the limit of %d files", MaxFiles)
}

func createFile(name string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
