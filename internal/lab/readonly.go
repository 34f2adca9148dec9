package lab

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel/internal/lab/keeper"
)

// RestartReadOnly kills the processes, and starts them on data and identity folders that take no write, as after a
// power cut that has left their disks mounted read-only. It uses permissions, since a mount needs root.
func (l *Lab) RestartReadOnly(ctx context.Context, targets ...string) error {
	if err := l.Kill(ctx, targets...); err != nil {
		return err
	}
	if err := l.changeModes(ctx, targets, func(mode fs.FileMode) fs.FileMode { return mode &^ 0o222 }); err != nil {
		return err
	}
	if err := l.signal(ctx, keeper.Order{Action: keeper.StartConfined}, targets); err != nil {
		return err
	}
	return l.Start(ctx, targets...) // they run already, so this only waits for their ports
}

// MakeWritable ends RestartReadOnly under the running processes.
func (l *Lab) MakeWritable(ctx context.Context, targets ...string) error {
	return l.changeModes(ctx, targets, func(mode fs.FileMode) fs.FileMode { return mode | 0o200 })
}

func (l *Lab) changeModes(ctx context.Context, targets []string, change func(fs.FileMode) fs.FileMode) error {
	names, err := l.Resolve(ctx, targets...)
	for _, name := range names {
		for _, dir := range []string{dataDir, identityDir} {
			err = errors.Join(err, filepath.Walk(l.machineFile(name, dir), func(path string, info fs.FileInfo, err error) error {
				if err == nil {
					err = os.Chmod(path, change(info.Mode().Perm()))
				}
				if errors.Is(err, fs.ErrNotExist) {
					return nil // the process has begun to clean up
				}
				return err
			}))
		}
	}
	return err
}
