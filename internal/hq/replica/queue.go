package replica

import (
	"context"
	"sync"
)

// queue passes work to one goroutine, in order, without ever blocking the sender.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	wake  chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{wake: make(chan struct{}, 1)} }

// push returns the queue's new length.
func (q *queue[T]) push(item T) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, item)
	offer(q.wake, struct{}{})
	return len(q.items)
}

// take waits for a push, and returns all that is queued.
func (q *queue[T]) take(ctx context.Context) ([]T, error) {
	select {
	case <-ctx.Done():
	case <-q.wake:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items, ctx.Err()
}
