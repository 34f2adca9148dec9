package replica

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

// silenceBorne returns after how many ticks a follower that has just heard its leader gives it up.
func silenceBorne(e *election, leader int) (ticks int) {
	e.heard(leader)
	for ticks = 1; e.tick() == stay; ticks++ {
		continue
	}
	return ticks
}

func TestAFollowerBearsMoreSilenceAfterALeaderThatWasOnlyLate(t *testing.T) {
	const timeout = 30
	e := newElection(1, 3, timeout)
	for _, want := range []int{timeout, 2 * timeout, 4 * timeout, 4 * timeout} {
		if got := silenceBorne(&e, 2); got != want {
			t.Errorf("it gave up after %d ticks, want %d", got, want)
		}
		e.alive(2)
	}
	for range 2 * calmTicks {
		e.heard(2)
		e.tick()
	}
	for range 2 {
		if got := silenceBorne(&e, 2); got != timeout {
			t.Errorf("after a calm time or a long absence, it gave up after %d ticks", got)
		}
		e.alive(3)
		for range lateTicks {
			e.tick()
		}
		e.alive(2)
	}
}

func TestTheFirstElectionWaitsForAVoteFromASlowDisk(t *testing.T) {
	const vote = 70 // ticks
	e, waited := newElection(1, 3, 30), 0
	e.heard(2)
	e.begun()
	for e.tick() == stay {
		waited++
	}
	knownissue.Expect(t, waited >= vote, "the election began again after %d ticks, and a vote takes %d", waited, vote)
}
