package swap

import (
	"cmp"
	"slices"
	"time"
)

// A node that is told to stop waits for its turn for quitPatience and its own load time, which a line mate that restarts needs
// too, and for longestQuit at most. After that only parts that no line mate could judge keep it.
const (
	quitPatience = time.Minute
	longestQuit  = 4 * time.Minute
)

// quit is the state of a node that is to leave its line for good.
type quit struct {
	asked, granted bool
	// The node keeps to all of its line's limits until lenient, then to min_serving until desperate, and then needs only
	// one line mate. Without these steps, nodes that wait for a dead line mate would all go at once.
	lenient, desperate, deadline time.Duration
	// served is when the node last had a name in service, or else was told to stop. A load keeps it for longestQuit from then,
	// since one that hangs looks like one that is slow.
	served time.Duration
	// saveBy ends the wait for the disk, once the node may go.
	saveBy time.Duration
}

func (n *Node) beginQuit(now time.Duration) quit {
	patience := quitPatience
	for _, t := range n.tracks {
		patience = min(patience+t.versions.loadTimes[t.serving], longestQuit)
	}
	return quit{asked: true, lenient: now + patience/2, desperate: now + patience*3/4, deadline: now + patience, served: now}
}

// Quit tells the node to stop. It goes on serving until Orders.Quit is set.
func (n *Node) Quit(now time.Duration) { n.quit = n.beginQuit(now) }

// ending returns the wait that governs the node's turn. It is not asked unless the node is to leave for good.
func (n *Node) ending() *quit {
	if n.retire.asked {
		return &n.retire
	}
	return &n.quit
}

func (n *Node) mayQuit() bool {
	q := &n.quit
	if n.anyTrack((*Track).serves) {
		q.served = n.now
	}
	if q.asked && (!n.anyTrack((*Track).keepsNode) || !n.before(q.deadline) && (n.revoked || !n.anyTrack((*Track).lineRuns))) {
		q.granted = true
	}
	if !q.granted {
		return false
	}
	// The strike of a load must leave the disk first, or an orderly stop would count as a death.
	for _, t := range n.tracks {
		t.cancelLoad()
	}
	q.saveBy = cmp.Or(q.saveBy, n.now+diskPatience)
	return !n.disk.behind() || n.disk.failed || !n.before(q.saveBy)
}

// keepsNode reports whether the track serves, or is about to after a changeover. The node may be its line's last.
func (t *Track) keepsNode() bool {
	loads := t.aim.why == backward && !t.turn.out && slices.Contains(t.stocked, t.aim.Version)
	return t.serves() || loads && t.lineRuns() && !t.OnlyNode() && t.before(t.quit.served+longestQuit)
}

func (t *Track) lineRuns() bool {
	return t.hasJudged && t.before(max(t.parts.last, t.usage.of(t.model).ownPart)+quitPatience)
}

// mayRetire reports whether the node may obey a plan that no longer lists it. A line mate may have left on its word, so it
// takes its turn if the line goes on. Its deadline holds whatever parts arrive, since no gate watches it any more.
func (n *Node) mayRetire() bool {
	if !n.retire.asked {
		n.retire = n.beginQuit(n.now)
		n.retire.lenient = n.now
	}
	return n.retire.granted || n.line.LineMates(n.id) == 0 || !n.before(n.retire.deadline)
}

// awaitsRestarts reports whether the node counts a line mate that is down as out for its turn. In a rollback it does not, so
// that it leaves at once, or shows as refused.
func (t *Track) awaitsRestarts() bool { return t.turn.request.reason == toQuit && !t.rolledBack() }

// SetRevoked reports whether the node is revoked. Its line mates then no longer answer it, so only its deadline can end its wait to stop.
func (n *Node) SetRevoked(revoked bool) { n.revoked = revoked }
