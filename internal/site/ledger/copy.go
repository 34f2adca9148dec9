package ledger

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

// pathCopy, between a plant's agents, takes the part.Entries of a batch that the caller has just been sent, and answers once
// they are on disk.
const pathCopy = "/parts/v1/copy"

const (
	// copyHedge is how long one holder of the second copy may stay silent before another is asked as well.
	copyHedge   = 300 * time.Millisecond
	copyTimeout = 5 * time.Second
	// maxCopy is the most entries in one call, which they must fit even with the longest ids.
	maxCopy = 25_000
)

// keeper is a machine that may keep a label's second copy.
type keeper struct {
	name       pki.Name
	addr, path string
}

// keepers returns the other agents, and then the nodes in random order. A node that is retired or in maintenance may never
// return with its disk.
func (l *Ledger) keepers(p *plan.Plan) (all []keeper) {
	for i, addr := range l.Agents {
		if i+1 != l.Self.Number() {
			all = append(all, keeper{pki.AgentName(l.Self.Plant(), i+1), addr, pathCopy})
		}
	}
	listed := roster(p)
	for id, addr := range l.NodeAddrs() {
		if node, ok := listed[id]; ok && !node.Maintenance {
			all = append(all, keeper{pki.NodeName(id), addr, part.PathKeep})
		}
	}
	return all
}

// copyLabels returns once a second disk holds the labels.
func (l *Ledger) copyLabels(ctx context.Context, p *plan.Plan, labels []part.Entry) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	holders := l.keepers(p)
	results := make(chan error, len(holders))
	err := errors.New("no node has reported to this agent")
	for asked, failed := 0, 0; failed < len(holders); {
		if asked < len(holders) && ctx.Err() == nil {
			k := holders[asked]
			wg.Go(func() {
				_, err := rpc.Call[part.Saved](rpc.Expect(ctx, k.name), l.Client, k.addr, k.path, part.Entries{Labels: labels})
				results <- err
			})
			asked++
		} else if failed == asked {
			break
		}
		select {
		case <-time.After(copyHedge):
		case err = <-results:
			if err == nil {
				return nil
			}
			failed++
		}
	}
	// A holder's own status would tell the sender not to try again.
	return rpc.Errorf(http.StatusServiceUnavailable, "neither another site agent nor a node took a second copy: %v", err)
}

func (l *Ledger) serveCopy(ctx context.Context, _ pki.Name, batch part.Entries) (part.Saved, error) {
	if err := l.restoreAhead(ctx, batch.Labels); err != nil {
		return part.Saved{}, err
	}
	return part.Saved{Saved: len(batch.Labels)}, l.withTurn(ctx, func() error { return l.admitLabels(batch.Labels) })
}

// othersAnswer reports whether this agent has what the plant's other agents have, and can still hear them. A split of the
// LAN takes seconds to fail a pull, so it asks.
func (l *Ledger) othersAnswer(ctx context.Context) bool {
	if !l.isWhole(false) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return !slices.ContainsFunc(l.unrevokedOtherAgents(), func(other string) bool {
		_, err := rpc.Call[part.Saved](ctx, l.Client, other, pathCopy, part.Entries{})
		return err != nil
	})
}
