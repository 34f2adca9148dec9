package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

func TestAgentsThatDoNotHearEachOtherFetchAModelOnce(t *testing.T) {
	first, second := lackingCandidate(1), lackingCandidate(2)
	now := peerSilence
	// A node reaches both.
	relayFor := func(d time.Duration) (pulls [2]bool) {
		for end := now + d; now < end; now += time.Second {
			for _, pair := range [][2]*Agent{{first, second}, {second, first}} {
				p := poll.Poll{OtherAgent: pair[0].download(now)}
				p.Report = health.Node{ID: "p01/l01/n1", Boot: 1}
				pair[1].Hear(now, p)
			}
			pulls = [2]bool{first.Sources(now).HQ, second.Sources(now).HQ}
		}
		return pulls
	}
	if pulls := relayFor(2 * time.Second); pulls != [2]bool{true, false} {
		t.Fatalf("which agents fetch from HQ: %v", pulls)
	}
	if now += 3 * time.Second; !second.Sources(now).HQ {
		t.Error("the second does not take over when the nodes have lost the first")
	}
	second.Fetching(health.Fetch{Version: "v2", Trouble: health.SourceFailing})
	if pulls := relayFor(time.Minute); !pulls[1] {
		t.Error("the second does not take over a download that stands still")
	}
	second.Fetching(health.Fetch{Version: "v2", Have: 1})
	if pulls := relayFor(2 * time.Second); !pulls[1] {
		t.Error("the second gives the link back as soon as that works")
	}
}
