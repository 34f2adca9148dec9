package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel/internal/lab/keeper"
)

// snapshotDir is the copy of a machine's data folder, beside it.
const snapshotDir = "snapshot"

// Snapshot copies each process's data folder, in place of its last copy. A running process is paused meanwhile,
// so the copy is of one moment, as an image of its disk would be.
func (l *Lab) Snapshot(ctx context.Context, targets ...string) error {
	names, err := l.Resolve(ctx, targets...)
	if err != nil {
		return err
	}
	for _, name := range names {
		err := l.HoldStill(ctx, name, func() error { return replaceFolder(l.machineFile(name, snapshotDir), l.machineFile(name, dataDir)) })
		if err != nil {
			return err
		}
	}
	return nil
}

// HoldStill keeps one process from changing its files while read runs, which must do nothing but work on files.
func (l *Lab) HoldStill(ctx context.Context, name string, read func() error) error {
	states, err := l.keeper().Status(ctx)
	switch {
	case err != nil:
		return err
	case l.simulator != nil:
		l.simulator.Settle()
	case states[name].State == keeper.Running:
		if err := l.Pause(ctx, name); err != nil {
			return err
		}
		return errors.Join(read(), l.Resume(context.WithoutCancel(ctx), name))
	}
	return read()
}

// Rewind kills the processes and puts their snapshots back, as old disks. They stay stopped.
func (l *Lab) Rewind(ctx context.Context, targets ...string) error {
	names, err := l.Resolve(ctx, targets...)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, err := os.Stat(l.machineFile(name, snapshotDir)); err != nil {
			return BadInput("%s has no snapshot: take one with kestrel lab snapshot", name)
		}
	}
	if err := l.Kill(ctx, names...); err != nil {
		return err
	}
	for _, name := range names {
		if err := replaceFolder(l.machineFile(name, dataDir), l.machineFile(name, snapshotDir)); err != nil {
			return err
		}
	}
	return nil
}

// Wipe kills the processes and empties their data folders, as a new disk would. They keep their identities, and stay stopped.
func (l *Lab) Wipe(ctx context.Context, targets ...string) error {
	names, err := l.Resolve(ctx, targets...)
	if err != nil {
		return err
	}
	if err := l.Kill(ctx, names...); err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, emptyFolder(l.machineFile(name, dataDir)))
	}
	return err
}

func emptyFolder(dir string) error { return errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)) }

func replaceFolder(to, from string) error {
	if err := emptyFolder(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Files is a kind of file in a data folder.
type Files string

// The kinds of file.
const (
	Models Files = "models"
	// SavedPlan is what an agent or node remembers of its plans.
	SavedPlan Files = "plan"
	// Logs is all else: a replica's log, an agent's records, labels and index, or a node's journal.
	Logs Files = "logs"
)

// ErrNoFile matches the error of a Damage that found nothing to harm.
var ErrNoFile = errors.New("has no such file")

// Harm says how to damage a file. Seed picks the file and the place.
type Harm struct {
	Files Files
	// Truncate cuts the file short. Otherwise one bit flips.
	Truncate bool
	Seed     uint64
}

// Damage harms one file of each process, and returns their paths. A running process goes on running.
func (l *Lab) Damage(ctx context.Context, harm Harm, targets ...string) ([]string, error) {
	if !slices.Contains([]Files{Models, SavedPlan, Logs}, harm.Files) {
		return nil, BadInput("%.80q is not a kind of file: use %s, %s or %s", harm.Files, Models, SavedPlan, Logs)
	}
	names, err := l.Resolve(ctx, targets...)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(harm.Seed, 0))
	var paths []string
	for _, name := range names {
		files := filesOf(l.machineFile(name, dataDir), harm.Files)
		if len(files) == 0 {
			return nil, BadInput("%s %w: %s", name, ErrNoFile, harm.Files)
		}
		paths = append(paths, files[random.IntN(len(files))])
	}
	for _, path := range paths {
		if err := damage(path, harm.Truncate, random); err != nil {
			return nil, fmt.Errorf("damage %s: %w", path, err)
		}
	}
	return paths, nil
}

// filesOf lists the files of a kind that are not empty. It skips those that a running process removes meanwhile.
func filesOf(dir string, wanted Files) (paths []string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		kind := Logs
		if strings.HasPrefix(name, "models/") {
			kind = Models
		} else if name == "memory" {
			kind = SavedPlan
		}
		path := filepath.Join(dir, name)
		if info, err := os.Stat(path); err == nil && kind == wanted && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func damage(path string, truncate bool, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNoFile
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	at, b := random.Int64N(max(1, info.Size())), make([]byte, 1)
	if truncate {
		return file.Truncate(at)
	}
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{b[0] ^ 1<<random.IntN(8)}, at)
	return err
}
