package node

import (
	"math/rand/v2"
	"sync"
)

const (
	// maxSeconds bounds the second opinions in progress, so that a slow model cannot pile up work.
	maxSeconds = 16
	// maxShed leaves one part in sixteen with a second opinion under any pressure, so that evidence keeps coming.
	maxShed = 15.0 / 16
)

// share decides which parts are scored twice. It is all of them until verdicts come close to their deadline, and then a
// random share, chosen before anything is known of the part.
type share struct {
	mu      sync.Mutex
	shed    float64
	running int
}

// admit reports whether this part gets a second opinion. If so, call done when that has ended.
func (s *share) admit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running >= maxSeconds || rand.Float64() < s.shed {
		return false
	}
	s.running++
	return true
}

func (s *share) done() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
}

// observe notes whether a verdict came close to its deadline. The share falls fast and recovers slowly.
func (s *share) observe(pressed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if pressed {
		s.shed = min(maxShed, s.shed+(1-s.shed)/4)
	} else {
		s.shed = max(0, s.shed-0.01)
	}
}
