package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// The calls between a plant's agents.
const (
	// pathCopy takes a part.Batch that the caller has just been sent, and answers once it is on disk.
	pathCopy = "/parts/v1/copy"
	// pathPull takes a pullRequest and gives a page.
	pathPull = "/parts/v1/pull"
)

const (
	// copyHedge is how long one holder of the second copy may stay silent before another is asked as well.
	copyHedge   = 300 * time.Millisecond
	copyTimeout = 5 * time.Second
	// A silent agent holds back this one's counts for pullTimeout after a start.
	pullTimeout = 2 * time.Second
)

type pullRequest struct {
	From seglog.Position `json:"from"`
	Disk uint64          `json:"disk"`
}

// page is the next part of an agent's log of labels.
type page struct {
	Labels []part.Label    `json:"labels,omitempty"`
	Next   seglog.Position `json:"next"`
	More   bool            `json:"more,omitempty"`
	// FirstDisk and Oldest let a caller that has lost its disk see that it has, and since when parts were judged.
	FirstDisk uint64    `json:"first_disk"`
	Oldest    time.Time `json:"oldest,omitzero"`
}

// copyLabels returns once a second disk holds the labels: another agent's, or failing that any node's.
func (l *Ledger) copyLabels(ctx context.Context, labels []part.Label) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	holders := slices.AppendSeq(slices.Clone(l.peers), maps.Values(l.NodeAddrs())) // nodes in random order
	results := make(chan error, len(holders))
	err := errors.New("no node has reported to this agent")
	for asked, failed := 0, 0; failed < len(holders); {
		if asked < len(holders) && ctx.Err() == nil {
			addr, path := holders[asked], part.PathHold
			if asked < len(l.peers) {
				path = pathCopy
			}
			wg.Go(func() {
				_, err := rpc.Call[part.Saved](ctx, l.Client, addr, path, part.Batch{Labels: labels})
				results <- err
			})
			asked++
		} else if failed == asked {
			break
		}
		select {
		case <-time.After(copyHedge):
		case err = <-results:
			if failed++; err == nil {
				return nil
			}
		}
	}
	if len(l.peers) == 0 {
		return nil // a plant that has chosen one agent, and has no node running, has only one disk
	}
	return fmt.Errorf("neither another site agent nor a node took a second copy: %w", err)
}

func (l *Ledger) serveCopy(ctx context.Context, _ pki.Name, batch part.Batch) (part.Saved, error) {
	return part.Saved{Saved: len(batch.Labels)}, l.withTurn(ctx, func() error { return l.addLabels(batch.Labels) })
}

func (l *Ledger) servePull(ctx context.Context, from pki.Name, req pullRequest) (p page, err error) {
	err = l.withTurn(ctx, func() error {
		if l.state.FirstDisks[from.ID] == 0 {
			l.state.FirstDisks[from.ID], l.unsaved = req.Disk, true
		}
		p.FirstDisk, p.Oldest = l.state.FirstDisks[from.ID], l.state.Oldest
		return nil
	})
	if err == nil {
		p.Labels, p.Next, err = part.LoadLabels(l.labels, req.From)
		p.More = len(p.Labels) > 0 && p.Next != l.labels.End()
	}
	return p, err
}

// pull fetches the labels that the other agent took while this one was away, or that this one has lost.
func (l *Ledger) pull(ctx context.Context, peer string) {
	for more := true; more; l.counts.setBehind(peer, more) {
		var req pullRequest
		if l.withTurn(ctx, func() error { req = pullRequest{From: l.state.Pulled[peer], Disk: l.state.Disk}; return nil }) != nil {
			return
		}
		callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		p, err := rpc.Call[page](callCtx, l.Client, peer, pathPull, req)
		cancel()
		if err != nil {
			slog.Debug("pull labels", "agent", peer, "error", err)
			more = false // the plant must go on with one agent
			continue
		}
		err = l.withTurn(ctx, func() error {
			err := l.addLabels(p.Labels)
			if err == nil && req.Disk == l.state.Disk {
				l.state.Pulled[peer], l.state.Replaced = p.Next, l.state.Replaced || p.FirstDisk != req.Disk
				l.state.noteOldest(p.Oldest)
			}
			return err
		})
		if more = p.More; err != nil {
			l.counts.setBehind(peer, true)
			return
		}
	}
}
