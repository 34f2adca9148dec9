package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// This file is the boot rule: where a replica, whose disk may be old or empty, gets a log that it can safely vote with.
// It does no I/O.

// report is what a replica says of itself. A running one describes its memory, not its disk: a leader sends entries
// before it has synced them, and a candidate asks for votes before it has synced its term.
type report struct {
	Number  int
	Nonce   uint64
	History history
	Term    uint64
	Last    position
	Damaged bool
	Running bool
	Leading bool
}

// termLeap is how far the term jumps wherever acknowledged entries may have been lost: at an override, and at a start
// at which no majority was running. Raft takes the new term to every replica that can then be part of a majority.
// So many elections in a row look the same, which errs on the safe side.
const termLeap = 256

// used reports whether the log has an entry from a leader of its history, which proves that a majority once joined it.
func (r report) used() bool { return r.Last.Term > r.History.Term }

type step int

const (
	wait    step = iota // some replica is silent, and no leader answers
	confirm             // all have answered; they must do so once more
	join                // have the leader commit an entry without this replica, then take its log
	adopt               // take the best of all logs
	found               // nobody has a log yet
	stuck               // a majority have lost their logs, which only an operator can accept
)

type verdict struct {
	step step
	// from is the replica whose log to take.
	from report
	// term is the lowest term to start in.
	term uint64
	// silent lists who has not answered, and refusals gives the reasons of those that could.
	silent   []int
	refusals []string
	// empty lists who has no log of the history in force.
	empty []int
}

func majority(size int) int { return size/2 + 1 }

// decide applies the boot rule to the last two surveys. Both were made during this boot, and include the replica itself.
func decide(size int, earlier, reports []report, unixMilli uint64) verdict {
	v := verdict{silent: absent(size, reports)}
	holders := inForce(size, reports)
	if len(v.silent) > 0 {
		leaders := slices.DeleteFunc(holders, func(r report) bool { return !r.Leading })
		if len(leaders) > 0 {
			v.step, v.from = join, slices.MaxFunc(leaders, func(a, b report) int { return cmp.Compare(a.Term, b.Term) })
		}
		return v
	}
	// A survey is not one instant. Between two of its answers, a leader can commit with an acknowledgement from this
	// replica's last life and then die. If no process changed between two surveys, the second sees every such commit.
	if !slices.EqualFunc(earlier, reports, func(a, b report) bool { return a.Nonce == b.Nonce }) {
		v.step = confirm
		return v
	}
	v.empty, v.term = absent(size, holders), highestTerm(reports)
	if len(runningOf(holders)) < majority(size) {
		v.term += termLeap
	}
	if len(runningOf(reports)) == 0 {
		// All disks may be empty or old. The time passes the terms of a disk that is missing now and turns up later.
		v.term = max(v.term, unixMilli)
	}
	hasPast := slices.ContainsFunc(reports, func(r report) bool { return r.used() || r.Damaged })
	switch {
	case hasPast && len(holders) < majority(size):
		v.step = stuck
	case len(holders) == 0:
		v.step = found
	default:
		v.step, v.from = adopt, best(holders)
	}
	return v
}

// inForce returns the reports that have a log of the history in force: the highest that a majority has joined.
// One that an override left with a minority, by failing half-way, counts only when there is no other.
// A majority that is running has all that was committed, so no disk counts beside it: one may be from an HQ that was
// lost and founded again, whose terms and history look like this one's. Nor does one count beside a majority that has
// the latest entry of all, since a founding takes its term from the clock and its history's number does not.
func inForce(size int, reports []report) []report {
	var chosen []report
	rank := func(holders []report) []uint64 {
		if len(holders) >= majority(size) || slices.ContainsFunc(holders, report.used) {
			return []uint64{1, holders[0].History.Number}
		}
		return []uint64{0, holders[0].History.Number}
	}
	for _, r := range reports {
		holders := slices.DeleteFunc(slices.Clone(reports), func(o report) bool { return o.History != r.History })
		if running := runningOf(holders); len(running) >= majority(size) {
			return running
		}
		if len(holders) >= majority(size) && best(holders).used() && best(reports).History == r.History {
			return holders
		}
		if r.History.Number != 0 && (chosen == nil || slices.Compare(rank(holders), rank(chosen)) > 0) {
			chosen = holders
		}
	}
	return chosen
}

func runningOf(reports []report) []report {
	return slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return !r.Running })
}

func best(holders []report) report {
	return slices.MaxFunc(holders, func(a, b report) int { return a.Last.compare(b.Last) })
}

func highestTerm(reports []report) uint64 {
	return slices.MaxFunc(reports, func(a, b report) int { return cmp.Compare(a.Term, b.Term) }).Term
}

func absent(size int, reports []report) []int {
	var numbers []int
	for n := 1; n <= size; n++ {
		if !slices.ContainsFunc(reports, func(r report) bool { return r.Number == n }) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// yields reports whether a running replica must leave its history for a peer's, and boot again.
func yields(self, peer report, trialOver bool) bool {
	if !peer.used() || peer.History == self.History {
		return false
	}
	return peer.History.Number > self.History.Number || !self.used() && trialOver
}

// forcedSource returns the replica whose log a forced start continues (zero if none has ever had one),
// or says why there should be no forced start.
func forcedSource(size int, reports []report) (report, error) {
	holders := inForce(size, reports)
	switch step := decide(size, reports, reports, 0).step; {
	case len(runningOf(holders)) >= majority(size) || step == adopt || step == found:
		return report{}, errors.New("HQ is running or about to start by itself, so it needs no forced start")
	case len(holders) > 0:
		return best(holders), nil
	case slices.ContainsFunc(reports, func(r report) bool { return r.Damaged }):
		return report{}, errors.New("no replica that answers has a usable log; restore HQ from a backup")
	}
	return report{}, nil
}

// nextHistory returns the history that an override begins, or says why it cannot.
func nextHistory(size, self int, reports []report, lastTerm, unixMilli uint64) (history, error) {
	if len(reports) < majority(size) {
		return history{}, fmt.Errorf("this needs %d of the %d replicas, and there is no answer from %s; "+
			"a lost one can be started on an empty disk at the same address", majority(size), size, names(absent(size, reports)...))
	}
	// The time passes histories that only silent replicas know. The replica's number keeps two overrides apart.
	const stride = 8
	count := unixMilli
	for _, r := range reports {
		count = max(count, r.History.Number/stride+1)
	}
	return history{Number: count*stride + uint64(self), Term: max(highestTerm(reports), lastTerm, unixMilli) + termLeap}, nil
}
