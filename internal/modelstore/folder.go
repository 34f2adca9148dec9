package modelstore

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/platform/durable"
)

const sealFormat = 1

// folder is where one model lies:
//
//	manifest.json   the manifest's exact bytes
//	files/          the model as it was published; chunks are written straight into place
//	local/          what this machine has made of the model, such as a compiled engine; never checked or sent
//	complete        the seal: written once every chunk is there
//
// No record says which chunks a partial download has. Their hashes do, and cannot be out of date after a power cut.
type folder string

func (d folder) manifest() string        { return filepath.Join(string(d), "manifest.json") }
func (d folder) sealPath() string        { return filepath.Join(string(d), "complete") }
func (d folder) files() string           { return filepath.Join(string(d), "files") }
func (d folder) file(name string) string { return filepath.Join(d.files(), name) }

// read returns a chunk's bytes in buf, if they are right.
func (d folder) read(c chunk, buf []byte) ([]byte, error) {
	data, err := d.readUnchecked(c, buf)
	if err == nil && !c.matches(data) {
		return nil, fmt.Errorf("%s at byte %d: %w", c.path, c.offset, errWrongBytes)
	}
	return data, err
}

func (d folder) readUnchecked(c chunk, buf []byte) ([]byte, error) {
	f, err := os.Open(d.file(c.path))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := buf[:c.Len]
	if _, err := f.ReadAt(data, c.offset); err != nil {
		return nil, fmt.Errorf("%s at byte %d: %w", c.path, c.offset, err)
	}
	return data, nil
}

// walk visits all that is below dir, by its path from there. It follows no symbolic link.
func walk(dir string, visit func(name string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(p string, info fs.FileInfo, err error) error {
		if err != nil || p == dir {
			return err
		}
		name, err := filepath.Rel(dir, p)
		if err != nil {
			return err
		}
		return visit(name, info)
	})
}

const isFolder = -1

// layout returns the size of each file, and isFolder for each folder, that a model has.
func (m *manifest) layout() map[string]int64 {
	sizes := map[string]int64{}
	for _, f := range m.files {
		sizes[f.Path] = f.Size
		for dir := path.Dir(f.Path); dir != "."; dir = path.Dir(dir) {
			sizes[dir] = isFolder
		}
	}
	return sizes
}

func belongs(layout map[string]int64, name string, info fs.FileInfo) bool {
	size, ok := layout[name]
	return ok && (size == isFolder && info.IsDir() || size != isFolder && info.Mode().IsRegular())
}

// hasFiles reports whether each of the model's files exists, however little it holds.
func (d folder) hasFiles(m *manifest) bool {
	return !slices.ContainsFunc(m.files, func(f file) bool {
		_, err := os.Lstat(d.file(f.Path))
		return err != nil
	})
}

// checkManifest checks the manifest on the disk, which only the next start would read otherwise.
func (d folder) checkManifest(m *manifest) error {
	raw, err := os.ReadFile(d.manifest())
	if err == nil && !bytes.Equal(raw, m.raw) {
		return fmt.Errorf("its manifest: %w", errWrongBytes)
	}
	return err
}

// checkLayout checks that the model's files are there with their sizes, and nothing else that a runtime might pick up.
func (d folder) checkLayout(m *manifest) error {
	missing := m.layout()
	err := walk(d.files(), func(name string, info fs.FileInfo) error {
		if !belongs(missing, name, info) {
			return fmt.Errorf("%q is no part of it", name)
		}
		if !info.IsDir() && info.Size() != missing[name] {
			return fmt.Errorf("%s has %d bytes, not %d", name, info.Size(), missing[name])
		}
		delete(missing, name)
		return nil
	})
	if err != nil {
		return err
	}
	for name := range missing {
		return fmt.Errorf("%s is missing", name)
	}
	return nil
}

// prepare makes the model's files exist, none longer than it should be, and removes all else.
func (d folder) prepare(m *manifest) error {
	if err := os.MkdirAll(d.files(), 0o700); err != nil {
		return err
	}
	layout := m.layout()
	err := walk(d.files(), func(name string, info fs.FileInfo) error {
		switch {
		case !belongs(layout, name, info):
			if err := os.RemoveAll(d.file(name)); err != nil || !info.IsDir() {
				return err
			}
			return fs.SkipDir
		case !info.IsDir() && info.Mode()&0o100 != 0:
			return replaceByCopy(d.file(name), layout[name])
		case !info.IsDir() && info.Size() > layout[name]:
			return os.Truncate(d.file(name), layout[name])
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, f := range m.files {
		if err := create(d.file(f.Path)); err != nil {
			return err
		}
	}
	return nil
}

// replaceByCopy leaves a runner's file to the process that may be running it, which no write may reach. What a failed copy
// lacks is fetched again.
func replaceByCopy(path string, size int64) error {
	old, err := os.Open(path)
	if err != nil {
		return os.Remove(path)
	}
	defer old.Close()
	if err := os.Remove(path); err != nil {
		return err
	}
	copied, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, _ = io.CopyN(copied, old, size)
	return copied.Close()
}

func create(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

// sync makes all that has been written to the folder survive a power cut.
func (d folder) sync(m *manifest) error {
	paths := []string{filepath.Dir(string(d)), string(d), d.files(), d.manifest()}
	for name := range m.layout() {
		paths = append(paths, d.file(name))
	}
	var g errgroup.Group
	g.SetLimit(16) // a file system commits concurrent syncs together
	for _, path := range paths {
		g.Go(func() error { return durable.Sync(path) })
	}
	return g.Wait()
}

// seal syncs the model, and only then records that it is complete.
func (d folder) seal(m *manifest) error {
	if err := d.sync(m); err != nil {
		return err
	}
	return durable.Save(d.sealPath(), sealFormat, m.model)
}

// writeManifest needs no care: a manifest is checked against its hash whenever it is read.
func (d folder) writeManifest(m *manifest) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return os.WriteFile(d.manifest(), m.raw, 0o600)
}
