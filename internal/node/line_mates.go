package node

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
)

func (n *node) answerLineMate(_ context.Context, caller pki.Name, from poll.LineMate) (answer poll.LineMate, _ error) {
	if string(from.ID) != caller.ID {
		// A node speaks only for itself.
		from = poll.LineMate{}
	}
	n.update(func(now time.Duration) {
		answer = n.rules.Asked(now, from)
		if from.LeavesAny() {
			// It may go on this answer, so the scoring of references must ask anew who is free.
			n.scoring.freeLineMates = 0
		}
		// While a frame holds this node up, no line mate may count on it.
		answer = answer.Unreliable(func(model fleet.ModelName) bool { return !n.dependable(model) })
	})
	return answer, nil
}

// askLineMates runs one round of asking whether the line can spare this node.
func (n *node) askLineMates(ctx context.Context, nonce uint64) {
	ask := n.current().Ask
	if nonce == 0 || ask.Nonce != nonce {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, swap.AskTimeout)
	defer cancel()
	answers := make([]poll.LineMate, len(ask.Addrs))
	var wg sync.WaitGroup
	for i, addr := range ask.Addrs {
		wg.Go(func() {
			if mate, err := rpc.Call[poll.LineMate](ctx, n.LAN, addr, rpc.PathLineMate, ask.Self); err == nil {
				answers[i] = mate
			}
		})
	}
	wg.Wait()
	n.update(func(time.Duration) { n.rules.LineMatesAnswered(nonce, answers) })
}
