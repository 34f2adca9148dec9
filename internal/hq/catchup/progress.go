package catchup

import (
	"fmt"
	"time"
)

// Progress says how far an agent has come with sending a large copy.
type Progress struct {
	// Have is how many of its Size bytes HQ has.
	Have, Size int64
	// Trouble says why HQ cannot store or install it, if the fault is HQ's own.
	Trouble string
	// At is when the agent last brought a part of it.
	At time.Duration
}

func (p Progress) String() string { return fmt.Sprintf("%d of %d MB are here", p.Have/1e6, p.Size/1e6) }

// Note takes an agent's progress. HQ waits for as long as there is any, however large the copy and however slow the link.
func (r *Roll) Note(from Agent, p Progress) { r.progress[from] = p }

// ProgressOf returns what was last noted of the agent.
func (r *Roll) ProgressOf(a Agent) Progress { return r.progress[a] }

// arriving returns the one of the senders that has lately made progress, and is furthest.
func (r *Roll) arriving(senders []Agent, now time.Duration) (furthest Agent, found bool) {
	for _, a := range senders {
		if p, noted := r.progress[a]; noted && now < p.At+showPatience && (!found || p.Have > r.progress[furthest].Have) {
			furthest, found = a, true
		}
	}
	return furthest, found
}
