package replica

import (
	"testing"
	"time"
)

func TestSeedMayTakeLongerThanAPause(t *testing.T) {
	t.Parallel()
	const pause = 4 * time.Second
	c := newCluster(t, 3)
	c.tune = func(r *Replica) { r.tuning.pause = pause }
	c.start(c.all()...)
	c.settle()
	c.must(c.at(1).Seed(c.within(patience), &list{}, func() ([]byte, []byte, error) {
		time.Sleep(pause + time.Second) // as for a large state
		return fromBackup()
	}))
	c.expect("backup", "restored")
}

func TestAPauseThatHasRunOutIsNotProlonged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	r := c.at(1)
	r.mu.Lock()
	r.takePause(pause{1, time.Nanosecond})
	r.mu.Unlock()
	if _, err := r.serveProlong(t.Context(), 1, pause{1, patience}); err == nil {
		t.Error("it is paused again, with a log that may have grown")
	}
}
