package references

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// entry is the state of one reference. The agents exchange entries, and the later one of a key replaces the other.
type entry struct {
	reference.Reference
	Inputs []string `json:"inputs,omitempty"`
	// Epoch is that of the plan when it was added.
	Epoch plan.Epoch `json:"epoch,omitempty"`
	// Tags are those that its line had then.
	Tags fleet.Tags `json:"tags,omitempty"`
	// Edits counts what people have done to it, and Labels the labels of its part. They order its states without a clock.
	Edits  int `json:"edits,omitempty"`
	Labels int `json:"labels,omitempty"`
	// Imports has, in order, the runs of agents in which people have imported it. An agent on an empty or old disk counts
	// Edits from too low a number, so Edits orders a removal only against the imports that it names.
	Imports []uint32 `json:"imports,omitempty"`
	// Edited is the timestamp of its last import or removal. Of two dated states, the later stands. An undated one
	// was made no later than this, if it is set.
	Edited int64 `json:"edited,omitempty"`
	// Renewed is the timestamp of the last removal that an import has followed. No class from before that counts.
	Renewed int64 `json:"renewed,omitempty"`
	// History and Alone are its Finding's.
	History string `json:"history,omitempty"`
	Alone   bool   `json:"alone,omitempty"`
	// View is the time of the verdict whose image a collected part has, in Unix milliseconds. Releases 1 to 4 give none.
	View int64 `json:"view,omitempty"`
	// FalseRejects is how many of the line's rejects had lately been labelled good, for every hundred labelled defective.
	FalseRejects int64 `json:"false_rejects,omitempty"`
	// Disputed keeps a collected part out of every set, because its labels disagree.
	Disputed bool `json:"disputed,omitempty"`
	// Removed marks what is left of a reference that has gone, so that the other agent does not bring it back.
	Removed bool `json:"removed,omitempty"`
}

// eligible reports whether the rollout's set may have the reference.
func (e entry) eligible(rollout plan.Epoch) bool {
	return !e.Removed && !e.Disputed && (e.Origin != reference.Collected || e.Epoch < rollout)
}

// fits reports whether the line still makes what the reference shows. A tag that has only been added or removed says nothing
// of that, and must not switch master images off.
func (e entry) fits(tags fleet.Tags) bool {
	for name, was := range e.Tags {
		if is, set := tags[name]; set && is != was {
			return false
		}
	}
	return true
}

func (e entry) part() partKey { return partKey{e.ID, e.Time.UnixMilli()} }

// tombstone returns the entry's state once it has gone. That of a live part which a person has removed still names the part,
// since other nodes may hold other views of it.
func (e entry) tombstone() entry {
	gone := entry{Reference: reference.Reference{Key: e.Key, Origin: e.Origin}, Edits: e.Edits, Removed: true}
	if e.Edits > 0 {
		gone.Imports, gone.Edited = union(e.Imports, earlierImports), e.Edited
	}
	if e.Origin == reference.Collected && e.Edits > 0 {
		gone.ID, gone.Time = e.ID, e.Time
	}
	return gone
}

// earlierImports stands for those of releases 1 to 4, which have no number. Every removal names it.
const earlierImports = 0

func union(imports []uint32, more ...uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(imports, more))))
}

// merged returns the state of a reference once another state of it is known too, and whether that is a change.
func (e entry) merged(other entry) (_ entry, changed bool) {
	// An import that names no class keeps the one that the reference has, also if its agent had not heard of that.
	if e.lacksClassOf(other) {
		e.Class, changed = other.Class, true
	} else if other.lacksClassOf(e) {
		other.Class = e.Class
	}
	switch {
	case e.Edits == other.Edits && e.Removed == other.Removed && e.dated() != other.dated():
		// One is of release 4. A higher count would go to and fro for ever, since that may be the other's echo.
		if other.dated() {
			return other, true
		}
		return e, changed
	case e.outlives(other) && e.Edits <= other.Edits:
		e.Edits, changed = other.Edits+1, true
	case other.outlives(e):
		other.Edits = max(other.Edits, e.Edits+1)
	}
	if e.dated() && other.dated() {
		imports, edited := union(e.Imports, other.Imports...), max(e.Edited, other.Edited)
		changed = changed || len(imports) > len(e.Imports) || edited > e.Edited
		e.Imports, other.Imports = imports, imports
		e.Edited, other.Edited = edited, edited
	}
	if other.supersedes(e) {
		return other, true
	}
	return e, changed
}

func (e entry) lacksClassOf(other entry) bool {
	isMaster := func(e entry) bool { return !e.Removed && e.Defective && e.Origin == reference.Imported }
	return e.Class == "" && other.Class != "" && other.Edited >= e.Renewed && isMaster(e) && isMaster(other)
}

// dated reports whether Edited is the edit's own timestamp. Releases 1 to 4 make none, and drop it along with Imports.
func (e entry) dated() bool { return len(e.Imports) > 0 }

// outlives reports whether the entry is known to have the later edit. If neither is, Edits orders them.
func (e entry) outlives(other entry) bool {
	if e.Edited == other.Edited {
		return e.unknownTo(other)
	}
	return e.dated() && other.Edited != 0 && e.Edited > other.Edited
}

// unknownTo reports whether a dated removal knew nothing of one of the entry's imports.
func (e entry) unknownTo(removal entry) bool {
	return !e.Removed && removal.Removed && removal.dated() && len(union(removal.Imports, e.Imports...)) > len(removal.Imports)
}

// supersedes orders two states of one reference. A person's word beats any label, and a removal whatever ties with it.
func (e entry) supersedes(other entry) bool {
	order := cmp.Or(cmp.Compare(e.Edits, other.Edits), compareBool(e.Removed, other.Removed),
		cmp.Compare(e.Labels, other.Labels), compareBool(e.Disputed, other.Disputed),
		// A copy that release 3 has stored lacks these.
		cmp.Compare(e.JudgedBy, other.JudgedBy), cmp.Compare(e.History, other.History), compareBool(e.Alone, other.Alone),
		cmp.Compare(e.View, other.View))
	if order != 0 {
		return order > 0
	}
	// Both agents made a state at once. Any choice will do, if they make the same.
	a, _ := json.Marshal(e)
	b, _ := json.Marshal(other)
	return bytes.Compare(a, b) < 0
}

func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

type partKey struct {
	id     string
	judged int64
}
