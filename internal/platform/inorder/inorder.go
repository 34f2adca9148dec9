// Package inorder works on a stream's items on all cores, and keeps their order.
package inorder

import (
	"cmp"
	"context"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Map calls work with each item, a few for each core at a time, and use with the results, one at a time and in the items' order.
// It ends at the first error.
func Map[In, Out any](ctx context.Context, items iter.Seq[In], work func(In) (Out, error), use func(Out) error) error {
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(4 * runtime.GOMAXPROCS(0))
	turn := make(chan struct{})
	close(turn)
	for item := range items {
		if working.Err() != nil {
			break
		}
		mine, next := turn, make(chan struct{})
		turn = next
		workers.Go(func() error {
			result, err := work(item)
			if err != nil {
				return err
			}
			select {
			case <-mine:
			case <-working.Done():
				return working.Err()
			}
			if err = use(result); err == nil {
				close(next)
			}
			return err
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}
