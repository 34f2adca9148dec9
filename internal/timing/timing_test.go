package timing_test

import (
	"testing"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
	"kestrel/internal/timing"
)

func TestEachLimitOutlastsWhatItWaitsFor(t *testing.T) {
	for _, trip := range []time.Duration{0, 30 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, timing.MaxRoundTrip} {
		hold, life := timing.LeasePollWait(trip), timing.ConfirmationLife(trip)
		silence := account.SilenceLimit(fleet.DefaultSettings(), trip)
		for what, rising := range map[string][]time.Duration{
			"calls":                          {trip, timing.Reply, timing.Exchange, timing.FirstByte, api.MaxStall},
			"a confirmation":                 {2 * trip, hold, life, silence},
			"a held poll":                    {hold, poll.MaxPollWait, rpc.MaxPollWait},
			"a live node's report":           {poll.MaxPollWait + 4*trip, silence, fleet.DefaultSettings().HealthMaxAge},
			"a rollback on a new connection": {2*timing.FirstByte + rpc.MaxPollWait, plan.RollbackPromise},
		} {
			for i := 1; i < len(rising); i++ {
				if rising[i-1] >= rising[i] {
					t.Errorf("%s, at a round trip of %v: %v do not rise", what, trip, rising)
				}
			}
		}
	}
}

func TestOnlyASlowLinkLengthensAConfirmationAndOnlySoFar(t *testing.T) {
	for trip, want := range map[time.Duration]time.Duration{
		-time.Hour: 3 * time.Second, 500 * time.Millisecond: 3 * time.Second, 2 * time.Second: 6 * time.Second, time.Hour: 10 * time.Second,
	} {
		if got := timing.ConfirmationLife(trip); got != want {
			t.Errorf("at a round trip of %v it lasts %v, want %v", trip, got, want)
		}
	}
}
