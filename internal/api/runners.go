package api

import (
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// BundledRunner is a runner in a model's folder. The zero value is none.
type BundledRunner struct {
	// Digest is that of the runner's folder alone.
	Digest plan.Digest   `json:"digest"`
	Archs  []health.Arch `json:"archs"`
}

// Exists reports whether there is a runner.
func (r BundledRunner) Exists() bool { return r.Digest != plan.Digest{} }

// RunnerRecord says whether new versions may bring a runner. A name stands for one digest for ever.
type RunnerRecord struct {
	Name    string      `json:"name"`
	Digest  plan.Digest `json:"digest"`
	Allowed bool        `json:"allowed"`
	// By has last allowed or forbidden it, and AllowedAt is the time of the latest allowance.
	By        string    `json:"by"`
	AllowedAt time.Time `json:"allowed_at"`
}

// Runner is a runner with the versions that bring it.
type Runner struct {
	RunnerRecord
	Versions []plan.Version `json:"versions"`
}

// AllowRunnerRequest lets new versions bring a runner. It needs a reason.
type AllowRunnerRequest struct {
	Options
	Digest plan.Digest `json:"digest"`
}

// The actions on runners.
const (
	ActionAllowRunner  Action = "allow_runner"
	ActionForbidRunner Action = "forbid_runner"
)
