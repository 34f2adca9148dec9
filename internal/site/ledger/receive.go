package ledger

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/index"
)

const (
	// flushTimeout bounds the wait for a node to ship what it has.
	flushTimeout = part.MaxRecordDelay + time.Second
	// smallShipment is the bytes of about a thousand records.
	smallShipment = 8 << 10
)

// receive takes a node's shipment. It does not sync the records: if they are lost, the next run asks for them again.
func (l *Ledger) receive(ctx context.Context, from pki.Name, s part.Shipment) (receipt part.Receipt, err error) {
	node, arrived, reading := fleet.NodeID(from.ID), l.Now(), clock.Now()
	// The other agent's files have what the nodes would send, and in the order in which it should be counted.
	if l.neverCopied.Load() && l.freshness.hasBacklog() {
		return receipt, errors.New("this site agent is new, and is copying the other's records first")
	}
	if err := l.awaitKnownBoot(ctx, s.Boot); err != nil {
		return receipt, err
	}
	err = l.withTurnFor(ctx, s.Blocks, func() error {
		l.learn(l.plan.Load())
		l.readClock(node, s, arrived, reading)
		l.noteRun(s.Boot, s.Uptime, reading)
		l.heard[node] = s.Boot
		l.Told.NodeShipped(node, s.TotalsSerial)
		l.checkRecord()
		if s.Run == l.run {
			if err := l.take(node, s); err != nil {
				return err
			}
		}
		receipt = part.Receipt{Run: l.run, Next: map[uint64]uint64{}, LabelsTo: l.state.FromNodes[node], StartsSaved: l.takeStarts(node, s)}
		receipt.TotalsSerial = l.savedTotals.Serial
		for _, b := range l.state.Stored[node] {
			if b.ID == s.Boot || s.Run != l.run || !s.Complete {
				receipt.Next[b.ID] = b.Next()
			}
		}
		if s.Run != l.run || !s.Complete {
			for _, boot := range l.history.Gone[node] {
				receipt.Next[boot] = math.MaxUint64
			}
		}
		return nil
	})
	return receipt, err
}

// withTurnFor lets one backlog at a time queue for the turn, so that labels and new records wait behind no more.
func (l *Ledger) withTurnFor(ctx context.Context, blocks [][]byte, change func() error) error {
	if size(blocks) > smallShipment {
		select {
		case l.backlogs <- struct{}{}:
			defer func() { <-l.backlogs }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return l.withTurn(ctx, change)
}

func size(blocks [][]byte) (bytes int) {
	for _, block := range blocks {
		bytes += len(block)
	}
	return bytes
}

func (l *Ledger) take(node fleet.NodeID, s part.Shipment) error {
	labels, err := l.unknown(s.Labels)
	if err := errors.Join(err, l.addLabels(labels)); err != nil {
		return err
	}
	// An agent that has been put back with its memory has less than its last receipt said.
	if s.LabelsFrom == l.state.FromNodes[node] {
		l.state.FromNodes[node] = s.LabelsTo
	}
	for _, block := range s.Blocks {
		h, err := part.DecodeHeader(block)
		if err != nil || h.Node != node {
			return rpc.Errorf(http.StatusBadRequest, "%s sent a block that is another node's, or unreadable: %v", node, err)
		}
		// After a power cut nothing else would date the boot's records. Mostly a tick has saved its start before they come.
		if h.Seq > 0 && slices.Contains(l.history.newStarts, h.Boot) {
			_ = l.saveHistory() // maintain reports a failure
		}
		if h.Boot != s.Boot {
			l.noteEnded(h.Boot, s.Boot)
		}
		if err := l.addBlock(block); err != nil {
			return err
		}
		if boot := l.state.Stored.Boot(node, h.Boot); boot != nil {
			boot.Shipped = max(boot.Shipped, h.Seq+1)
		}
	}
	if s.Complete {
		if boot := l.state.Stored.Boot(node, s.Boot); boot != nil {
			boot.Reach(s.Epoch)
		}
		if left, ok := l.history.Departures[node]; ok && s.Epoch >= left.Epoch && !left.HandedOver {
			left.HandedOver, left.Through = true, l.state.Stored.Boot(node, s.Boot).End()
			l.history.noteDeparture(node, left)
		}
		l.noteLive(node, s.Boot)
		delete(l.silent, node)
		if err := l.bindPending(); errors.Is(err, index.ErrDamaged) { // maintain reports any other failure
			return err
		}
		l.freshness.setCurrent(node, s.Beacon)
		l.evidence.noteShipped(node, l.Now().Add(-flushTimeout))
	}
	return nil
}

// lacks reports whether a block has yet to be stored and counted.
func (l *Ledger) lacks(h part.Header) bool {
	return !l.state.Stored.Has(h) && !slices.Contains(l.history.Gone[h.Node], h.Boot)
}

// addBlock stores and counts a block, unless it has come before.
func (l *Ledger) addBlock(block []byte) error {
	if h, err := part.DecodeHeader(block); err == nil && !l.lacks(h) {
		return nil
	}
	h, records, err := l.decoder.Decode(block)
	if err != nil {
		return rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	if err := l.makeRoom(); err != nil {
		return err
	}
	l.followClock()
	if err := l.records.Append(block); err != nil {
		return err
	}
	l.state.Stored.Add(h, records)
	l.state.Records = l.records.End()
	if l.state.Uncounted != nil {
		return nil
	}
	return l.countBlock(h, records)
}

// refill asks for the journals of the nodes that have not shipped since this run began, and of those whose clocks need
// another reading. An idle one would not ship by itself.
func (l *Ledger) refill(ctx context.Context) {
	seemBehind := map[fleet.NodeID]bool{}
	soon, cancel := context.WithTimeout(ctx, tick/10)
	defer cancel()
	_ = l.withTurn(soon, func() error { // the clocks can wait for the next call
		for node, c := range l.reported {
			seemBehind[node] = c.seemsBehind
		}
		return nil
	})
	l.flush(ctx, part.Flush{}, func(node fleet.NodeID) bool { return !l.freshness.isCurrent(node) || seemBehind[node] })
}

// FetchRecords has the line's nodes ship all that they have, and reports whether all of it has been counted.
func (l *Ledger) FetchRecords(ctx context.Context, line fleet.LineID) bool {
	p := l.plan.Load()
	return p != nil && l.nodesAnswer(ctx, p, func(id fleet.LineID) bool { return id == line }) && !l.freshness.isBehind()
}

// flush has the chosen nodes ship all that they have, and returns those that did.
func (l *Ledger) flush(ctx context.Context, req part.Flush, chosen func(fleet.NodeID) bool) map[fleet.NodeID]bool {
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
			got, err := rpc.Call[part.Flushed](ctx, l.Client, addr, part.PathFlush, req)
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
