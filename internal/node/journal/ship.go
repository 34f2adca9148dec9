package journal

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// shipmentSize is small so that labels need not wait long at an agent that all of its nodes are refilling.
	shipmentSize = 64 << 10
	shipTimeout  = 10 * time.Second
	// An agent that returns asks for a flush, so retries can be slow.
	retryPause = 5 * time.Second
)

// shipper keeps up to date whichever agent answers at one address of the node's file.
type shipper struct {
	journal *Journal
	// agent is the address's index, and reached the agent whose certificate has come with the last receipt.
	agent   int
	reached atomic.Pointer[pki.Name]
	addr    string
	client  *http.Client
	latest  atomic.Pointer[cut]
	due     signal
	// labelsTo is how far the agent last said that it has the held labels.
	labelsTo atomic.Pointer[seglog.Position]
	// taken says that it has had the blocks before this one.
	taken atomic.Uint64

	turn    chan struct{} // a lock on the fields below, which a waiter can give up on
	receipt part.Receipt
	// scanned is how far the disk is known to hold nothing that the agent wants. Once current is set, that goes for
	// all of the earlier boots.
	scanned seglog.Position
	current bool
}

func (s *shipper) follow(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.due:
		}
		c := *s.latest.Load()
		if err := s.ship(ctx, c); err != nil {
			slog.Debug("ship part records", "agent", s.addr, "error", err)
			clock.Sleep(ctx, retryPause)
			s.due.raise()
		}
	}
}

// shipLast reports whether the agent has taken the last block. It tries again for as long as the disk keeps the stop waiting.
func (s *shipper) shipLast(ctx, writing context.Context) bool {
	for s.ship(ctx, s.journal.cut(false)) != nil {
		select {
		case <-ctx.Done():
			return false
		case <-writing.Done():
			return false
		case <-time.After(stopTimeout):
		}
	}
	return true
}

// ship returns once the agent has everything up to the cut.
func (s *shipper) ship(ctx context.Context, c cut) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	labelsAlone := true
	for {
		shipment, scanned := s.pack(c, labelsAlone)
		shipment.Starts, shipment.TotalsSerial = s.journal.starts.owedTo(s.agent), s.journal.totalsSerials[s.presumed().Number()-1].Load()
		shipment.Sent, shipment.Uptime = s.journal.now(), s.journal.uptime()
		callCtx, cancel := context.WithTimeout(ctx, shipTimeout)
		receipt, sender, err := rpc.CallNamed[part.Receipt](callCtx, s.client, s.addr, part.PathShip, shipment)
		cancel()
		if err != nil {
			return err
		}
		if receipt.Run == 0 {
			return errors.New("the agent gave no receipt")
		}
		s.noteSender(sender)
		if receipt.StartsSaved && !s.doubles() {
			s.journal.starts.settle(s.agent, shipment.Starts)
			s.journal.unwritten.raise()
		}
		s.receipt = receipt
		s.journal.totalsSerials[s.presumed().Number()-1].Store(receipt.TotalsSerial)
		s.labelsTo.Store(&receipt.LabelsTo)
		if receipt.Run != shipment.Run {
			s.scanned, s.current, labelsAlone = seglog.Position{}, false, true
			continue
		}
		labelsAlone = len(shipment.Labels) == 0
		s.scanned = scanned
		if shipment.Complete {
			s.current = true
			s.taken.Store(c.end())
			if c.end() > s.journal.taken.Load() { // losing a race to the other shipper costs one sync
				s.journal.taken.Store(c.end())
			}
			return nil
		}
	}
}

// has reports whether the agent has the held labels up to the end of a segment.
func (s *shipper) has(end seglog.Position) bool {
	to := s.labelsTo.Load()
	return to != nil && s.journal.labels.Reaches(*to) && (to.Segment > end.Segment || *to == end)
}

// pack returns the next shipment, and what scanned will be once it has arrived.
//
// Held labels go ahead alone, so that they wait behind no backlog at the agent. Those that come meanwhile go with the
// records, or a steady stream of them would keep all records from an agent whose disk is slow.
func (s *shipper) pack(c cut, labelsAlone bool) (part.Shipment, seglog.Position) {
	j := s.journal
	shipment := part.Shipment{Run: s.receipt.Run, Boot: j.boot, LabelsFrom: s.receipt.LabelsTo, LabelsTo: s.receipt.LabelsTo}
	if shipment.Run == 0 {
		return shipment, s.scanned
	}
	if end := j.labels.End(); shipment.LabelsTo != end {
		var err error
		if shipment.Labels, shipment.LabelsTo, err = part.LoadLabels(j.labels, shipment.LabelsTo); err != nil {
			slog.Warn("read held labels", "error", err)
		} else if len(shipment.Labels) > 0 && (labelsAlone || shipment.LabelsTo.Before(end)) {
			return shipment, s.scanned
		}
	}
	scanned := s.scanned
	if !s.current || s.receipt.Next[j.boot] < c.first {
		if shipment.Blocks, scanned = s.backlog(c); len(shipment.Blocks) > 0 {
			return shipment, scanned
		}
	}
	shipment.Blocks = c.from(s.receipt.Next[j.boot])
	size := 0
	for i, block := range shipment.Blocks {
		if size > tailLimit {
			shipment.Blocks = shipment.Blocks[:i]
			return shipment, scanned
		}
		size += len(block)
	}
	shipment.Complete, shipment.Beacon, shipment.Epoch = true, c.beacons[s.agent], c.epoch
	return shipment, scanned
}

// backlog returns the next blocks that the agent wants and that only the disk has.
func (s *shipper) backlog(c cut) (blocks [][]byte, scanned seglog.Position) {
	scanned = s.scanned
	size := 0
	for entry, err := range s.journal.records.Read(scanned) {
		if err != nil {
			slog.Warn("read the part journal; the agent will show a gap", "error", err)
			break
		}
		h, err := part.DecodeHeader(entry.Data)
		if err == nil && h.Boot == s.journal.boot && h.Seq >= c.first || size >= shipmentSize {
			break
		}
		// A disk that was made from the image of another node has that one's blocks too.
		if err == nil && h.Node == s.journal.node && h.Seq >= s.receipt.Next[h.Boot] {
			blocks, size = append(blocks, entry.Data), size+len(entry.Data)
		}
		scanned = entry.Next
	}
	return blocks, scanned
}
