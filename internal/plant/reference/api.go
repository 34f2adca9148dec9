package reference

import (
	"kestrel/internal/plan"
)

// The calls of people and their programs to a site agent.
const (
	// PathReferences answers a GET with a Listing, and a POST of files with Added.
	PathReferences = "/v1/references"
	// PathRemove takes a Removal, and gives Removed.
	PathRemove = "/v1/references/remove"
	// PathFile answers a GET, with the parameters line, key and input, with that input's bytes.
	PathFile = "/v1/references/file"
)

const (
	// MaxImported is the most imported references of one line.
	MaxImported = 10_000
	// SetDefective is the most defects in a Set.
	SetDefective = 2000
	// SetGood is the most good parts in one.
	SetGood = 500
)

// Listing is what an agent knows of a plant's references.
type Listing struct {
	Lines []Summary `json:"lines"`
	// References is given only for one line, or one version's misses.
	References []Listed `json:"references,omitempty"`
	Classes    []string `json:"classes,omitempty" doc:"The fleet file's classes of defect or, if it lists none, those of the references"`
	Space      int64    `json:"space" doc:"The most bytes that all lines may take. Zero if the fleet file turns references off"`
	Full       bool     `json:"full,omitempty" doc:"This agent's disk is too full to collect any"`
	Partial    bool     `json:"partial,omitempty" doc:"This agent has not copied the other's references, no longer hears it, or has a damaged list, so there may be more"`
}

// Summary counts one line's references.
type Summary struct {
	Line      string `json:"line"`
	Defective int    `json:"defective"`
	Good      int    `json:"good"`
	Imported  int    `json:"imported"`
	Collected int    `json:"collected"`
	Worn      int    `json:"worn" doc:"How many have served six rollouts, and give way to any others"`
	Lacking   int    `json:"lacking" doc:"How many have no image on this agent's disk"`
	Bytes     int64  `json:"bytes"`
}

// Listed is a reference in a Listing.
type Listed struct {
	Line string `json:"line"`
	Reference
	Inputs       []string `json:"inputs" doc:"The names of its images"`
	Lacking      bool     `json:"lacking,omitempty" doc:"Its image is not on this agent's disk"`
	Disputed     bool     `json:"disputed,omitempty" doc:"Its labels disagree, so it is in no set and no count"`
	FalseRejects int64    `json:"false_rejects,omitempty" doc:"How many of the line's rejects were labelled good for every hundred labelled defective, when it was collected"`
}

// Added acknowledges an import.
type Added struct {
	Added   int `json:"added"`
	Changed int `json:"changed" doc:"Were there already, and now have another class or count as imported"`
	Known   int `json:"known" doc:"Were there already, under this name or as a copy of the same picture"`
	// Refused lists the files that were left out. All others are saved.
	Refused []Refusal `json:"refused,omitempty"`
	Copies
}

// Refusal says why a file is no reference.
type Refusal struct {
	ID  string `json:"id"`
	Why string `json:"why"`
}

// Copies says whether a change would survive the loss of a disk.
type Copies struct {
	Uncopied string `json:"uncopied,omitempty" doc:"Why the other agent does not have the change yet. It copies it by itself once it can"`
	Lost     int    `json:"lost,omitempty" doc:"How many images, of any line, have lost their references to damage on the agent's disk. It is given once"`
}

// Removal names references of one line. One that is not there is no error.
type Removal struct {
	Line string   `json:"line"`
	Keys []Key    `json:"keys,omitempty"`
	IDs  []string `json:"ids,omitempty" doc:"Every reference with one of these ids goes"`
}

// Removed acknowledges a Removal.
type Removed struct {
	Removed int `json:"removed"`
	Copies
}

// Missed lists the defects among a line's references that the version Against rejects and Version passes.
type Missed struct {
	Version plan.Version `json:"version"`
	Against plan.Version `json:"against"`
	Keys    []Key        `json:"keys"`
}
