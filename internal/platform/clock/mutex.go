package clock

import "sync"

// Mutex is a lock that may be held while time passes, as across a call to another machine. The zero value is unlocked.
//
// Virtual time stands still while a goroutine waits for a sync.Mutex, so its holder would never get its answer.
// It runs on during a wait for this one.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until the mutex is free, and takes it.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock frees the mutex, which the caller holds.
func (m *Mutex) Unlock() { <-m.held }
