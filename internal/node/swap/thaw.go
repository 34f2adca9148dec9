package swap

import (
	"time"

	"kestrel/internal/plant/poll"
)

const (
	// FreezeGap is the time without a Step after which a node counts as having been frozen. The caller must step more often.
	FreezeGap = time.Second
	// thawPatience is how long a thawed node holds its verdicts back for an agent's answer.
	thawPatience = 500 * time.Millisecond
)

// Thawed reports that the node has been frozen or suspended, and so may have missed a rollback. It asks its agents
// before its next verdict, and its neighbours if those do not answer.
func (n *Node) Thawed(now time.Duration) {
	// A node that is starved of processor time thaws again before it has read its answers. If it dropped those polls too, it
	// would ask ever more and hear nothing.
	asking := n.thawed != 0 && now-n.thawed < 2*poll.Window
	n.thawed = now
	n.rejoined = now + rejoinsIn
	n.hails.neighboursAsked = now
	// Its disk has had no more time than the node itself.
	n.disk.took = now
	// The answers that have waited for the node are old, and an agent answers at once a poll that does not know it.
	if !asking {
		n.statement.Report.Seq++
	}
	for i := range n.agents {
		n.agents[i].view.Boot = 0
	}
}

func (n *Node) thawing() bool { return n.thawed != 0 && n.before(n.thawed+thawPatience) }
