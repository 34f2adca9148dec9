package site

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/plan"
)

func TestJoinTokensExpireByHQsClockAlsoAfterARestart(t *testing.T) {
	// The agent's own clock is 31 days ahead.
	atHQ, data := time.Now().AddDate(0, 0, -31), t.TempDir()
	var s, restarted site
	s.hqTime.set(atHQ)
	ctx, stop := context.WithCancel(t.Context())
	var saving sync.WaitGroup
	saving.Go(func() { s.hqTime.keepSaved(ctx, data) })
	for _, err := os.Stat(filepath.Join(data, hqTimeFile)); err != nil; _, err = os.Stat(filepath.Join(data, hqTimeFile)) {
		time.Sleep(10 * time.Millisecond)
	}
	stop()
	saving.Wait()
	restarted.hqTime.load(data)
	for _, agent := range []*site{&s, &restarted} {
		if !agent.inForce(plan.Join{Expires: atHQ.AddDate(0, 0, 30)}) || agent.inForce(plan.Join{Expires: atHQ.Add(-time.Second)}) {
			t.Error("a join token goes by the agent's own clock")
		}
	}
}
