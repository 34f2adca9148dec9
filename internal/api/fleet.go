package api

import (
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// AppliedFleet is a fleet file that says what was in force at an epoch.
type AppliedFleet struct {
	Epoch plan.Epoch `json:"epoch"`
	File  File       `json:"file"`
}

// NodeDetail is all that HQ last heard of one node. If the node is unknown, so is whether any of it still holds.
type NodeDetail struct {
	NodeStatus
	Build   health.Build   `json:"build,omitempty"`
	Arch    health.Arch    `json:"arch,omitempty"`
	Runners health.Runners `json:"runners,omitempty"`
	// Variant is that of its serving version which its tags choose, and Runner the one that this brings, if any.
	Variant plan.VariantName `json:"variant,omitempty"`
	Runner  string           `json:"runner,omitempty"`
	// RunnerVersion is the ONNX Runtime of the node's latest load.
	RunnerVersion string `json:"runner_version,omitempty"`
	health.Usage
	Failure health.Failure `json:"failure,omitzero"`
}
