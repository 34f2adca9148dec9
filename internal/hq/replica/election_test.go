package replica

import "testing"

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

// firstElection returns after how many ticks the first election after a leader's end begins again.
func firstElection(contested bool) (ticks int) {
	e := newElection(1, 3, 30)
	e.heard(2)
	e.begun()
	if contested {
		e.contested()
	}
	for e.tick() == stay {
		ticks++
	}
	return ticks
}

func TestTheFirstElectionWaitsForAVoteFromASlowDisk(t *testing.T) {
	const vote = 2 * 2 * 70 // ticks, for two writes of two syncs each
	if waited := firstElection(false); waited < vote {
		t.Errorf("the election began again after %d ticks, and a vote takes %d", waited, vote)
	}
}

func TestASplitElectionBeginsAgainSoon(t *testing.T) {
	if waited := firstElection(true); waited > 40 {
		t.Errorf("it began again after %d ticks", waited)
	}
}
