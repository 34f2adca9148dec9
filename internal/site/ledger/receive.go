package ledger

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

const (
	// flushTimeout bounds the wait for a node to ship what it has.
	flushTimeout = 4 * time.Second
	// A shipment whose blocks span liveSpan or more was held up, and is a backlog.
	liveSpan = 10 * time.Second
	// smallShipment is the bytes of about a thousand records.
	smallShipment = 8 << 10
	// clockSlack is the lag of a node's clock that is put down to the shipment's time on the way.
	clockSlack = time.Second
	// placeMillis is the time between two parts that is assumed of a backlog.
	placeMillis = 25
)

// receive takes a node's shipment. It does not sync the records: if they are lost, the next run asks for them again.
func (l *Ledger) receive(ctx context.Context, from pki.Name, s part.Shipment) (receipt part.Receipt, err error) {
	node := fleet.NodeID(from.ID)
	if size(s.Blocks) > smallShipment {
		select {
		case l.backlogs <- struct{}{}:
			defer func() { <-l.backlogs }()
		case <-ctx.Done():
			return receipt, ctx.Err()
		}
	}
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
	if err := l.addLabels(s.Labels); err != nil {
		return err
	}
	c.Labels = s.LabelsTo
	first, last := sealed(s.Blocks)
	live := s.Complete && l.counts.isCurrent(node) && last.Sub(first) < liveSpan
	if live && len(s.Blocks) > 0 {
		c.Lag = time.Since(last).Truncate(clockSlack)
	}
	for _, block := range s.Blocks {
		h, records, err := l.decoder.Decode(block)
		if err != nil || h.Node != node {
			return rpc.Errorf(http.StatusBadRequest, "%s sent a block that is another node's, or unreadable: %v", node, err)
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
		l.unsaved, c.Heard = l.unsaved || s.Epoch > c.Epoch, l.state.start()
		if s.Epoch != 0 {
			c.reach(s.Epoch)
		}
		l.counts.setCurrent(node, s.Beacon)
	}
	return nil
}

func size(blocks [][]byte) (bytes int) {
	for _, block := range blocks {
		bytes += len(block)
	}
	return bytes
}

// sealed returns when the first and the last of the blocks were made.
func sealed(blocks [][]byte) (first, last time.Time) {
	if len(blocks) == 0 {
		return first, last
	}
	a, _ := part.DecodeHeader(blocks[0]) // the caller refuses a malformed block
	z, _ := part.DecodeHeader(blocks[len(blocks)-1])
	return a.Sealed, z.Sealed
}

// countBlock counts each of a block's parts that no node has reported before. live is false for a backlog.
func (l *Ledger) countBlock(h part.Header, records []part.Record, live bool) error {
	l.unsaved = true
	c, line := l.chain(h.Node), h.Node.Line()
	c.add(h, records, l.state.start())
	if len(records) > 0 {
		l.state.noteOldest(h.Sealed)
	}
	return l.index.view(func(f *finder) {
		for i := range records {
			r := &records[i]
			if i == 0 || r.Version != records[i-1].Version {
				l.counts.stamped(r.Version, r.Epoch)
			}
			e := entryOf(r)
			e.millis = r.Time.UnixMilli() + c.Lag.Milliseconds()
			// Even a part that counts for nothing is noted, or its label could go to another with its id.
			if r.ID != "" {
				fresh, reused := f.note(keyOf(string(line), r.ID), &e, l.state.reuses(line))
				if fresh || reused {
					l.state.noteID(line, r.ID, reused)
				}
				if !fresh {
					continue
				}
			}
			if e.Candidate != "" {
				l.countPart(line, e)
			}
		}
	})
}

// countPart takes a judgement that counts.
func (l *Ledger) countPart(line fleet.LineID, e entry) {
	l.evidence.update(e.trial, gate.Observation{}, e.observation(line))
	if e.label == good || e.label == defective {
		l.countLabel(line, e)
	}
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
			got, err := rpc.Call[part.Flushed](ctx, l.Client, addr, part.PathFlush, struct{}{})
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
