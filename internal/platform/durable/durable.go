// Package durable writes small files so that they survive a power cut whole, and notices when one has not.
package durable

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

var (
	// ErrDamaged means that a file's content is not what was saved.
	ErrDamaged = errors.New("the file is damaged")
	// ErrNewerFormat means that a later release wrote the file.
	ErrNewerFormat = errors.New("a newer release of kestrel wrote it")
)

// WriteFile replaces the file, which only its owner may read. After a crash it has the old content or the new;
// once WriteFile has returned nil it has the new. Missing folders are made.
func WriteFile(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := MkdirAll(dir); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return Sync(dir)
}

// MkdirAll makes a folder and its parents, and syncs the name of each one that it made.
func MkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return Sync(parent)
}

// RenameDir gives a folder another name. After a crash that name has all of its files whole, or does not exist; once
// RenameDir has returned nil it has them.
func RenameDir(from, to string) error {
	err := filepath.WalkDir(from, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return Sync(path)
	})
	if err == nil {
		err = os.Rename(from, to)
	}
	if err != nil {
		return err
	}
	return Sync(filepath.Dir(to))
}

// Sync flushes a file's content, or a folder's list of names, to the disk.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// envelope is the same in every format, so that any release can tell a newer file from a damaged one.
type envelope struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"crc32"`
	Data     json.RawMessage `json:"data"`
}

func (e envelope) sum() uint32 {
	return crc32.Update(crc32.ChecksumIEEE(fmt.Appendf(nil, "%d:", e.Format)), crc32.IEEETable, e.Data)
}

// Save writes v as JSON with a format number and a checksum, in the way of WriteFile.
func Save(path string, format int, v any) error {
	raw, err := Encode(format, v)
	if err != nil {
		return fmt.Errorf("save %s: %w", path, err)
	}
	return WriteFile(path, raw)
}

// Encode returns what Save writes: v in an envelope, as one line.
func Encode(format int, v any) ([]byte, error) {
	data, err := json.Marshal(v)
	return seal(format, data), err
}

func seal(format int, data []byte) []byte {
	sum := envelope{Format: format, Data: data}.sum()
	return fmt.Appendf(nil, `{"format":%d,"crc32":%d,"data":%s}`+"\n", format, sum, data)
}

// Load reads what Save wrote in this format or an older one.
// Its errors match fs.ErrNotExist, ErrDamaged or ErrNewerFormat where one of those is the cause.
func Load(path string, format int, v any) error {
	raw, _, err := readFile(path)
	if err != nil {
		return err
	}
	return unseal(path, raw, format, v)
}

func unseal(path string, raw []byte, format int, v any) error {
	var e envelope
	if json.Unmarshal(raw, &e) != nil || e.Checksum != e.sum() {
		return fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	if e.Format > format {
		return fmt.Errorf("%s has format %d, and this release reads up to %d: %w", path, e.Format, format, ErrNewerFormat)
	}
	if err := json.Unmarshal(e.Data, v); err != nil {
		return fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
	}
	return nil
}
