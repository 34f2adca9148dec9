// Package backup is the form of a plant's backup: a tar of a header, files from an agent's data folder, and their SHA-256.
package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/durable"
)

// Path gives a backup to a GET. An agent that may lack what the other has needs the parameter partial=true.
const Path = "/v1/backup"

const (
	format     = 1
	headerName = "plant-backup.json"
	sumName    = "sha256"
)

var errBroken = errors.New("the backup is damaged or cut short")

// Header says what a backup is of.
type Header struct {
	Format int           `json:"format"`
	Plant  fleet.PlantID `json:"plant"`
	Time   time.Time     `json:"time"`
	// Cluster is empty in a backup of release 4.
	Cluster string `json:"cluster,omitempty"`
}

// Writer writes a backup.
type Writer struct {
	tar *tar.Writer
	// sum has every byte of the tar so far.
	sum  hash.Hash
	time time.Time
}

// NewWriter writes the header.
func NewWriter(to io.Writer, h Header) (*Writer, error) {
	w := &Writer{sum: sha256.New(), time: h.Time.UTC().Truncate(time.Second)}
	w.tar = tar.NewWriter(io.MultiWriter(to, w.sum))
	h.Format, h.Time = format, w.time
	header, _ := json.Marshal(h) // a present time always encodes
	return w, w.AddBytes(headerName, header)
}

// Add adds a file under its path in the data folder.
func (w *Writer) Add(name string, content *io.SectionReader) error {
	if err := w.begin(name, content.Size()); err != nil {
		return err
	}
	_, err := io.CopyN(w.tar, content, content.Size())
	return err
}

// AddBytes is Add for a file that is in memory.
func (w *Writer) AddBytes(name string, content []byte) error {
	return w.Add(name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

func (w *Writer) begin(name string, size int64) error {
	return w.tar.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: w.time})
}

// Close makes the backup whole.
func (w *Writer) Close() error {
	if err := w.begin(sumName, 2*sha256.Size); err != nil {
		return err
	}
	_, err := io.WriteString(w.tar, hex.EncodeToString(w.sum.Sum(nil)))
	return errors.Join(err, w.tar.Close())
}

// Reader reads a backup.
type Reader struct {
	Header
	tar *tar.Reader
	sum hash.Hash
}

// NewReader reads the header.
func NewReader(from io.Reader) (*Reader, error) {
	r := &Reader{sum: sha256.New()}
	r.tar = tar.NewReader(io.TeeReader(from, r.sum))
	first, err := r.tar.Next()
	if err != nil || first.Name != headerName || json.NewDecoder(io.LimitReader(r.tar, 1<<16)).Decode(&r.Header) != nil {
		return nil, errors.New("it is not a backup that 'kestrel plant backup' has made")
	} else if r.Format > format {
		return nil, fmt.Errorf("the backup has format %d, and this release reads up to %d: %w", r.Format, format, durable.ErrNewerFormat)
	}
	return r, nil
}

// Each calls visit with each file. None can be trusted until it has returned nil.
func (r *Reader) Each(visit func(name string, content io.Reader) error) error {
	for {
		file, err := r.tar.Next()
		switch {
		case err != nil:
			return fmt.Errorf("%w: %w", errBroken, err)
		case !filepath.IsLocal(file.Name) || file.Typeflag != tar.TypeReg:
			return errBroken
		case file.Name == sumName:
			want := hex.EncodeToString(r.sum.Sum(nil))
			if got, _ := io.ReadAll(io.LimitReader(r.tar, 2*sha256.Size)); string(got) != want {
				return errBroken
			}
			return nil
		}
		if err := visit(file.Name, r.tar); errors.Is(err, io.ErrUnexpectedEOF) {
			return errBroken
		} else if err != nil {
			return err
		}
	}
}

// Extract writes and syncs all files under a folder.
func (r *Reader) Extract(dir string) error {
	return r.Each(func(name string, content io.Reader) error {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Sync(), file.Close())
	})
}

// MoveIn moves extracted files to the same places under another folder. A name is only ever that of one file, which may grow.
// So a file stays behind if the folder has at least as much of it.
func MoveIn(from, to string) error {
	entries, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := errors.Join(err, durable.MkdirAll(to)); err != nil {
		return err
	}
	for _, entry := range entries {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if entry.IsDir() {
			err = MoveIn(source, target)
		} else if sizeOf(source) > sizeOf(target) {
			err = os.Rename(source, target)
		}
		if err != nil {
			return err
		}
	}
	return durable.Sync(to)
}

func sizeOf(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return -1
}
