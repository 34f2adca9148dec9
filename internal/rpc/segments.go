package rpc

import "kestrel/internal/plan"

// The calls by which agents keep copies of HQ's archive.
const (
	// PathSegments takes HeldSegments, and gives Segments.
	PathSegments = "/plant/v1/segments"
	// PathGiveSegment takes a SnapshotParcel with no seal, and gives a Lack.
	PathGiveSegment = "/plant/v1/give-segment"
)

// HeldSegments is an agent's receipt for the first segments of the archive. Last names the last of them.
type HeldSegments struct {
	Count int         `json:"count"`
	Last  plan.Digest `json:"last,omitzero"`
}

// Segments continues an agent's list of the archive's files.
type Segments struct {
	// Files follow the first From of the list.
	From  int          `json:"from"`
	Files []plan.Model `json:"files,omitempty"`
	// Lost names those that HQ's leader lacks.
	Lost []plan.Digest `json:"lost,omitempty"`
}
