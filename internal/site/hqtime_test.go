package site

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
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
	if err := restarted.loadTimes(data); err != nil {
		t.Fatal(err)
	}
	for _, agent := range []*site{&s, &restarted} {
		if !agent.inForce(plan.Join{Expires: atHQ.AddDate(0, 0, 30)}) || agent.inForce(plan.Join{Expires: atHQ.Add(-time.Second)}) {
			t.Error("a join token goes by the agent's own clock")
		}
	}
}

func TestAnAgentRefusesNewerNotesOfTime(t *testing.T) {
	data := t.TempDir()
	for _, name := range []string{hqTimeFile, cutOffFile} {
		if err := durable.Save(filepath.Join(data, name), 99, time.Now()); err != nil {
			t.Fatal(err)
		}
		if _, err := loadTime(filepath.Join(data, name), 1); !errors.Is(err, durable.ErrNewerFormat) {
			t.Errorf("%s: %v", name, err)
		}
	}
	var s site
	if err := s.loadTimes(data); !errors.Is(err, durable.ErrNewerFormat) {
		t.Errorf("the agent's start gives %v", err)
	}
}
