package node

import (
	"log/slog"
	"net/http"
	"time"

	"kestrel/internal/node/swap"
	"kestrel/internal/platform/clock"
)

// thawRetry is how often a thawed node looks whether it may judge again, or redials an agent.
const thawRetry = 2 * time.Millisecond

// stepRules needs n.mu. It steps the rules at least twice in each FreezeGap, so that a longer gap shows a freeze.
func (n *node) stepRules(now time.Duration) swap.Orders {
	if frozen := now - n.stepped; n.stepped != 0 && frozen > swap.FreezeGap {
		slog.Warn("this node was frozen, and asks its site agents before its next verdict", "for", frozen.Round(time.Millisecond))
		n.rules.Thawed(now)
	}
	n.stepped = now
	orders := n.rules.Step(now, n.Store.Has)
	orders.Wake = min(orders.Wake, now+swap.FreezeGap/2)
	if orders.Thawing {
		orders.Duty = swap.Duty{}
	}
	return orders
}

func (n *node) thawing() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := clock.Now(); now >= n.orders.Wake {
		n.step(now)
	}
	return n.orders.Thawing
}

// afterThaw makes a part wait out the moment in which a thawed node asks its agents. If the whole line was frozen
// together, no mate could take it.
func (n *node) afterThaw(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for n.thawing() {
			if !clock.Sleep(r.Context(), thawRetry) {
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
