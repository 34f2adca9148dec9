package images

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
)

// A held image is a file with one line of JSON, and then the encoded frame. It is never synced: what a power cut damages
// fails its hash, and is dropped.

// nameLayout has the file's number and the version of its format.
const nameLayout = "%012d.v1"

const (
	maxHeader = 16 << 10
	// block is the least that a file takes on a disk.
	block = 4096
)

var errNotKept = rpc.Errorf(http.StatusNotFound, "this node does not hold the image")

type file struct {
	reference.KeptImage
	number uint64
	size   int64
}

func onDisk(size int64) int64 { return (size + block - 1) / block * block }

func (h *Store) path(number uint64) string {
	return filepath.Join(h.dir, fmt.Sprintf(nameLayout, number))
}

// load lists what an earlier run left, and returns the highest number. It deletes what it cannot read.
func (h *Store) load() (last uint64) {
	entries, _ := os.ReadDir(h.dir) // a folder that cannot be read holds nothing
	var files []file
	var total int64
	for _, entry := range entries {
		f, err := h.readHeader(entry.Name())
		if err != nil {
			_ = os.Remove(filepath.Join(h.dir, entry.Name()))
			continue
		}
		files, total, last = append(files, f), total+f.size, f.number
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.files, h.bytes, h.loaded = files, total, true
	return last
}

func (h *Store) readHeader(name string) (f file, _ error) {
	if _, err := fmt.Sscanf(name, nameLayout, &f.number); err != nil {
		return f, err
	}
	opened, err := os.Open(h.path(f.number))
	if err != nil {
		return f, err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return f, err
	}
	f.size = onDisk(info.Size())
	header, err := bufio.NewReader(io.LimitReader(opened, maxHeader)).ReadBytes('\n')
	if err != nil {
		return f, err
	}
	err = json.Unmarshal(header, &f.KeptImage)
	return f, err
}

func (h *Store) write(number uint64, q queued) error {
	q.Image = reference.DigestOf(q.encoded)
	header, err := json.Marshal(q.KeptImage)
	if err != nil {
		return err
	}
	f := file{KeptImage: q.KeptImage, number: number, size: onDisk(int64(len(header) + 1 + len(q.encoded)))}
	if !h.makeRoom(f.size) {
		return errors.New("the disk is nearly full, or references.node_space is too small")
	}
	if err := os.MkdirAll(h.dir, 0o700); err != nil {
		return err
	}
	opened, err := os.OpenFile(h.path(number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = (&net.Buffers{header, {'\n'}, q.encoded}).WriteTo(opened)
	if err = errors.Join(err, opened.Close()); err != nil {
		return errors.Join(err, os.Remove(h.path(number)))
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.files = append(h.files, f)
	h.bytes += f.size
	return nil
}

// read returns the encoded frame with this hash.
func (h *Store) read(image plan.Digest) ([]byte, error) {
	// Several parts can have the same image, and one of them may be released meanwhile.
	for {
		f, found := h.withImage(image)
		if !found {
			return nil, errNotKept
		}
		stored, err := os.ReadFile(h.path(f.number))
		_, encoded, _ := bytes.Cut(stored, []byte{'\n'})
		if err == nil && reference.DigestOf(encoded) == image {
			return encoded, nil
		}
		h.remove([]file{f})
	}
}

func (h *Store) withImage(image plan.Digest) (file, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.files, func(f file) bool { return f.Image == image }); i >= 0 {
		return h.files[i], true
	}
	return file{}, false
}

func (h *Store) remove(files []file) {
	if len(files) == 0 {
		return
	}
	gone := map[uint64]bool{}
	for _, f := range files {
		gone[f.number] = true
	}
	h.mu.Lock()
	h.files = slices.DeleteFunc(h.files, func(f file) bool {
		if gone[f.number] {
			h.bytes -= f.size
		}
		return gone[f.number]
	})
	h.mu.Unlock()
	for number := range gone {
		_ = os.Remove(h.path(number)) // what a read-only disk keeps is listed again at the next start
	}
}
