package site

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/platform/clock"
)

const (
	probeFile  = "probe"
	probeEvery = 5 * time.Second
	// A batch of labels waits for several syncs, on two disks, and is refused after a few seconds.
	slowSync = time.Second
	// slowFor is how long syncs must have been slow for a warning, and how long they must be quick again to end it.
	slowFor = 20 * time.Second
)

// diskProbe times a small sync now and then, so that a slow disk shows before labels fail on it. The zero value is ready.
type diskProbe struct {
	mu sync.Mutex
	// began is when the sync that is under way did, or zero.
	began time.Duration
	// agreed is when a sync last bore the warning out, or its absence.
	agreed time.Duration
	slow   bool
}

func (p *diskProbe) begin(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.began = now; p.agreed == 0 {
		p.agreed = now
	}
}

func (p *diskProbe) end(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slow := now-p.began >= slowSync; slow == p.slow || now-p.agreed >= slowFor {
		p.slow, p.agreed = slow, now
	}
	p.began = 0
}

// tooSlow also counts a sync that hangs.
func (p *diskProbe) tooSlow(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slow || p.began != 0 && now-p.began >= slowFor
}

func (p *diskProbe) run(ctx context.Context, data string) {
	for clock.Sleep(ctx, probeEvery) {
		p.begin(clock.Now())
		// A disk that fails outright has warnings of its own.
		if file, err := os.OpenFile(filepath.Join(data, probeFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_, _ = file.Write([]byte{0})
			_ = file.Sync()
			_ = file.Close()
		}
		p.end(clock.Now())
	}
}

func (s *site) ledgerStatus() health.Ledger {
	status := s.ledger.Status()
	status.SlowDisk = s.disk.tooSlow(clock.Now())
	return status
}
