package site

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/plant/host"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/relay"
)

// A disk that hangs would stop whoever writes to it, and with the loop that reports, all of the agent's reports.
func TestACutIsSavedApartFromTheLoopThatReports(t *testing.T) {
	data := t.TempDir()
	saved := func() bool {
		_, err := os.Stat(filepath.Join(data, cutOffFile))
		return err == nil
	}
	saveUntil := func(s *site, want bool) {
		ctx, stop := context.WithCancel(t.Context())
		var saving sync.WaitGroup
		saving.Go(func() { s.keepCutOffSaved(ctx, data) })
		for saved() != want {
			time.Sleep(10 * time.Millisecond)
		}
		stop()
		saving.Wait()
	}

	s := &site{Machine: &host.Machine{Config: config.Machine{Data: data}}, rules: relay.New(clock.Now()-time.Hour, 1, 2, 1, relay.Memory{})}
	if s.noteLink(false); saved() {
		t.Fatal("the loop wrote the file itself")
	}
	saveUntil(s, true)

	restarted := &site{Machine: s.Machine, rules: relay.New(clock.Now(), 1, 2, 2, relay.Memory{})}
	if err := restarted.loadTimes(data); err != nil || restarted.silenceAtBoot < time.Hour-time.Minute {
		t.Fatalf("after a restart HQ has been silent for %s: %v", restarted.silenceAtBoot, err)
	}
	if restarted.noteLink(true); !saved() {
		t.Fatal("the loop removed the file itself")
	}
	saveUntil(restarted, false)
}
