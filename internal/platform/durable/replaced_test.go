package durable

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWorkEndsWhenItsFolderIsReplacedAndNotWhenItIsGone(t *testing.T) {
	for name, replace := range map[string]bool{"replaced": true, "gone": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), "data")
			err := WhileInPlace(t.Context(), dir, func(ctx context.Context) error {
				err, wait := os.Remove(dir), 2*time.Second
				if replace {
					err, wait = errors.Join(err, os.Mkdir(dir, 0o700)), time.Minute
				}
				select {
				case <-ctx.Done():
				case <-time.After(wait):
				}
				return err
			})
			if replace && !errors.Is(err, ErrReplaced) || !replace && err != nil {
				t.Errorf("got %v", err)
			}
		})
	}
}
