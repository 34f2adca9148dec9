package modelstore

import (
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
)

func TestAWindowFillsALongLinkWithinTenRoundTrips(t *testing.T) {
	const roundTrip, bytesPerSecond = 3800 * time.Millisecond, 100e6 / 8
	var w window
	for now := time.Duration(0); now < 10*roundTrip; now += roundTrip {
		size := w.bytes()
		for range size / w.request() {
			w.observe(sample{window: size, sent: now, answered: now + roundTrip, ended: now + roundTrip})
		}
	}
	share := float64(w.bytes()) / (bytesPerSecond * roundTrip.Seconds())
	knownissue.Expect(t, share >= 0.9, "it uses %.0f%% of an idle link of 100 Mbps", 100*share)
}
