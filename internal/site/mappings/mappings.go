// Package mappings keeps what a plant has said that its label files mean, at both of its agents.
package mappings

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"kestrel/internal/plant/labelfile"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

const (
	// File is the name of the mappings' file in an agent's data folder.
	File   = "mappings.json"
	format = 1
	// The limits keep all edits within one message between the agents.
	maxEdits    = 1000
	maxEditSize = 8 << 10
	idLength    = 10
)

// Edit saves a header's mapping, or with an empty one forgets it. Edits never change, so agents merge theirs by union,
// and no clock decides which stands.
type Edit struct {
	labelfile.Saved
	// Replaces has the ids of the edits that stood for the header when this one was made.
	Replaces []string `json:"replaces,omitempty"`
}

// Forgets reports whether the edit leaves its header without a mapping.
func (e Edit) Forgets() bool { return len(e.Mapping.Flags()) == 0 }

// history is a set of edits, in the order of their ids.
type history []Edit

// with keeps the fuller copy of an edit. An agent of release 5 drops the ignored columns from its own.
func (h history) with(more history) history {
	all := slices.Concat(h, more)
	slices.SortStableFunc(all, func(a, b Edit) int {
		return cmp.Or(strings.Compare(a.ID, b.ID), len(b.Mapping.Ignored)-len(a.Mapping.Ignored))
	})
	return slices.CompactFunc(all, func(a, b Edit) bool { return a.ID == b.ID })
}

// ignoring returns the ids of the edits that leave columns out.
func (h history) ignoring() (ids []string) {
	for _, e := range h {
		if len(e.Mapping.Ignored) > 0 {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// unreplaced returns the edits that no other has replaced.
func (h history) unreplaced() history {
	replaced := map[string]bool{}
	for _, e := range h {
		for _, id := range e.Replaces {
			replaced[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(h), func(e Edit) bool { return replaced[e.ID] })
}

// standing returns the mappings that no edit has replaced.
func (h history) standing() []labelfile.Saved {
	saved := []labelfile.Saved{}
	for _, e := range h.unreplaced() {
		if !e.Forgets() {
			saved = append(saved, e.Saved)
		}
	}
	slices.SortStableFunc(saved, func(a, b labelfile.Saved) int { return a.Time.Compare(b.Time) })
	return saved
}

// changed returns the history with a person's change, unless that changes nothing.
func (h history) changed(by string, c labelfile.Change) (history, error) {
	// Going through the flags checks each value.
	mapping, err := labelfile.Mapping{}.With(c.Mapping.Flags()...)
	if err != nil || c.Header.Key() == "" || len(mapping.Columns) != len(c.Mapping.Columns) {
		return nil, rpc.Errorf(http.StatusBadRequest, "%v", cmp.Or(err, errors.New("a mapping needs a header, and columns only for known fields")))
	}
	id := strings.ToLower(rand.Text()[:idLength])
	edit := Edit{Saved: labelfile.Saved{ID: id, Header: c.Header, Mapping: mapping, By: by, Time: time.Now().UTC().Truncate(time.Second)}}
	old := labelfile.Known{Mappings: h.standing()}.For(c.Header)
	for _, s := range old {
		edit.Replaces = append(edit.Replaces, s.ID)
	}
	encoded, _ := json.Marshal(edit) // it has only strings, numbers and a present time
	switch {
	case len(old) == 0 && edit.Forgets(), len(old) == 1 && slices.Equal(old[0].Mapping.Flags(), mapping.Flags()):
		return h, nil
	case strings.ContainsFunc(c.Header.String()+mapping.String(), unicode.IsControl):
		return nil, rpc.Errorf(http.StatusBadRequest, "a mapping cannot have control characters")
	case len(encoded) > maxEditSize:
		return nil, rpc.Errorf(http.StatusRequestEntityTooLarge, "a header and its mapping may take %d KiB: export fewer columns", maxEditSize>>10)
	case len(h) >= maxEdits && !edit.Forgets():
		return nil, rpc.Errorf(http.StatusConflict, "the plant has saved mappings %d times, which is the limit: give the flags with each file", maxEdits)
	}
	return h.with(history{edit}), nil
}

// store keeps a history on the disk.
type store struct {
	path string
	// writing is held while the file is written, and mu only while edits is read or set.
	writing, mu sync.Mutex
	edits       history
	// whole is false on a new or damaged disk, until the other agent's edits have come. The file is then written even if empty.
	whole atomic.Bool
}

func (s *store) load() error {
	err := durable.Load(s.path, format, &s.edits)
	s.whole.Store(err == nil)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the mappings of label files will be copied from the other agent", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *store) get() history {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.edits
}

// grow saves the history that add returns, and only then shows it.
func (s *store) grow(add func(history) (history, error)) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	next, err := add(s.get())
	if err != nil || len(next) == len(s.get()) && slices.Equal(next.ignoring(), s.get().ignoring()) {
		return err
	}
	if err := durable.Save(s.path, format, next); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.edits = next
	return nil
}

func (s *store) merge(edits history) error {
	return s.grow(func(h history) (history, error) { return h.with(edits), nil })
}

// noteWhole is for when the store has all that the other agents have.
func (s *store) noteWhole() {
	if s.whole.Swap(true) {
		return
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = durable.Save(s.path, format, s.get()) // failing that, the next start must hear the others again
}
