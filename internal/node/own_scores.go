package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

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
)

// firstLoad is what a model's files gave when this node first loaded them.
type firstLoad struct {
	Digest plan.Digest          `json:"digest"`
	Scores runtime.SampleScores `json:"scores"`
	Runner string               `json:"runner,omitempty"`
	// Doubted says that another version's scores had moved by then. These count as wrong, until a load gives others.
	Doubted bool `json:"doubted,omitempty"`
}

// ownScores keeps the first loads, oldest first. The file is read anew each time, so that a running node does not bring
// back what ForgetScores has removed.
type ownScores struct {
	path string
	// listed reports whether the node's plan has a model with that digest.
	listed func(plan.Digest) bool
	added  watch.Value[int]

	mu sync.Mutex
	// unsaved lets a load go on while the disk is full or hangs, since a rollback may be waiting for it.
	unsaved []firstLoad
	// moved has the good versions whose latest load since the node's start gave other scores than their first.
	moved map[plan.Digest]bool
}

func openOwnScores(identity string, listed func(plan.Digest) bool) *ownScores {
	return &ownScores{path: filepath.Join(identity, ownScoresFile), listed: listed, moved: map[plan.Digest]bool{}}
}

// errScoresMoved is all that HQ hears, since the scores and the runner's version are the runner's own words.
var errScoresMoved = errors.New("a changed runner or driver has moved the scores of this version, or of another on the node: " +
	"undo the change, or see kestrel node forget-scores")

// check says how a model's scores have moved since the first load of its files, or returns nil. A first load has nothing to be
// compared with, so it counts as moved while a good version's has. Its scores would otherwise be taken as right.
func (o *ownScores) check(load swap.Load, model runtime.Model) (moved error) {
	scores, fixed := model.SampleScores()
	if !fixed {
		return nil
	}
	now := firstLoad{Digest: load.Model.Digest, Scores: scores}
	now.Runner, _ = runtime.RunnerOf(model)
	known := o.all()
	i := slices.IndexFunc(known, now.sameFiles)
	first := i < 0 || known[i].Doubted && known[i].Scores.Differ(scores)
	switch {
	case first && o.anotherMoved(load):
		now.Doubted, moved = true, errors.New("this is its first load here, and another version's scores have moved")
	case first:
	case known[i].Doubted:
		moved = fmt.Errorf("its warm-up still gives %s, as when another version's scores had moved", now)
	case known[i].Scores.Differ(scores):
		moved = fmt.Errorf("its warm-up gives %s, and gave %s when this node first loaded it", now, known[i])
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.moved, now.Digest)
	// A candidate will not load, so status would not show what keeps further versions out.
	if moved != nil && load.Candidate {
		return moved
	}
	if first {
		o.unsaved = append(slices.DeleteFunc(o.unsaved, now.sameFiles), now)
		count, _ := o.added.Get()
		o.added.Set(count + 1)
	}
	if moved != nil {
		o.moved[now.Digest] = true
	}
	return moved
}

// anotherMoved counts a version that has left the plan too, as in a rollback. It keeps no candidate out, since status would not say why.
func (o *ownScores) anotherMoved(load swap.Load) bool {
	o.mu.Lock()
	moved := slices.Collect(maps.Keys(o.moved))
	o.mu.Unlock()
	return slices.ContainsFunc(moved, func(d plan.Digest) bool { return d != load.Model.Digest && (!load.Candidate || o.listed(d)) })
}

func (f firstLoad) sameFiles(other firstLoad) bool { return f.Digest == other.Digest }

func (f firstLoad) String() string {
	if f.Runner == "" {
		return fmt.Sprint(f.Scores)
	}
	return fmt.Sprintf("%v under %q", f.Scores, f.Runner)
}

// all takes the unsaved loads before it reads the file, or one that is saved in between would be in neither.
func (o *ownScores) all() (known []firstLoad) {
	o.mu.Lock()
	unsaved := slices.Clone(o.unsaved)
	o.mu.Unlock()
	if err := durable.Load(o.path, ownScoresFormat, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the scores of earlier loads, so a changed runner may go unnoticed", "error", err)
	}
	for _, load := range unsaved {
		known = append(slices.DeleteFunc(known, load.sameFiles), load)
	}
	return known
}

// run saves the first loads until ctx ends.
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
	known := o.all()
	var kept []firstLoad
	for i, load := range known {
		if i >= len(known)-maxUnlistedScores || o.listed(load.Digest) {
			kept = append(kept, load)
		}
	}
	if err := durable.Save(o.path, ownScoresFormat, kept); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsaved = slices.DeleteFunc(o.unsaved, func(load firstLoad) bool { return slices.Contains(known, load) })
	return nil
}

func (n *node) lists(digest plan.Digest) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, model := range n.rules.Plan().Models {
		if model.Digest == digest {
			return true
		}
	}
	return false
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
