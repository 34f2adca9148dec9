// Package reference holds what a plant's machines say to each other about references: images whose truth is known, on
// which nodes score a new version. None of it may leave a plant, so HQ's code must not import this package.
package reference

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"kestrel/internal/plan"
)

// Key names a reference within its line, at both agents alike. Ids cannot, since folders and counters repeat them.
type Key string

// Origin says how a reference got into its set.
type Origin string

// The origins.
const (
	// Imported is for a master image that a person added. No version chose it.
	Imported Origin = "imported"
	// Collected is for a live part that a node held and an inspector labelled. Its label may be wrong.
	Collected Origin = "collected"
)

// Reference is one part whose truth is known.
type Reference struct {
	Key Key `json:"key" doc:"Names the reference within its line"`
	// ID is given to a model as the part's id.
	ID string `json:"id" doc:"The file's name, or the part's id. Several references can have the same"`
	// Image is the hash of the encoded Frame, and Size its length.
	Image     plan.Digest `json:"image" doc:"The SHA-256 of the stored images"`
	Size      int64       `json:"size" doc:"In bytes"`
	Defective bool        `json:"defective"`
	Class     string      `json:"class,omitempty"`
	Origin    Origin      `json:"origin" enum:"imported,collected"`
	// CaughtBy is what put a collected part into the set, and so flatters that version. If two versions rejected the
	// part, it is the older.
	CaughtBy plan.Version `json:"caught_by,omitempty" doc:"The version that rejected a collected part; of two, the older"`
	MissedBy plan.Version `json:"missed_by,omitempty" doc:"A version that passed a collected part"`
	// Confirmed says that a second look agreed with a collected part's label.
	Confirmed bool      `json:"confirmed,omitempty" doc:"A second look agreed with the label"`
	Time      time.Time `json:"time" doc:"When it was imported, or its part was judged"`
	// Worn says that it has been used for MaxUses earlier rollouts, so that models may have been chosen to suit it. It can
	// still stop a version, but must not help one to pass.
	Worn bool `json:"worn,omitempty" doc:"Used for so many rollouts that it can stop a version, but no longer pass one"`
}

// MaxUses is how many rollouts a reference serves before it is Worn.
const MaxUses = 6

// Set is the references on which one rollout is scored on one line.
type Set struct {
	// Identity is the same for the same references with the same truth, at either agent. It is empty for an empty set.
	Identity string `json:"identity,omitempty"`
	// References are in the order of their keys, which is random.
	References []Reference `json:"references,omitempty"`
	// Unchanged says that the asker has this set already. References is then left out.
	Unchanged bool `json:"unchanged,omitempty"`
}

// NewSet gives references, which are in the order of their keys, their identity.
func NewSet(references []Reference) Set {
	if len(references) == 0 {
		return Set{}
	}
	hash := sha256.New()
	for _, r := range references {
		fmt.Fprintln(hash, r.Key, r.Defective, r.Class, r.Origin, r.CaughtBy, r.Confirmed, r.Worn)
	}
	return Set{Identity: hex.EncodeToString(hash.Sum(nil)[:keyBytes]), References: references}
}

// keyBytes is enough that no two of a line's references share a key.
const keyBytes = 10

// KeyOf returns the key of a reference. Copies of one picture have the same key whatever their names, so that it counts
// once. Opaque bytes are told apart by their ids too, because the simulated model judges a part by its id.
func KeyOf(id string, image plan.Digest, opaque bool) Key {
	if !opaque {
		id = ""
	}
	sum := sha256.Sum256([]byte(image.String() + id))
	return Key(hex.EncodeToString(sum[:keyBytes]))
}
