package ledger

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/part"
	"kestrel/internal/pki"
	"kestrel/internal/wire"
)

const (
	// flushTimeout bounds the wait for a node to ship what it has.
	flushTimeout = 4 * time.Second
	// A shipment whose blocks span liveSpan or more was held up, and is a backlog.
	liveSpan = 10 * time.Second
)

// receive takes a node's shipment. It does not sync the records: if they are lost, the next run asks for them again.
func (l *Ledger) receive(ctx context.Context, from pki.Name, s part.Shipment) (receipt part.Receipt, err error) {
	node := fleet.NodeID(from.ID)
	err = l.withTurn(ctx, func() error {
		c := l.chain(node)
		l.state.Replaced = l.state.Replaced || s.FirstDisk != 0 && s.FirstDisk != l.state.Disk
		if s.Run == l.run {
			if err := l.take(node, c, s); err != nil {
				return err
			}
		}
		receipt = part.Receipt{Run: l.run, Disk: l.state.Disk, Next: map[uint64]uint64{}, LabelsTo: c.Labels}
		for _, b := range c.Boots {
			if b.ID == s.Boot || s.Run != l.run || !s.Complete {
				receipt.Next[b.ID] = b.Next
			}
		}
		return nil
	})
	return receipt, err
}

func (l *Ledger) chain(node fleet.NodeID) *chain {
	if l.state.Nodes[node] == nil {
		l.state.Nodes[node] = &chain{}
	}
	return l.state.Nodes[node]
}

func (l *Ledger) take(node fleet.NodeID, c *chain, s part.Shipment) error {
	if _, err := l.addLabels(s.Labels); err != nil {
		return err
	}
	c.Labels = s.LabelsTo
	live := s.Complete && l.counts.isCurrent(node) && span(s.Blocks) < liveSpan
	var decoder part.Decoder
	for _, block := range s.Blocks {
		h, records, err := decoder.Decode(block)
		if err != nil || h.Node != node {
			return wire.Errorf(http.StatusBadRequest, "%s sent a block that is another node's, or unreadable: %v", node, err)
		}
		if c.has(h) {
			continue
		}
		if err := l.makeRoom(); err != nil {
			return err
		}
		if err := l.records.Append(block); err != nil {
			return err
		}
		if err := l.countBlock(h, records, live); err != nil {
			return err
		}
		l.state.Records = l.records.End()
	}
	if s.Complete {
		l.unsaved = l.unsaved || s.Epoch > c.Epoch
		if s.Epoch != 0 {
			c.reach(s.Epoch)
		}
		l.counts.setCurrent(node, s.Beacon)
	}
	return nil
}

func span(blocks [][]byte) time.Duration {
	if len(blocks) == 0 {
		return 0
	}
	first, _ := part.DecodeHeader(blocks[0]) // the caller refuses a malformed block
	last, _ := part.DecodeHeader(blocks[len(blocks)-1])
	return last.Sealed.Sub(first.Sealed)
}

// countBlock counts each of a block's parts that no node has reported before. live is false for a backlog.
func (l *Ledger) countBlock(h part.Header, records []part.Record, live bool) error {
	l.unsaved = true
	l.chain(h.Node).add(h, records)
	if len(records) > 0 {
		l.state.noteOldest(h.Sealed)
	}
	line := h.Node.Line()
	return l.index.view(func(find func(string) entry) {
		for i := range records {
			r := &records[i]
			if i == 0 || r.Version != records[i-1].Version {
				l.state.Stamped[r.Version] = true
			}
			e := entryOf(r)
			e.part.Position = l.state.Judged[line]
			if e.candidate != "" && r.ID != "" {
				key := keyOf(string(line), r.ID)
				old := find(key)
				if !e.supersedes(old) {
					continue
				}
				e.label = old.label
				l.index.unsaved[key] = e
			}
			if l.state.Judged[line]++; e.candidate == "" {
				continue
			}
			l.counts.judge(line, e)
			l.watchPart(line, e, r.Candidate == part.VerdictSide, live)
			if e.label != unlabelled {
				l.counts.label(line, e)
				l.watchLabel(line, e)
			}
		}
	})
}

func (s *state) noteOldest(t time.Time) {
	if !t.IsZero() && (s.Oldest.IsZero() || t.Before(s.Oldest)) {
		s.Oldest = t
	}
}

// refill asks for the journals of the nodes that have not shipped since this run began. An idle one would not by itself.
func (l *Ledger) refill(ctx context.Context) {
	l.flush(ctx, func(node fleet.NodeID) bool { return !l.counts.isCurrent(node) })
}

// flush has the chosen nodes ship all that they have, and returns those that did.
func (l *Ledger) flush(ctx context.Context, chosen func(fleet.NodeID) bool) map[fleet.NodeID]bool {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	flushed := map[fleet.NodeID]bool{}
	for node, addr := range l.NodeAddrs() {
		if !chosen(node) {
			continue
		}
		wg.Go(func() {
			got, err := wire.Call[part.Flushed](ctx, l.Client, addr, part.PathFlush, struct{}{})
			if err != nil {
				slog.Debug("flush a node's journal", "node", node, "error", err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			flushed[got.Node] = true
		})
	}
	wg.Wait()
	return flushed
}
