package replica

import "time"

// tickEvery is the unit of Raft's time. Timers count ticks, so a replica that was frozen or starved blames nobody for it.
const tickEvery = 10 * time.Millisecond

const (
	heartbeatTicks = 5
	// forgetTicks lets the other followers give up on the leader too, before the first asks for their votes.
	forgetTicks = 2
	// turnTicks separates the followers' turns to campaign.
	turnTicks = 4
	// retryTicks separates pre-votes, which cost nothing when they fail.
	retryTicks = 20
	// voteTicks is the least that an election without a rival is given. A vote waits for the write that is under way and
	// then for its own, and each new term would only queue another behind them.
	voteTicks = 300
	// maxPatience bounds the doubling of the wait for an election to finish, at over a minute. A vote needs a write, and
	// on overloaded storage that takes many seconds.
	maxPatience = 256
	// lateTicks is how soon after its timeout a leader must be heard to count as merely late, as on starved cores.
	lateTicks = 200
	// maxBackoff bounds the doubling of the timeout after such a leader. It is halved again every calmTicks.
	maxBackoff = 4
	calmTicks  = 6000
)

type move int

const (
	stay move = iota
	forgetLeader
	campaign
)

// election is the timer of a replica that does not lead. It replaces the library's, which waits at random between one
// and two timeouts, and as long again after a split vote. Here all give up on the leader after one timeout, and then
// campaign in turn, counting on from the leader's number. It bears on speed only: any timing is safe in Raft.
type election struct {
	self, size, timeout int
	// turn is this replica's place in the order of campaigns, from 0.
	turn      int
	following bool
	left      int
	// patience is how many timeouts the next election is given. It grows so that slow disks can finish one.
	patience int
	// splitAt is when the election under way is given up if it has a rival, and zero if none is under way.
	splitAt int

	// backoff is how many timeouts a leader is given.
	backoff int
	// leader is the last one, and timedOut the one that was given up for its silence, or zero.
	leader, timedOut int
	// ticks is the time, by which that happened at timedOutAt, and backoff changed at backoffAt.
	ticks, timedOutAt, backoffAt int
}

func newElection(self, size, timeout int) election {
	return election{self: self, size: size, timeout: timeout, turn: self - 1, left: 1 + (self-1)*turnTicks, patience: 1, backoff: 1}
}

// heard notes a sign of life from the leader, which may be this replica.
func (e *election) heard(leader int) {
	e.turn = (e.self - leader - 1 + e.size) % e.size
	e.following, e.left, e.patience, e.leader = true, e.backoff*e.timeout, 1, leader
	e.splitAt = 0
}

// alive notes a message from any peer. If that was given up as leader a moment ago, the timeout is too short for this cluster.
func (e *election) alive(peer int) {
	if peer != e.timedOut {
		return
	}
	e.timedOut = 0
	if e.ticks < e.timedOutAt+lateTicks {
		e.backoff, e.backoffAt = min(2*e.backoff, maxBackoff), e.ticks
	}
}

// suspect gives up on the leader early. If it is alive, the others still hear it and refuse the pre-vote.
func (e *election) suspect() {
	if e.following {
		e.left, e.leader = 1, 0
	}
}

// begun notes that someone, perhaps this replica, is gathering votes in a new term.
func (e *election) begun() {
	wait := e.patience * (e.timeout + e.turn*turnTicks)
	e.following, e.left, e.splitAt = false, voteTicks+wait, e.ticks+wait
	e.patience = min(2*e.patience, maxPatience)
}

// contested notes a rival or a refusal in this term. The votes may be split, which no waiting mends.
func (e *election) contested() {
	if e.splitAt != 0 {
		e.left = min(e.left, max(e.splitAt-e.ticks, 1+e.turn*turnTicks))
	}
}

func (e *election) tick() move {
	e.ticks++
	if e.ticks >= e.backoffAt+calmTicks {
		e.backoff, e.backoffAt = max(1, e.backoff/2), e.ticks
	}
	if e.left--; e.left > 0 {
		return stay
	}
	if e.following {
		e.following, e.left = false, forgetTicks+e.turn*turnTicks
		e.timedOut, e.timedOutAt = e.leader, e.ticks
		return forgetLeader
	}
	e.left = retryTicks + e.turn
	return campaign
}
