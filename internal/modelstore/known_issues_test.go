package modelstore

import (
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
)

func TestADownloadKeepsAFarSourceWhileItsWindowOpens(t *testing.T) {
	const roundTrip = 3800 * time.Millisecond
	replicas := []Source{{Addr: "first", Far: true, RoundTrip: roundTrip}, {Addr: "second", Far: true, RoundTrip: roundTrip}}
	d := &download{s: &Store{times: defaultTimes()}, records: records{}, options: FetchOptions{Sources: func() []Source { return replicas }}}
	c := &call{Source: replicas[0], window: &d.records.of(replicas[0]).window}
	// The source answers every request in one round trip, so only the window holds it back.
	period := farFactor * (d.s.times.window + roundTrip)
	for now := time.Duration(0); now < period; now += roundTrip {
		size := c.window.bytes()
		for range size / c.window.request() {
			c.window.observe(sample{window: size, sent: now, answered: now + roundTrip, ended: now + roundTrip})
		}
		c.bytes.Add(int64(size))
	}
	reason := d.reasonToLeave(c, &rateMeter{since: time.Now().Add(-period)})
	knownissue.Expect(t, reason == nil, "after %d bytes it leaves the source: %v", c.bytes.Load(), reason)
}
