package ledger

import (
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
)

// A counter of 100 ids in its fourth lap leaves the very same records, so only a setting could tell the two apart.
func TestAFirstTrayThroughFourCamerasCountsOnce(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, start := p.agents[0], time.Now().Add(-5*time.Minute)
	for camera := range 4 {
		p.judge(0, 100, at(start.Add(time.Duration(camera)*time.Minute)))
	}
	p.settle(a)
	knownissue.Expect(t, total(a).Judged == 100, "a first tray's views count as parts")
}
