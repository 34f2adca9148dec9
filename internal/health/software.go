package health

import (
	"regexp"
	"slices"
	"strings"
)

// Build is the version of kestrel that a machine runs.
type Build string

// Runners lists the runners that a node has, with commas between them. A runner that can use more than the CPU is listed
// again with each such provider, as in "onnx,onnx/cuda,pytorch".
type Runners string

// JPEG says whether a node has the helper that decodes JPEG frames.
type JPEG string

// The helper is there, or missing, or missing on a node that has been sent a JPEG since it started.
const (
	JPEGReady   JPEG = "ready"
	JPEGMissing JPEG = "missing"
	JPEGNeeded  JPEG = "needed"
)

// MaxRunners is the most bytes in Runners.
const MaxRunners = 512

var (
	buildName   = regexp.MustCompile(`^[0-9A-Za-z.+~:()_-]{0,64}$`)
	runnerNames = regexp.MustCompile(`^[0-9a-z/,-]*$`)
)

// Valid reports whether b has the form of a build's name, and so may leave a plant.
func (b Build) Valid() bool { return buildName.MatchString(string(b)) }

// Valid reports whether r has the form of a list of runners, and so may leave a plant.
func (r Runners) Valid() bool { return len(r) <= MaxRunners && runnerNames.MatchString(string(r)) }

// Has reports whether the list names a runner, such as "onnx" or "onnx/cuda".
func (r Runners) Has(runner string) bool {
	return slices.Contains(strings.Split(string(r), ","), runner)
}

// Arch is a node's system and processor, as a runner's folder names them.
type Arch string

// Those for which a model can bring a runner.
const (
	LinuxAMD64 Arch = "linux-amd64"
	LinuxARM64 Arch = "linux-arm64"
)

// Archs lists them. No other leaves a plant.
var Archs = []Arch{LinuxAMD64, LinuxARM64}
