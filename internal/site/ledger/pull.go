package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/index"
)

// pathPull, between a plant's agents, takes a pullRequest and gives a page.
const pathPull = "/parts/v2/pull"

const (
	// A silent agent holds back this one's counts for pullTimeout after a start.
	pullTimeout = 2 * time.Second
	// pageSize is the bytes of blocks in a page. They are stored blocksPerTurn at a time.
	pageSize      = 512 << 10
	blocksPerTurn = 100
)

// positions are places in an agent's logs.
type positions struct {
	// Index is the name of its index. A new one may cover files that lie before these places, as from a backup.
	Index   uint64                           `json:"index,omitempty"`
	Labels  seglog.Position                  `json:"labels"`
	Records seglog.Position                  `json:"records"`
	Recalls map[plan.Version]seglog.Position `json:"holds,omitempty"`
	// History is the name of its log, which a feed's cursor needs.
	History uint64 `json:"history,omitempty"`
	// Digest is that of Records.
	Digest uint32 `json:"digest,omitempty"`
}

type pullRequest struct {
	From positions `json:"from"`
	// Revision is that of the last history that the caller has had from this agent.
	Revision uint64 `json:"revision"`
	// TotalsRevision is the same for its totals.
	TotalsRevision uint64 `json:"totals_revision,omitempty"`
	// NeverCopied asks what the agent owes the MQTT broker.
	NeverCopied bool `json:"never_copied,omitempty"`
	Recounting  bool `json:"recounting,omitempty"`
}

// page is the next part of an agent's logs. The held blocks come first, and the rest only once the caller has them all:
// the history would else make it believe that it had every pass of a withdrawn version. The labels come before the records,
// as in a rebuild.
type page struct {
	RecallOf plan.Version    `json:"held_of,omitempty"`
	Recall   [][]byte        `json:"held,omitempty"`
	History  json.RawMessage `json:"history,omitempty"`
	Revision uint64          `json:"revision"`
	Blocks   [][]byte        `json:"blocks,omitempty"`
	Labels   []part.Entry    `json:"labels,omitempty"`
	Next     positions       `json:"next"`
	More     bool            `json:"more,omitempty"`
	// Totals, if the caller lacks them, come with the last page, after all the labels that they count.
	Totals         []byte `json:"totals,omitempty"`
	TotalsRevision uint64 `json:"totals_revision,omitempty"`
	// TotalsAge is for how many milliseconds the sender has kept its record of them.
	TotalsAge int64 `json:"totals_age,omitempty"`
	// Steady is the sender's steady clock, by which they date their parts.
	Steady int64 `json:"steady,omitempty"`
	// Owed counts the last of the Blocks, which the sender has yet to publish.
	Owed int `json:"owed,omitempty"`
	// File is set if the Blocks are not the last of a sealed file.
	File *offer `json:"file,omitempty"`
	// FileDigest is that of the File's end.
	FileDigest uint32 `json:"file_digest,omitempty"`
	// NeverCopied says that the sender began on an empty disk, and is still filling it from the caller's.
	NeverCopied bool `json:"never_copied,omitempty"`
	// Recounting says that the sender works out no totals for now, which may last for hours.
	Recounting bool `json:"recounting,omitempty"`
	// Seed is for a caller that is Recounting.
	Seed seedOffer `json:"seed,omitzero"`
	// Run is the origin of the sender's entries, and Uptime how long that run has lasted.
	Run    uint64        `json:"run,omitempty"`
	Uptime time.Duration `json:"uptime,omitempty"`
}

func (l *Ledger) servePull(ctx context.Context, _ pki.Name, req pullRequest) (page, error) {
	p := page{Revision: req.Revision, Next: req.From}
	p.Next.Recalls = map[plan.Version]seglog.Position{}
	var hold *archive.Log
	var file *offer
	from, err := l.resumeAt(req.From.Records, req.From.Digest)
	if err != nil {
		return page{}, err
	}
	err = l.withTurn(ctx, func() (err error) {
		p.Next.Index, p.Next.History, p.NeverCopied = l.state.Name, l.history.logName(), l.history.NeverCopied
		p.Run, p.Uptime, p.Recounting = l.run, clock.Now()-l.loadedAt, l.state.Uncounted != nil
		p.Steady = l.steadyNow()
		p.TotalsAge = max(0, p.Steady-l.totals.Load().Since)
		if req.Recounting {
			p.Seed = l.offerSeed()
		}
		file = l.offerAfter(from)
		for v, log := range l.recalls {
			p.Next.Recalls[v] = req.From.Recalls[v]
			if req.From.Recalls[v] != log.End() {
				p.RecallOf, hold = v, log.Log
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
		err := l.readRecall(ctx, p.RecallOf, hold, &p)
		return p, err
	}
	totals, labelsEnd := l.totals.Load(), l.labels.End()
	p.Labels, p.Next.Labels, err = part.LoadLabels(l.labels, req.From.Labels)
	if p.More = len(p.Labels) > 0 && p.Next.Labels.Before(labelsEnd); p.More || err != nil {
		return p, err
	}
	p.Blocks, p.Next.Records, err = l.records.Batch(from, pageSize)
	if err == nil {
		p.Next.Digest, err = l.digestAt(p.Next.Records)
	}
	p.More = size(p.Blocks) >= pageSize
	if !p.More && totals.revision != req.TotalsRevision {
		p.Totals, p.TotalsRevision = totals.Encoded, totals.revision
	}
	if err == nil && p.More && file != nil && p.Next.Records.Before(file.End) {
		p.File = file
		p.FileDigest, err = l.digestAt(file.End)
	}
	if err == nil && req.NeverCopied {
		err = l.noteOwed(ctx, &p, from)
	}
	return p, err
}

// readRecall fills a page from a recall. Damage goes into the history, so that the caller's traces name it too.
func (l *Ledger) readRecall(ctx context.Context, v plan.Version, hold *archive.Log, p *page) error {
	end, bytes := hold.End(), 0
	p.More = true
	for entry, err := range hold.Read(p.Next.Recalls[v]) {
		if entry.Damaged {
			err = l.withTurn(ctx, func() error { l.loseRecall(v); return nil })
		} else {
			p.Recall = append(p.Recall, entry.Data)
		}
		p.Next.Recalls[v] = entry.Next
		bytes += len(entry.Data)
		if err != nil || bytes >= pageSize {
			return err
		}
	}
	p.Next.Recalls[v] = end
	return nil
}

// puller copies from another agent what that one got while this one was away, or what this one has lost.
type puller struct {
	*Ledger
	otherAgent               string
	revision, totalsRevision uint64
	// otherBehind is how far the other's steady clock is behind this one's. Each keeps the error that its machine had at first.
	otherBehind time.Duration
	// recallLosses is the ledger's count when the other agent's recalls were last asked for from their start.
	recallLosses int
	// declined is the end of a file of the other's that has come damaged.
	declined seglog.Position
	// seed is the other's last offer, and seedAfter the reading of clock.Now before which none is taken.
	seed      seedOffer
	seedAfter time.Duration
}

func (p *puller) catchUp(ctx context.Context) {
	if !p.pull(ctx) || !p.freshness.isRecounting() {
		return
	}
	if err := p.takeSeed(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("cannot copy the other agent's counts; counting the records meanwhile", "agent", p.otherAgent, "error", err)
	}
}

func (p *puller) ask(ctx context.Context, req pullRequest) (page, error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	return rpc.Call[page](ctx, p.Client, p.otherAgent, pathPull, req)
}

// pull returns once it has caught up, or has failed.
func (p *puller) pull(ctx context.Context) (caughtUp bool) {
	for more := true; more; {
		var run uint64
		req := pullRequest{Revision: p.revision, TotalsRevision: p.totalsRevision, Recounting: p.freshness.isRecounting()}
		err := p.withTurn(ctx, func() error {
			if p.recallLosses != p.Ledger.recallLosses {
				p.recallLosses = p.Ledger.recallLosses
				clear(p.state.Pulled[p.otherAgent].Recalls)
			}
			run, req.From, req.NeverCopied = p.run, p.state.Pulled[p.otherAgent], p.history.NeverCopied
			req.From.Recalls = maps.Clone(req.From.Recalls)
			return nil
		})
		if err != nil {
			return false
		}
		got, err := p.ask(ctx, req)
		if err != nil {
			slog.Debug("pull records and labels", "agent", p.otherAgent, "error", err)
			p.noteUnanswered(ctx)
			return false
		}
		if got.Next.Index != req.From.Index && (req.From.Labels != seglog.Position{} || req.From.Records != seglog.Position{}) {
			got.Next, got.More, got.File = positions{Index: got.Next.Index}, true, nil
		}
		more, err = p.store(ctx, run, got)
		p.freshness.stored(err)
		if err != nil {
			slog.Debug("store pulled records and labels", "agent", p.otherAgent, "error", err)
			p.freshness.setBacklog(p.otherAgent, false)
			return false
		}
	}
	return true
}

func (p *puller) noteUnanswered(ctx context.Context) {
	if !p.agents().Revoked(p.plan.Load(), p.otherAgent) {
		p.freshness.unanswered(p.otherAgent)
		return
	}
	// It has given all that it ever will.
	p.freshness.setBacklog(p.otherAgent, false)
	p.freshness.pulled(p.otherAgent, false, false)
	_ = p.withTurn(ctx, func() error { p.noteCopied(); return nil }) // the next pull tries again
}

// store takes a page that was asked for during the given run, and reports whether to ask for another.
func (p *puller) store(ctx context.Context, run uint64, got page) (more bool, failure error) {
	news, arrived := false, clock.Now()
	defer func() {
		if failure != nil && news { // the counts now lack what is known to exist
			p.freshness.pulled(p.otherAgent, true, true)
		}
	}()
	lacks := func(block []byte) bool {
		h, err := part.DecodeHeader(block)
		return err == nil && p.lacks(h)
	}
	if err := p.restoreAhead(ctx, got.Labels); err != nil {
		return false, err
	}
	other := newHistory()
	if got.History != nil {
		if err := json.Unmarshal(got.History, other); err != nil {
			return false, err
		}
		p.fetchCut(ctx, other)
	}
	err := p.withTurn(ctx, func() error {
		if got.History != nil {
			p.mergeHistory(other)
		}
		labels, err := p.unknown(got.Labels)
		news = len(labels) > 0 || slices.ContainsFunc(got.Blocks, lacks) || slices.ContainsFunc(got.Recall, lacks)
		if news && got.More { // the counts must not be used with only some of the page in them
			p.freshness.pulled(p.otherAgent, true, true)
		}
		p.freshness.setBacklog(p.otherAgent, got.More && !got.NeverCopied)
		p.noteRun(got.Run, got.Uptime, arrived)
		p.otherSince = p.steadyNow() - got.TotalsAge
		p.otherBehind = beyondSlack(time.Duration(p.steadyNow()-got.Steady)*time.Millisecond - (clock.Now() - arrived))
		return errors.Join(err, p.copyRecall(got.RecallOf, got.Recall), p.addLabels(labels))
	})
	if err != nil {
		return false, err
	}
	if err := p.storeRecords(ctx, &got); err != nil {
		return false, err
	}
	err = p.withTurn(ctx, func() error {
		if err := p.bindPending(); errors.Is(err, index.ErrDamaged) || run != p.run { // a rebuilt index asks for everything again
			return err
		}
		if err := p.copyTotals(got); err != nil {
			return err
		}
		p.state.Pulled[p.otherAgent], p.revision, p.seed, more = got.Next, got.Revision, got.Seed, got.More
		more = more || p.recallLosses != p.Ledger.recallLosses
		// An agent that has just started may lack anything that is still to come, unless that was copied from itself.
		p.freshness.pulled(p.otherAgent, more, news || p.freshness.isStarting(p.otherAgent) && !got.NeverCopied)
		p.noteCopied()
		return nil
	})
	return more, err
}

// fetchCut asks the nodes for the records that the other agent has deleted for room, for as long as that brings any. Once
// its history is merged, they count as gone here too. A new agent takes only what the other has.
func (p *puller) fetchCut(ctx context.Context, other *history) {
	for before := uint64(math.MaxUint64); other.Cut != nil && !p.neverCopied.Load(); {
		var lacking uint64
		err := p.withTurn(ctx, func() error {
			p.history.leaveOutGone(other.Dropped)
			lacking = p.state.Stored.Lacking(other.Dropped)
			return nil
		})
		if err != nil || lacking == 0 || lacking >= before {
			return
		}
		before = lacking
		p.flush(ctx, part.Flush{}, func(node fleet.NodeID) bool { return other.Dropped[node] != nil })
	}
}

// storeRecords moves the page's end to that of its file, if the agent then has all of that.
func (p *puller) storeRecords(ctx context.Context, got *page) error {
	if taken, err := p.takeOffer(ctx, got.File); err != nil {
		return err
	} else if taken {
		got.Next.Records, got.Next.Digest = got.File.End, got.FileDigest
		return nil
	}
	settled := len(got.Blocks) - got.Owed
	for blocks := range slices.Chunk(got.Blocks, blocksPerTurn) {
		err := p.withTurnFor(ctx, blocks, func() error { return p.addCopied(blocks, settled) })
		settled -= len(blocks)
		if err != nil {
			return err
		}
	}
	return nil
}
