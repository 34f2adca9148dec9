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
	// Imported is for what a person added, which stays until a person removes it. It is a master image unless it is Live.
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
	// JudgedBy is flattered too, since labs inspect the station's rejects more often than its passes. Release 3 did not note it.
	JudgedBy plan.Version `json:"judged_by,omitempty" doc:"The version that gave a collected part its verdict"`
	// Confirmed says that a second look agreed with a collected part's label.
	Confirmed bool      `json:"confirmed,omitempty" doc:"A second look agreed with the label"`
	Time      time.Time `json:"time" doc:"When its part was judged, or a master image was imported"`
	Uses      int       `json:"uses,omitempty" doc:"For how many earlier rollouts it has been scored. A much used set must pass a higher bar"`
}

// Live reports whether a version's verdict chose the reference, also if a person has saved it and added it again.
func (r Reference) Live() bool { return r.Origin == Collected || r.CaughtBy != "" || r.MissedBy != "" }

// MaxUses is how many rollouts a reference serves before it is worn. It then gives way to any that is not.
const MaxUses = 6

// Worn reports whether so many versions have been scored on it that they may have been chosen to suit it.
func (r Reference) Worn() bool { return r.Uses >= MaxUses }

// Set is the references on which one rollout is scored on one line. Parts that are collected after the rollout's start are
// not in it, so it changes only when a person adds or removes references, or a label is corrected.
type Set struct {
	// Identity is the same for the same references with the same truth, at either agent. It is empty for an empty set.
	Identity string
	// References are in the order of their keys, which is random. They are shared, and must not be changed.
	References []Reference
	// Uses is the mean of its defects' Uses.
	Uses int64
	// FalseRejects is how many of the line's rejects were labelled good for every hundred labelled defective, while its
	// defects were collected.
	FalseRejects int64
	// Lost counts the line's imported references that are left out, because no agent has their images.
	Lost int64
}

// NewSet makes a set of references that are in the order of their keys.
func NewSet(references []Reference) Set {
	if len(references) == 0 {
		return Set{}
	}
	var uses, defects int64
	hash := sha256.New()
	for _, r := range references {
		fmt.Fprintln(hash, r.Key, r.Defective, r.Class, r.Origin, r.CaughtBy, r.Confirmed)
		if r.Defective {
			uses += int64(r.Uses)
			defects++
		}
	}
	return Set{Identity: hex.EncodeToString(hash.Sum(nil)[:keyBytes]), References: references, Uses: (uses + defects/2) / max(1, defects)}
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
