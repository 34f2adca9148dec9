package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
)

// A new runner, library or driver can change a version's scores on every node of a line, so that line mates still agree.
// A node therefore also compares each warm-up with its own first one on those files. See journal/scores-that-move.md.

const (
	// ownScoresFile is in the identity folder, so that it outlasts a new data disk.
	ownScoresFile   = "own-scores.json"
	ownScoresFormat = 1
	// maxUnlistedScores is how many models are remembered besides those of the plan, since `rollback --to` can bring one back.
	maxUnlistedScores = 256
	// maxRunnersOfAKind lets the node know a runner again when a change is undone.
	maxRunnersOfAKind = 4
	// controlTimeout bounds what the load of a control adds to a rollback.
	controlTimeout = 30 * time.Second
)

// firstLoad is what a model's files gave when this node first loaded them under a runner that it had no reason to doubt.
type firstLoad struct {
	Digest plan.Digest          `json:"digest"`
	Scores runtime.SampleScores `json:"scores"`
	Runner string               `json:"runner,omitempty"`
}

func (f firstLoad) String() string {
	if f.Runner == "" {
		return fmt.Sprint(f.Scores)
	}
	return fmt.Sprintf("%v under %q", f.Scores, f.Runner)
}

// seenRunner is a runner under which the node has loaded a model.
type seenRunner struct {
	runtime.Runner
	// Moved lists the models whose latest load under it gave other scores than their first.
	Moved []plan.Digest `json:"moved,omitempty"`
}

// loadHistory is the file's content. Both lists have their newest entry first.
type loadHistory struct {
	Loads   []firstLoad  `json:"loads"`
	Runners []seenRunner `json:"runners"`
}

func (h *loadHistory) first(digest plan.Digest) (firstLoad, bool) {
	if i := slices.IndexFunc(h.Loads, func(f firstLoad) bool { return f.Digest == digest }); i >= 0 {
		return h.Loads[i], true
	}
	return firstLoad{}, false
}

// installed returns the entry of the runner that a model of that kind would get now, or -1.
func (h *loadHistory) installed(kind runtime.RunnerKind) int {
	return slices.IndexFunc(h.Runners, func(r seenRunner) bool { return r.Kind == kind && r.Installed() })
}

// notedLoad is a load whose scores have been compared, or have been taken as right.
type notedLoad struct {
	firstLoad
	runner runtime.Runner
	// replaces is the earlier entry of the same runner, which may list other libraries, since models need different ones.
	replaces seenRunner
	moved    bool
}

func (h *loadHistory) add(load notedLoad) {
	if _, known := h.first(load.Digest); !known && !load.moved {
		h.Loads = slices.Insert(h.Loads, 0, load.firstLoad)
	}
	seen := seenRunner{Runner: load.runner}
	seen.Moved = slices.DeleteFunc(slices.Clone(load.replaces.Moved), func(d plan.Digest) bool { return d == load.Digest })
	if load.moved {
		seen.Moved = append(seen.Moved, load.Digest)
	}
	h.Runners = slices.DeleteFunc(h.Runners, func(r seenRunner) bool {
		return reflect.DeepEqual(r.Runner, load.replaces.Runner) || reflect.DeepEqual(r.Runner, load.runner)
	})
	h.Runners = slices.Insert(h.Runners, 0, seen)
}

// ownScores keeps the loadHistory. The file is read anew each time, so that a running node does not bring back what
// ForgetScores has removed.
type ownScores struct {
	path string
	// listed returns the digests of the models in the node's plan.
	listed func() map[plan.Digest]bool
	added  watch.Value[int]

	mu sync.Mutex
	// unsaved lets a load go on while the disk is full or hangs, since a rollback may be waiting for it.
	unsaved []notedLoad
	// checked has the kinds of runner that have had a load since the node's start. A new driver comes with a restart.
	checked map[runtime.RunnerKind]bool
}

func openOwnScores(identity string, listed func() map[plan.Digest]bool) *ownScores {
	return &ownScores{path: filepath.Join(identity, ownScoresFile), listed: listed, checked: map[runtime.RunnerKind]bool{}}
}

// errScoresMoved is all that HQ hears, since the scores and the runner's version are the runner's own words.
var errScoresMoved = errors.New("a changed runner or driver has moved the scores of this version, or of another on the node: " +
	"undo the change, or see kestrel node forget-scores")

// storedModels are those on the node's disk.
type storedModels interface {
	// kind returns "" for a model that is not there.
	kind(plan.Digest) runtime.RunnerKind
	// warmUp loads a model, and returns it closed.
	warmUp(plan.Digest) (runtime.Model, error)
}

// doubtAbout says why the scores of a load that is about to begin cannot be taken as right, if it is the first of its files.
// Such a load has nothing to be compared with, so the runner is first tried on a model whose scores are known: the control.
func (o *ownScores) doubtAbout(load swap.Load, disk storedModels) error {
	kind := disk.kind(load.Model.Digest)
	if kind == "" {
		return nil
	}
	h, _ := o.history()
	if _, known := h.first(load.Model.Digest); known {
		return nil
	}
	var controls []plan.Digest
	now := h.installed(kind)
	if now >= 0 {
		controls = slices.Clone(h.Runners[now].Moved)
	}
	hasMoved := len(controls) > 0
	o.mu.Lock()
	checked := o.checked[kind]
	o.mu.Unlock()
	// A rollback or a changeover does not wait for what is known already. A candidate has the time, and would get the blame
	// in the whole fleet for a change that no file shows.
	if checked && now >= 0 && !hasMoved && !load.Candidate {
		return nil
	}
	for _, f := range h.Loads {
		controls = append(controls, f.Digest)
	}
	if i := slices.IndexFunc(controls, func(d plan.Digest) bool { return disk.kind(d) == kind }); i >= 0 {
		if control, err := disk.warmUp(controls[i]); err == nil {
			if moved := o.check(controls[i], control, nil); moved != nil {
				return fmt.Errorf("this is its first load here, and the runner fails on an earlier version: %w", moved)
			}
			return nil
		}
	}
	switch {
	case hasMoved:
		return errors.New("this is its first load here, and the runner has moved an earlier version's scores")
	case now < 0 && !load.Candidate && slices.ContainsFunc(h.Runners, func(r seenRunner) bool { return r.Kind == kind }):
		// A candidate's baseline is on the disk, so it has another runner, and the gate rightly tests this one with the candidate.
		return errors.New("this is its first load here, the runner has changed, and no earlier version is left to try it on")
	}
	return nil
}

// check says how a model's scores have moved since the first load of its files, or returns nil. If this is that load, it
// returns what doubtAbout said, and takes the scores as right only if that was nil.
func (o *ownScores) check(digest plan.Digest, model runtime.Model, doubt error) (moved error) {
	scores, fixed := model.SampleScores()
	if !fixed {
		return nil
	}
	load := notedLoad{firstLoad: firstLoad{Digest: digest, Scores: scores, Runner: model.Runner().Version}, runner: model.Runner()}
	h, _ := o.history()
	switch first, known := h.first(digest); {
	case !known && doubt != nil:
		return doubt
	case known && first.Scores.Differ(scores):
		load.moved, moved = true, fmt.Errorf("its warm-up gives %s, and gave %s when this node first loaded it", load.firstLoad, first)
	}
	if i := h.installed(load.runner.Kind); i >= 0 {
		load.replaces = h.Runners[i]
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsaved, o.checked[load.runner.Kind] = append(o.unsaved, load), true
	count, _ := o.added.Get()
	o.added.Set(count + 1)
	return moved
}

// history takes the unsaved loads before it reads the file, or one that is saved in between would be in neither.
func (o *ownScores) history() (h loadHistory, unsaved int) {
	o.mu.Lock()
	loads := slices.Clone(o.unsaved)
	o.mu.Unlock()
	if err := durable.Load(o.path, ownScoresFormat, &h); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the scores of earlier loads, so a changed runner may go unnoticed", "error", err)
	}
	for _, load := range loads {
		h.add(load)
	}
	return h, len(loads)
}

// run saves the loads until ctx ends.
func (o *ownScores) run(ctx context.Context) {
	o.added.Follow(ctx, func(ctx context.Context, count int) {
		for backoff := (clock.Backoff{}); count > 0 && o.save() != nil; {
			if !backoff.Wait(ctx) {
				return
			}
		}
	})
}

func (o *ownScores) save() error {
	h, unsaved := o.history()
	kept, listed := loadHistory{}, o.listed()
	for i, load := range h.Loads {
		if i < maxUnlistedScores || listed[load.Digest] {
			kept.Loads = append(kept.Loads, load)
		}
	}
	ofKind := map[runtime.RunnerKind]int{}
	for _, r := range h.Runners {
		if ofKind[r.Kind]++; ofKind[r.Kind] <= maxRunnersOfAKind {
			kept.Runners = append(kept.Runners, r)
		}
	}
	if err := durable.Save(o.path, ownScoresFormat, kept); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsaved = o.unsaved[unsaved:]
	return nil
}

func (n *node) lists() map[plan.Digest]bool {
	n.mu.Lock()
	p := n.rules.Plan()
	n.mu.Unlock()
	listed := map[plan.Digest]bool{}
	for v := range p.Models {
		for _, model := range p.Stored(v) {
			listed[model.Digest] = true
		}
	}
	return listed
}

// stored is the node's storedModels, for the time of one load.
type stored struct {
	ctx context.Context
	*node
	patient bool
}

func (s stored) kind(digest plan.Digest) runtime.RunnerKind {
	if !s.Store.Has(digest) {
		return ""
	}
	return runtime.KindOf(s.Store.Dir(digest))
}

func (s stored) warmUp(digest plan.Digest) (runtime.Model, error) {
	ctx, cancel := s.ctx, func() {}
	if !s.patient {
		ctx, cancel = context.WithTimeout(ctx, controlTimeout)
	}
	defer cancel()
	files, _ := s.Store.Model(digest)
	model, err := s.loadAndVerify(ctx, swap.Load{Item: plan.Item{Model: files}})
	if err != nil {
		slog.Warn("cannot try the runner on an earlier version", "digest", digest, "error", err)
		return nil, err
	}
	return model, model.Close()
}

// ForgetScores makes the node with that identity folder take the scores of its next loads as right.
// It reports whether the node had any.
func ForgetScores(identity string) (had bool, _ error) {
	err := os.Remove(filepath.Join(identity, ownScoresFile))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(identity)
		return false, err
	}
	if err != nil {
		return false, err
	}
	return true, durable.Sync(identity)
}
