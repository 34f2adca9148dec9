package labelfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// PathMappings is where a site agent answers a GET with Known, and takes a posted Change and gives Changed.
const PathMappings = "/v1/mappings"

// Known is what a plant knows that helps to read its files.
type Known struct {
	Plant string   `json:"plant"`
	Lines []string `json:"lines"`
	// Models are those that its lines list.
	Models []string `json:"models,omitempty"`
	// Classes are those of defect in the fleet file.
	Classes []string `json:"classes,omitempty"`
	// Mappings has several for one header only if its two agents each saved one while they were apart.
	Mappings []Saved `json:"mappings"`
	Partial  bool    `json:"partial,omitempty" doc:"The agent is on a new disk and has not heard the other, which may have more mappings"`
	Unheard  bool    `json:"unheard,omitempty" doc:"The agent does not hear the other at present, which may have later mappings"`
}

// Err says so if the plant may have more mappings.
func (k Known) Err() error {
	switch {
	case k.Partial:
		return errors.New("the site agent that answers is new, and has yet to copy the other's mappings")
	case k.Unheard:
		return errors.New("the site agent that answers does not hear the other, which may have later mappings")
	}
	return nil
}

// Saved is a mapping that a plant keeps for the files with one header.
type Saved struct {
	ID      string    `json:"id"`
	Header  Header    `json:"header"`
	Mapping Mapping   `json:"mapping"`
	By      string    `json:"by"`
	Time    time.Time `json:"time"`
}

// Change replaces whatever is saved for a header.
type Change struct {
	Header  Header  `json:"header"`
	Mapping Mapping `json:"mapping,omitzero" doc:"An empty one forgets what is saved for the header"`
}

// Changed acknowledges a Change.
type Changed struct {
	Uncopied string `json:"uncopied,omitempty" doc:"Why the other agent does not have the change yet. It copies it by itself once it can"`
	// An agent of release 5 drops the ignored columns, and its answer shows that.
	Ignored []string `json:"ignored,omitempty" doc:"The columns that the saved mapping leaves out"`
}

// Err says so if only one disk has the change.
func (c Changed) Err() error {
	if c.Uncopied == "" {
		return nil
	}
	return fmt.Errorf("only one site agent has this change of a mapping so far, and the other copies it once it can: %s", c.Uncopied)
}

// Header has the names of a file's columns.
type Header []string

// Key is the same for headers that differ only in order, case, punctuation and columns without a name.
func (h Header) Key() string {
	var names []string
	for _, name := range h {
		if name := squash(printable(name)); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, "\n")
}

func (h Header) String() string { return strings.Join(h, ", ") }

// For returns the mappings that are saved for a header.
func (k Known) For(h Header) []Saved {
	if len(k.Mappings) == 0 {
		return nil
	}
	key := h.Key()
	return slices.DeleteFunc(slices.Clone(k.Mappings), func(s Saved) bool { return s.Header.Key() != key })
}

// Change returns the change that has the plant read every file with this header as it has read this one.
// needed is false for a file that is read so anyway.
func (f *File) Change() (change Change, needed bool) {
	change = Change{Mapping: f.mapping}
	for _, name := range f.header {
		if name := printable(name); name != "" {
			change.Header = append(change.Header, name)
		}
	}
	return change, len(f.mapping.Flags()) > 0
}
