package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// pathPull, between a plant's agents, takes a pullRequest and gives a page.
const pathPull = "/parts/v2/pull"

const (
	// A silent agent holds back this one's counts for pullTimeout after a start.
	pullTimeout = 2 * time.Second
	// longCopy is how long a backlog takes before status shows it.
	longCopy = 3 * pullTimeout
	// pageSize is the bytes of blocks in a page. They are stored blocksPerTurn at a time.
	pageSize      = 512 << 10
	blocksPerTurn = 100
)

// positions are places in an agent's logs.
type positions struct {
	Labels  seglog.Position                  `json:"labels"`
	Records seglog.Position                  `json:"records"`
	Holds   map[plan.Version]seglog.Position `json:"holds,omitempty"`
}

type pullRequest struct {
	From positions `json:"from"`
	// Revision is that of the last history that the caller has had from this agent.
	Revision uint64 `json:"revision"`
}

// page is the next part of an agent's logs. The held blocks come first, and the rest only once the caller has them all:
// the history would else make it believe that it had every pass of a withdrawn version.
type page struct {
	Held     [][]byte        `json:"held,omitempty"`
	History  json.RawMessage `json:"history,omitempty"`
	Revision uint64          `json:"revision"`
	Blocks   [][]byte        `json:"blocks,omitempty"`
	Labels   []part.Label    `json:"labels,omitempty"`
	Next     positions       `json:"next"`
	More     bool            `json:"more,omitempty"`
}

func (l *Ledger) servePull(ctx context.Context, _ pki.Name, req pullRequest) (page, error) {
	p := page{Revision: req.Revision, Next: req.From}
	p.Next.Holds = map[plan.Version]seglog.Position{}
	var hold *seglog.Log
	var version plan.Version
	err := l.withTurn(ctx, func() (err error) {
		for v, log := range l.holds {
			p.Next.Holds[v] = req.From.Holds[v]
			if req.From.Holds[v] != log.End() {
				version, hold = v, log
			}
		}
		if hold == nil && req.Revision != l.history.revision {
			p.Revision = l.history.revision
			p.History, err = json.Marshal(l.history)
		}
		return err
	})
	if err != nil {
		return page{}, err
	}
	if hold != nil {
		err := l.readHeld(ctx, version, hold, &p)
		return p, err
	}
	var faults [2]error
	labelsEnd := l.labels.End()
	p.Labels, p.Next.Labels, faults[0] = part.LoadLabels(l.labels, req.From.Labels)
	p.Blocks, p.Next.Records, faults[1] = l.records.Batch(req.From.Records, pageSize)
	p.More = size(p.Blocks) >= pageSize || len(p.Labels) > 0 && p.Next.Labels != labelsEnd
	return p, errors.Join(faults[:]...)
}

// readHeld fills a page from a hold. Damage goes into the history, so that the caller's traces name it too.
func (l *Ledger) readHeld(ctx context.Context, v plan.Version, hold *seglog.Log, p *page) error {
	end, bytes := hold.End(), 0
	p.More = true
	for entry, err := range hold.Read(p.Next.Holds[v]) {
		if entry.Damaged {
			err = l.withTurn(ctx, func() error { l.loseHeld(v); return nil })
		} else {
			p.Held = append(p.Held, entry.Data)
		}
		p.Next.Holds[v] = entry.Next
		bytes += len(entry.Data)
		if err != nil || bytes >= pageSize {
			return err
		}
	}
	p.Next.Holds[v] = end
	return nil
}

// puller copies from another agent what that one got while this one was away, or what this one has lost.
type puller struct {
	*Ledger
	peer     string
	revision uint64
}

// pull returns once it has caught up, or has failed.
func (p *puller) pull(ctx context.Context) {
	notice := time.AfterFunc(longCopy, func() { p.copying.Add(1) })
	defer func() {
		if !notice.Stop() {
			p.copying.Add(-1)
		}
	}()
	for more := true; more; p.freshness.setBehind(p.peer, more) {
		var run uint64
		req := pullRequest{Revision: p.revision}
		err := p.withTurn(ctx, func() error {
			run, req.From = p.run, p.state.Pulled[p.peer]
			req.From.Holds = maps.Clone(req.From.Holds)
			return nil
		})
		if err != nil {
			return
		}
		callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		got, err := rpc.Call[page](callCtx, p.Client, p.peer, pathPull, req)
		cancel()
		if err != nil {
			slog.Debug("pull records and labels", "agent", p.peer, "error", err)
		} else if err := p.store(ctx, run, got); err != nil {
			slog.Debug("store pulled records and labels", "agent", p.peer, "error", err)
			p.freshness.setBehind(p.peer, true)
			return
		}
		more = got.More // false without an answer: the plant must go on with one agent
	}
}

// store takes a page that was asked for during the given run.
func (p *puller) store(ctx context.Context, run uint64, got page) error {
	err := p.withTurn(ctx, func() error {
		if got.History != nil {
			other := newHistory()
			if err := json.Unmarshal(got.History, other); err != nil {
				return err
			}
			p.mergeHistory(other)
		}
		return p.copyHeld(got.Held)
	})
	if err != nil {
		return err
	}
	for blocks := range slices.Chunk(got.Blocks, blocksPerTurn) {
		err := p.withTurnFor(ctx, blocks, func() (err error) {
			for i := 0; err == nil && i < len(blocks); i++ {
				err = p.addBlock(blocks[i])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return p.withTurn(ctx, func() error {
		err := p.addLabels(got.Labels)
		if err == nil && run == p.run { // a rebuilt index asks for everything again
			p.state.Pulled[p.peer], p.revision = got.Next, got.Revision
		}
		return err
	})
}
