package durable

import (
	"context"
	"errors"
	"os"
	"time"

	"kestrel/internal/platform/clock"
)

// ErrReplaced means that a path now leads to another folder, as when a disk is mounted over it.
var ErrReplaced = errors.New("another folder has taken the place of the one in use")

// WhileInPlace runs work with a context that ends if another folder takes dir's place, and then returns ErrReplaced.
// What work writes to its open files after that moment is hidden from the next start. A folder that has merely gone
// is no cause, since starting again would find nothing better.
func WhileInPlace(ctx context.Context, dir string, work func(context.Context) error) error {
	// Work reports a folder that cannot be made in its own terms.
	_ = MkdirAll(dir)
	original, err := os.Open(dir)
	if err != nil {
		return work(ctx)
	}
	// It stays open, or a new folder could get its inode number.
	defer original.Close()
	before, err := original.Stat()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// A hung disk can hold this goroutine in Stat, so nothing waits for it.
	go func() {
		for clock.SleepToBeat(ctx, time.Second) {
			if now, err := os.Stat(dir); err == nil && !os.SameFile(before, now) {
				stop(ErrReplaced)
			}
		}
	}()
	err = work(ctx)
	if errors.Is(context.Cause(ctx), ErrReplaced) {
		return errors.Join(ErrReplaced, err)
	}
	return err
}
