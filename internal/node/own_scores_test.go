package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

// runnerHost is a machine with one library, under which every model gives the same score.
type runnerHost struct {
	*testing.T
	identity, library string
	score             float32
	onDisk            []plan.Digest
	controls          int
	scores            *ownScores
}

const rightScore, wrongScore = 0.8, 0.4

func newRunnerHost(t *testing.T) *runnerHost {
	h := &runnerHost{T: t, identity: t.TempDir(), library: filepath.Join(t.TempDir(), "library")}
	h.install(1, rightScore)
	h.restart()
	return h
}

func (h *runnerHost) install(build int64, score float32) {
	h.score = score
	if os.WriteFile(h.library, nil, 0o600) != nil || os.Chtimes(h.library, time.Time{}, time.Unix(build, 0)) != nil {
		h.Fatal("cannot write the library")
	}
}

// A version that is rolled back leaves the plan before the next one loads.
func (h *runnerHost) restart() {
	h.scores = openOwnScores(h.identity, func() map[plan.Digest]bool { return nil })
}

func (h *runnerHost) kind(d plan.Digest) runtime.RunnerKind {
	if slices.Contains(h.onDisk, d) {
		return "onnx"
	}
	return ""
}

type ranUnder struct {
	warmedUp
	runner runtime.Runner
}

func (m ranUnder) Runner() runtime.Runner { return m.runner }

func (h *runnerHost) model() runtime.Model {
	info, _ := os.Stat(h.library)
	files := []runtime.HostFile{{Path: h.library, Modified: info.ModTime().UnixNano()}}
	return ranUnder{warmedUp{scores: runtime.SampleScores{h.score}}, runtime.Runner{Kind: "onnx", Files: files}}
}

func (h *runnerHost) warmUp(plan.Digest) (runtime.Model, error) {
	h.controls++
	return h.model(), nil
}

func (h *runnerHost) loads(when, files string, wantMoved bool) {
	h.Helper()
	var load swap.Load
	copy(load.Model.Digest[:], files)
	h.onDisk = append(h.onDisk, load.Model.Digest)
	doubt := h.scores.doubtAbout(load, h)
	moved := h.scores.check(load.Model.Digest, h.model(), doubt)
	if err := h.scores.save(); err != nil {
		h.Fatal(err)
	}
	if (moved != nil) != wantMoved {
		h.Fatalf("%s, the load of %s gives %v", when, files, moved)
	}
}

func TestARestartMakesNoFirstLoadUnderAChangedRunnerTrusted(t *testing.T) {
	for name, c := range map[string]struct {
		build   int64
		deletes bool
	}{"a change that no file shows": {1, false}, "a new library, and the first version is deleted": {2, true}} {
		t.Run(name, func(t *testing.T) {
			h := newRunnerHost(t)
			h.loads("at first", "new", false)
			h.install(c.build, wrongScore)
			h.restart()
			h.loads("under the changed runner", "new", true)
			if c.deletes {
				h.onDisk = nil
			}
			h.loads("after a rollback", "old", true)
			h.restart()
			h.loads("after a restart", "old", true)
			h.loads("after a changeover", "other", true)
			h.install(1, rightScore)
			h.restart()
			h.loads("once the change is undone", "old", false)
			h.loads("once the change is undone", "other", false)
			h.restart()
			h.loads("after the next restart", "old", false)
			h.install(c.build, wrongScore)
			h.restart()
			h.loads("under the next change", "old", true)
		})
	}
}

func TestAFirstLoadIsTrustedOnlyUnderARunnerThatIsKnownToBeSound(t *testing.T) {
	for name, c := range map[string]struct {
		build                    int64
		score                    float32
		restarts, deletes, moved bool
		controls                 int
	}{
		"nothing has changed":                   {build: 1, score: rightScore},
		"a sound upgrade":                       {build: 2, score: rightScore, controls: 1},
		"a library, with no restart":            {build: 2, score: wrongScore, controls: 1, moved: true},
		"a driver, with a restart":              {build: 1, score: wrongScore, restarts: true, controls: 1, moved: true},
		"a library, and nothing to try it on":   {build: 2, score: rightScore, restarts: true, deletes: true, moved: true},
		"a new disk, and the runner is as ever": {build: 1, score: rightScore, restarts: true, deletes: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRunnerHost(t)
			h.loads("at first", "old", false)
			h.install(c.build, c.score)
			if c.restarts {
				h.restart()
			}
			if c.deletes {
				h.onDisk = nil
			}
			h.loads("afterwards", "new", c.moved)
			if h.controls != c.controls {
				t.Errorf("the load waited for %d others", h.controls)
			}
		})
	}
}
