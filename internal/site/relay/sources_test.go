package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

func TestAThawedAgentDoesNotTakeItsFreezeForTheOthersSilence(t *testing.T) {
	const frozen, thawed = time.Minute, time.Minute + 4*time.Second
	for name, c := range map[string]struct {
		lastHeard  time.Duration
		heardAgain bool
		pullsAfter time.Duration
	}{
		"the other has taken over":     {frozen, true, time.Hour},
		"the other has died meanwhile": {frozen, false, otherAgentSilence},
		"the other was dead before":    {0, false, 0},
	} {
		a := lackingCandidate(1)
		other := poll.OtherAgent{Boot: 1, Epoch: 1, Fetch: health.Fetch{Version: a.Fetch().Version}, Connected: true}
		a.HearOtherAgent(c.lastHeard, 2, other)
		if !a.Sources(frozen).HQ {
			t.Fatalf("%s: the first agent does not lead", name)
		}
		a.Idled(frozen, thawed)
		a.LostOtherAgent(2)
		other.Pulling, other.Fetch.Have = true, 100
		for after := time.Duration(0); after < 2*otherAgentSilence; after += OtherAgentPollWait / 4 {
			if c.heardAgain && after >= OtherAgentPollWait {
				a.HearOtherAgent(thawed+after, 2, other)
			}
			if pulls := a.Sources(thawed + after).HQ; pulls != (after >= c.pullsAfter) {
				t.Errorf("%s: %s after its thaw, the agent's use of the link is %v", name, after, pulls)
			}
		}
	}
}
