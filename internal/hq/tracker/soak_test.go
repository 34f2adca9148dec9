package tracker

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/knownissue"
)

// A line's counts are complete up to its oldest node's date. That moves unevenly if its nodes renew theirs close together.
func TestALineThatNeverRestsSoaksAllTheTime(t *testing.T) {
	const line = "p01/l01"
	w := &waveWatch{lines: map[fleet.LineID]*lineWork{}, judged: map[fleet.LineID]int64{}}
	var now time.Duration
	for now < 5*time.Minute {
		for _, step := range []time.Duration{time.Second, 9 * time.Second} {
			now += step
			w.judged[line] = int64(40 * now.Seconds())
			w.note(line, now)
			w.tick([]lineState{{id: line, working: true}})
		}
	}
	knownissue.Expect(t, w.soaked >= now-20*time.Second, "it has soaked for %s of %s", w.soaked, now)
}
