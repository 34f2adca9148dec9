package durable

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// minHalf is the least size of a register's half. It is a multiple of any disk's sector, so no write touches both.
const minHalf = 16 << 10

// Register is a file for a value that is saved often, and must still be saved when the disk is full.
//
// It has two halves that are overwritten in turn, so a save costs one sync and no new space, and a power cut can tear
// only the half that held the older value. One goroutine at a time may use it, and must Load before the first Save.
type Register struct {
	Path   string
	Format int
	// half is the size of each half, or zero if the file must be made anew. Save number seq is in half seq%2.
	half int
	seq  uint64
}

type numbered[T any] struct {
	Seq   uint64 `json:"seq"`
	Value T      `json:"value"`
}

// Load reads the newest value that is whole. Its errors are those of the function Load.
func (r *Register) Load(v any) error {
	raw, spoiled, err := readFile(r.Path)
	if err != nil {
		return err
	}
	var newest numbered[json.RawMessage]
	half := len(raw) / 2
	for _, part := range [][]byte{raw[:half], raw[half:]} {
		var n numbered[json.RawMessage]
		line, _, _ := bytes.Cut(part, []byte("\n"))
		if err := unseal(r.Path, line, r.Format, &n); errors.Is(err, ErrNewerFormat) {
			return err
		} else if err == nil && n.Seq > newest.Seq {
			newest = n
		}
	}
	if newest.Seq == 0 || json.Unmarshal(newest.Value, v) != nil {
		return fmt.Errorf("%s: %w", r.Path, ErrDamaged)
	}
	r.seq = newest.Seq
	// Writing a part of a page that cannot be read fails too, so such a file is made anew.
	if len(raw)%(2*minHalf) == 0 && !spoiled {
		r.half = half
	}
	return nil
}

// Save replaces the value. After a crash the file has the old value or the new; once Save has returned nil it has the new.
func (r *Register) Save(v any) error {
	seq := r.seq + 1
	// This writes what encoding/json would, but sorts no map. Those of a large plant were most of the work.
	data, err := jsonv2.Marshal(numbered[any]{seq, v}, jsonv1.DefaultOptionsV1(), jsonv2.Deterministic(false))
	if err != nil {
		return fmt.Errorf("save %s: %w", r.Path, err)
	}
	line := seal(r.Format, data)
	if len(line) <= r.half {
		err = r.overwrite(line, int(seq%2)*r.half)
	}
	if len(line) > r.half || errors.Is(err, os.ErrNotExist) {
		// There is room for the value to double before it needs new space.
		half := (2*len(line)/minHalf + 1) * minHalf
		file := bytes.Repeat([]byte("\n"), 2*half)
		copy(file[int(seq%2)*half:], line)
		// A write that fails may have replaced the file all the same, so nothing is known of its halves until one works.
		r.half = 0
		if err = WriteFile(r.Path, file); err == nil {
			r.half = half
		}
	}
	if err == nil {
		r.seq = seq
	}
	return err
}

func (r *Register) overwrite(line []byte, offset int) error {
	f, err := os.OpenFile(r.Path, os.O_WRONLY|syscall.O_DSYNC, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(line, int64(offset))
	return cmp.Or(err, f.Close())
}
