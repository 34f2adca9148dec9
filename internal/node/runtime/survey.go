package runtime

import (
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/internal/platform/build"
	"kestrel/internal/platform/clock"
)

const (
	// surveyInterval is how often a node looks whether a program has been installed or removed.
	surveyInterval = 5 * time.Second
	// surveyLifetime bounds how long a change goes unseen that touches no folder of runners, such as a new driver.
	surveyLifetime = 10 * time.Minute
	// probeTimeout leaves time for a GPU's libraries to load from a slow disk.
	probeTimeout = time.Minute
)

// Survey knows which models this node could run, so that HQ can tell before a rollout.
type Survey struct {
	installed atomic.Pointer[installed]
}

type installed struct {
	runners    health.Runners
	jpegHelper bool
}

// NewSurvey lists the programs. Until Run has asked them, kestrel-onnx counts as working on the CPU.
func NewSurvey() *Survey {
	s := &Survey{}
	s.store(supervisor.List())
	return s
}

// Describe adds the node's software to its report. It touches no disk, since a rollback's confirmation waits for it.
func (s *Survey) Describe(report *health.Node) {
	found := s.installed.Load()
	report.Build, report.Level = health.Build(build.Version()), build.Level
	report.Runners = found.runners
	switch {
	case found.jpegHelper:
		report.JPEG = health.JPEGReady
	case sentJPEG.Load():
		report.JPEG = health.JPEGNeeded
	default:
		report.JPEG = health.JPEGMissing
	}
}

// Run surveys again whenever a folder that may hold runners has changed, until ctx ends.
func (s *Survey) Run(ctx context.Context) {
	var surveyed []time.Time
	var expires time.Duration
	for {
		changed := supervisor.Changed()
		if clock.Now() >= expires || !slices.EqualFunc(changed, surveyed, time.Time.Equal) {
			surveyed, expires = changed, clock.Now()+surveyLifetime
			programs := supervisor.List()
			if i := slices.Index(programs, onnx); i >= 0 {
				programs = slices.Replace(programs, i, i+1, probeONNX(ctx)...)
			}
			s.store(programs)
		}
		if !clock.SleepToBeat(ctx, surveyInterval) {
			return
		}
	}
}

func (s *Survey) store(programs []string) {
	found := &installed{}
	var runners []string
	room := health.MaxRunners
	for _, name := range programs {
		runtime, _, _ := strings.Cut(name, "/")
		switch {
		case name == picture.HelperName:
			found.jpegHelper = true
		case validRuntime(runtime) && len(name) < room:
			runners = append(runners, name)
			room -= len(name) + len(",")
		}
	}
	found.runners = health.Runners(strings.Join(runners, ","))
	s.installed.Store(found)
}

func askVersion(ctx context.Context, program string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	supervisor.Preread(program)
	probe := exec.CommandContext(ctx, program, "--version")
	probe.WaitDelay = time.Second
	said, err := probe.CombinedOutput()
	return string(said), err
}

// probeONNX returns the names under which kestrel-onnx is reported: none if it lacks its library.
func probeONNX(ctx context.Context) []string {
	program, err := supervisor.Find(onnx)
	if err != nil {
		return nil
	}
	said, err := askVersion(ctx, program)
	if err != nil {
		if ctx.Err() == nil {
			slog.Warn("kestrel-onnx is installed, but cannot run a model", "error", err, "output", said)
		}
		return nil
	}
	names := []string{onnx}
	for _, provider := range onnxfile.Accelerators {
		if strings.Contains(said, "\n"+provider+": ready\n") {
			names = append(names, onnx+"/"+provider)
		}
	}
	return names
}
