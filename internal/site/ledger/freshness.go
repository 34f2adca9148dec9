package ledger

import (
	"cmp"
	"errors"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/site/otheragents"
)

// These are reasons to be behind. The others are the addresses of agents with records or labels that are not yet here.
const (
	replaying  = "replaying"
	recounting = "recounting"
)

// freshness says how up to date the counts are. Its lock is never held during I/O.
type freshness struct {
	mu sync.Mutex
	// current has the nodes that have shipped all they had since this run began, each with the beacon that dates that.
	current map[fleet.NodeID]health.Beacon
	// behind holds the reasons why the counts lack what is known to exist. While there is one, they decide nothing.
	behind map[string]bool
	// uncopied has the agents whose logs have not been read to their end since this run began, or since they had a backlog.
	uncopied map[string]bool
	// starting has the agents from which no pull has ended since this run began.
	starting map[string]bool
	// silent has the agents from which the last pull failed.
	silent map[string]bool
	// backlogs has the agents that have a history of their own, and more pages of it to give.
	backlogs map[string]bool
	// unstored is why the last page of a pull could not be stored, or nil.
	unstored error
}

func newFreshness() *freshness {
	return &freshness{
		current: map[fleet.NodeID]health.Beacon{}, behind: map[string]bool{replaying: true},
		uncopied: map[string]bool{}, starting: map[string]bool{}, silent: map[string]bool{}, backlogs: map[string]bool{},
	}
}

// begin starts a run, in which neither the nodes nor the other agents have been heard.
func (f *freshness) begin(others []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.current)
	for _, other := range others {
		f.behind[other], f.uncopied[other], f.starting[other] = true, true, true
	}
}

// askAgain notes that the other agents may have what this one has lost.
func (f *freshness) askAgain(others []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, other := range others {
		f.uncopied[other] = true
	}
}

// unanswered notes that a pull has failed. The plant must go on with one agent.
func (f *freshness) unanswered(other string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.behind, other)
	delete(f.starting, other)
	delete(f.backlogs, other)
	f.silent[other] = true
}

func (f *freshness) setBacklog(other string, backlog bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if backlog {
		f.backlogs[other] = true
	} else {
		delete(f.backlogs, other)
	}
}

func (f *freshness) hasBacklog() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.backlogs) > 0
}

func (f *freshness) isStarting(other string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.starting[other]
}

// pulled takes a page from another agent. more says that others follow, and news that it had something that was not here.
// A log that merely repeats this one's, as that of a new agent does, is no reason to stop counting.
func (f *freshness) pulled(other string, more, news bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.silent, other)
	if !more {
		delete(f.uncopied, other)
		delete(f.starting, other)
	}
	if more && news {
		f.behind[other], f.uncopied[other] = true, true
	} else {
		delete(f.behind, other)
	}
}

func (f *freshness) stored(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unstored = err
}

// checkHeard fails if no node has shipped since this run began, and no other agent answers or has been copied.
func (f *freshness) checkHeard() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case len(f.current)+len(f.backlogs) > 0 || len(f.uncopied) == 0:
		return nil
	case f.unstored != nil:
		return errors.New("this site agent cannot store what the other one has: " + f.unstored.Error()) // without its status, so the sender retries
	}
	return errors.New("this site agent has just started, and has had the labels of neither the other agent nor a node")
}

func (f *freshness) isCopying() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.uncopied) > 0
}

// isApart reports whether another agent may have records that will not be here within a tick.
func (f *freshness) isApart() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.uncopied)+len(f.silent) > 0
}

func (f *freshness) progress(other string) otheragents.Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.uncopied[other]:
		return otheragents.Copying
	case f.silent[other]:
		return otheragents.Silent
	}
	return otheragents.Copied
}

func (f *freshness) setBehind(reason string, behind bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if behind {
		f.behind[reason] = true
	} else {
		delete(f.behind, reason)
	}
}

func (f *freshness) isReplaying() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.behind[replaying]
}

func (f *freshness) isRecounting() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.behind[recounting]
}

func (f *freshness) isBehind() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.behind) > 0
}

func (f *freshness) setCurrent(node fleet.NodeID, b health.Beacon) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.current[node] = cmp.Or(b, f.current[node])
}

func (f *freshness) isCurrent(node fleet.NodeID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, ok := f.current[node]
	return ok
}

func (f *freshness) counted(node fleet.NodeID) health.Beacon {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.behind) > 0 {
		return 0
	}
	return f.current[node]
}
