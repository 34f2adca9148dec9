package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Vitals is how a node's machine is doing. It is for people, and decides nothing.
// It travels beside the node's report, since no two nodes say the same in it, and it changes far less often.
type Vitals struct {
	ID fleet.NodeID `json:"id"`
	// Boot is that of the node's reports. Seq orders the vitals within it.
	Boot uint64 `json:"boot"`
	Seq  uint64 `json:"seq"`
	Arch Arch   `json:"arch,omitempty"`
	Usage
	Failure Failure `json:"failure,omitzero"`
	// RunnerVersion is what kestrel-onnx said that it is, at its latest load. Another runner's word stays in the plant.
	RunnerVersion string `json:"runner_version,omitempty"`
}

// MaxRunnerVersion is the most characters in a RunnerVersion.
const MaxRunnerVersion = 120

// Usage is what a node last measured. A part that it could not measure is zero.
type Usage struct {
	Latency   Latency   `json:"latency,omitzero"`
	Disk      Disk      `json:"disk,omitzero"`
	Processor Processor `json:"processor,omitzero"`
}

// Latency has the times within which half and 99% of a node's latest verdicts came. They rest on LatencyParts or more.
type Latency struct {
	P50Millis int64 `json:"p50_ms"`
	P99Millis int64 `json:"p99_ms"`
}

// LatencyParts keeps a Latency from telling of single parts.
const LatencyParts = 100

// Disk is the file system of a node's data folder.
type Disk struct {
	Free int64 `json:"free_bytes"`
	Size int64 `json:"size_bytes"`
}

// Processor is that of the whole machine, since the runners and the station's own programs compete for it.
type Processor struct {
	Cores       int `json:"cores"`
	BusyPercent int `json:"busy_percent"`
}

// Failure is a node's latest failed load or crash since it started. A failed load ends once that version loads.
type Failure struct {
	Version plan.Version `json:"version"`
	// Words says why a load failed. It and RunnerVersion are the only text that leaves a plant. It comes from a process that was given no part.
	// It is empty if the model had loaded, and so may have seen some.
	Words string `json:"words,omitempty"`
	// TooSlow says that the model neither failed to load nor crashed, and had no time for the line's parts.
	TooSlow bool `json:"too_slow,omitempty"`
}

// MaxFailureWords is the most characters in a Failure's Words.
const MaxFailureWords = 1000
