// Package watch lets goroutines follow a value that another one sets, which is how a role carries out its rules' orders.
package watch

import (
	"context"
	"sync"
)

// Value holds the newest of a series of values. The zero Value holds the zero T.
type Value[T comparable] struct {
	mu      sync.Mutex
	value   T
	current context.Context
	outdate context.CancelFunc
}

// Set replaces the value. Setting an equal one does nothing.
func (v *Value[T]) Set(value T) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.value == value {
		return
	}
	v.value = value
	if v.current != nil {
		v.outdate()
		v.current = nil
	}
}

// Get returns the value, and a context that ends when it is replaced.
func (v *Value[T]) Get() (T, context.Context) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.current == nil {
		v.current, v.outdate = context.WithCancel(context.Background())
	}
	return v.value, v.current
}

// Follow calls do with the value, and again whenever it has changed, until ctx ends. Each call's context ends when its
// value is replaced, and the next call waits for it to return.
func (v *Value[T]) Follow(ctx context.Context, do func(context.Context, T)) {
	for ctx.Err() == nil {
		value, current := v.Get()
		call, cancel := context.WithCancel(current)
		stop := context.AfterFunc(ctx, cancel)
		do(call, value)
		<-call.Done()
		stop()
		cancel()
	}
}
