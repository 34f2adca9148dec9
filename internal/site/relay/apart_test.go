package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

func TestAgentsThatDoNotHearEachOtherFetchAModelOnce(t *testing.T) {
	first, second := lackingCandidate(1), lackingCandidate(2)
	now := otherAgentSilence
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

// A node that waits for HQ's lease has its polls held longer, and what one agent says waits for the next poll to the other.
func TestAgentsThatAreApartFetchOnceHoweverThePollsFall(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, state := range []health.State{health.Pending, health.Current} {
		for offset := time.Duration(0); offset < 2*time.Second; offset += step {
			agents := [2]*Agent{lackingCandidate(1), lackingCandidate(2)}
			due := [2]time.Duration{otherAgentSilence, otherAgentSilence + offset}
			var said [2]*poll.AgentDownload
			var saidAt [2]time.Duration
			for now := otherAgentSilence; now < time.Minute; now += step {
				agents[0].Sources(now)
				for i, a := range agents {
					if now < due[i] {
						continue
					}
					said[i], saidAt[i] = a.download(now), now
					var p poll.Poll
					p.Confirm, p.Report = true, health.Node{ID: "p01/l01/n1", Boot: 1}
					p.Report.State = state
					if other := said[1-i]; other != nil {
						p.OtherAgent = new(*other)
						p.OtherAgent.Age = now - saidAt[1-i]
					}
					due[i] = now + a.pollWait(a.Hear(now, p))
				}
				if said[1] != nil && agents[1].Sources(now).HQ {
					t.Fatalf("a %s node polls the second agent %v after the first: at %v both fetch from HQ", state, offset, now)
				}
			}
		}
	}
}
