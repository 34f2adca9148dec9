package node

import (
	"log/slog"
	"net/http"
	"time"

	"kestrel/internal/node/swap"
	"kestrel/internal/platform/clock"
)

// thawRetry is how often a thawed node redials an agent.
const thawRetry = 20 * time.Millisecond

// stepRules needs n.mu.
func (n *node) stepRules(now time.Duration) swap.Orders {
	if frozen := now - n.awake; n.awake != 0 && frozen > swap.FreezeGap {
		slog.Warn("this node was frozen, and asks its site agents before its next verdict", "for", frozen.Round(time.Millisecond))
		n.rules.Thawed(now)
	}
	n.rules.SetRevoked(n.Revoked())
	orders := n.rules.Step(now, n.Store.Has)
	if orders.Thawing {
		orders.Duties = nil
	}
	n.thawing.Set(orders.Thawing)
	return orders
}

// catchUp steps the rules if they are due, or if the node has been frozen: the timer may run after a verdict that
// was waiting too. It needs n.mu.
func (n *node) catchUp(now time.Duration) {
	if now >= n.orders.Wake || now-n.awake > swap.FreezeGap {
		n.step(now)
	}
}

// stayAwake sees to it that the node runs again within half a FreezeGap, so that a longer gap shows a freeze.
// Each part puts that off, so the timer wakes only a node that has nothing to do. It needs n.mu.
func (n *node) stayAwake(now time.Duration) {
	n.awake = now
	// A little less than that brings an idle node's wakings onto the beat of its chores.
	const pause = swap.FreezeGap / 2
	n.timer.Reset(min(n.orders.Wake-now, max(clock.UntilBeat(now, pause), pause*4/5)))
}

// lookForFreeze is what the timer and each part do first.
func (n *node) lookForFreeze() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := clock.Now(); n.slots != nil {
		n.catchUp(now)
		n.stayAwake(now)
	}
}

func (n *node) isThawing() bool {
	n.lookForFreeze()
	thawing, _ := n.thawing.Get()
	return thawing
}

// awaitThaw waits out the moment in which a thawed node asks its agents. A part needs that wherever the freeze has caught it:
// its version may have been rolled back, and if the whole line was frozen together, no line mate could take it.
func (n *node) awaitThaw() {
	n.lookForFreeze()
	if thawing, lasts := n.thawing.Get(); thawing {
		<-lasts.Done()
	}
}

func (n *node) afterThaw(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.awaitThaw()
		next.ServeHTTP(w, r)
	})
}
