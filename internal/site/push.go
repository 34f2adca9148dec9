package site

import (
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// A stop order goes to every node at once, unasked. The polls would bring it too, but each answer takes a node and an agent
// several times as long, and the plan is right behind it. So those wait until all nodes have had their time to switch.
// See journal/push-then-pace.md.

const (
	// pushPause is that time. It is over before a node that has switched polls again.
	pushPause = 40 * time.Millisecond
	// pauseEvery keeps a long run of orders from holding the polls back for good.
	pauseEvery = 5 * pushPause
)

// pusher needs the site's mu.
type pusher struct {
	nodes rpc.Audience
	// orders are those that stood at the last look.
	orders plan.Orders
	// paused is when the last pause began.
	paused time.Duration
}

// push sends the orders that are new among those that stand. The orders of one event go in one message, in their order.
func (p *pusher) push(now time.Duration, standing plan.Orders) {
	last := p.orders
	p.orders = standing
	// The rules add orders at the end.
	if len(standing) == 0 || last.Has(standing[len(standing)-1].ID) {
		return
	}
	p.nodes.Push(standing.Without(last.IDs()), standing)
	if now >= p.paused+pauseEvery {
		p.paused = now
	}
}

func (p *pusher) pausedUntil() time.Duration { return p.paused + pushPause }
