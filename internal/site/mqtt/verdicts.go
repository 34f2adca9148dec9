package mqtt

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

const (
	feedFile = "cursor"
	// spansKept is how many runs of blocks are remembered of each node. To forget one can only repeat verdicts.
	spansKept = 4
	// progressLifetime is for how long the broker tells an agent that was away what the other has published.
	progressLifetime = 7 * 24 * time.Hour
)

// Records is the agent's ledger, which is all the queue that verdicts need.
type Records interface {
	RecordsEnd() seglog.Position
	OwedAfter(context.Context, seglog.Position) ([][]byte, seglog.Position, error)
	SetPublished(seglog.Position)
}

// feed is how far the agent has come with its records.
type feed struct {
	Cursor seglog.Position `json:"cursor"`
	// Since is when verdicts were turned on, or zero while they are off.
	Since time.Time `json:"since,omitzero"`

	// unsaved is the feed as it was when it was last noted, and saved the cursor on disk.
	unsaved *feed
	noted   time.Duration
	saved   seglog.Position
}

// Verdicts has the parts of one block of one node, or of a piece of it, in the order of their judging.
type Verdicts struct {
	// ID is the same whenever the block is repeated, by either agent.
	ID       string         `json:"id"`
	Line     fleet.LineID   `json:"line"`
	Verdicts []part.Verdict `json:"verdicts"`
}

// spans lists the blocks that the broker has had from either agent. No part of it is changed in place.
type spans map[fleet.NodeID][]span

type span struct {
	Boot uint64 `json:"boot,string"`
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Time, in Unix seconds, is when it last grew.
	Time int64 `json:"time"`
}

func (all spans) has(h part.Header) bool {
	return slices.ContainsFunc(all[h.Node], func(s span) bool { return s.Boot == h.Boot && s.From <= h.Seq && h.Seq <= s.To })
}

func (all spans) with(more spans) spans {
	united := spans{}
	maps.Copy(united, all)
	for node, added := range more {
		sorted := slices.Concat(all[node], added)
		slices.SortFunc(sorted, func(a, b span) int { return cmp.Or(cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.From, b.From)) })
		var joined []span
		for _, s := range sorted {
			if n := len(joined) - 1; n >= 0 && joined[n].Boot == s.Boot && s.From <= joined[n].To+1 {
				joined[n].To, joined[n].Time = max(joined[n].To, s.To), max(joined[n].Time, s.Time)
			} else {
				joined = append(joined, s)
			}
		}
		slices.SortStableFunc(joined, func(a, b span) int { return cmp.Compare(b.Time, a.Time) })
		united[node] = joined[:min(len(joined), spansKept)]
	}
	return united
}

// openFeed begins at the present when verdicts are turned on, and forgets its place when they are turned off.
func (p *Publisher) openFeed() {
	if p.Verdicts == p.feed.Since.IsZero() {
		p.feed = feed{}
		if p.Verdicts {
			p.feed = feed{Cursor: p.Records.RecordsEnd(), Since: wallTime()}
		}
		_ = p.save(feedFile, p.feed) // it is saved again with the first verdicts
	}
	if p.Verdicts {
		p.Records.SetPublished(p.feed.Cursor)
	}
}

// Rewind has a stopped agent go through all its records again, since the broker may lack some that a backup has brought.
func Rewind(dir string) error {
	return durable.Save(filepath.Join(dir, feedFile), fileFormat, feed{Since: wallTime()})
}

// saveFeed saves where the feed was a minute ago. The ledger does not sync each record, and a cursor past those that
// outlive a power cut would skip the ones that take their place.
func (p *Publisher) saveFeed(now time.Duration) {
	f := &p.feed
	if f.unsaved != nil && now-f.noted < time.Minute {
		return
	}
	if f.unsaved != nil && f.unsaved.Cursor != f.saved && p.save(feedFile, f.unsaved) == nil {
		f.saved = f.unsaved.Cursor
	}
	f.unsaved, f.noted = &feed{Cursor: f.Cursor, Since: f.Since}, now
}

type block struct {
	part.Header
	data []byte
}

// sendVerdicts returns once the broker has had every record so far.
func (s *session) sendVerdicts(ctx context.Context) error {
	for f := &s.feed; ctx.Err() == nil; {
		s.saveFeed(clock.Now())
		page, next, err := s.Records.OwedAfter(ctx, f.Cursor)
		if err != nil || next == f.Cursor {
			return err
		}
		var blocks []block
		for _, data := range page {
			if h, err := part.DecodeHeader(data); err == nil {
				blocks = append(blocks, block{h, data})
			}
		}
		byNode := map[fleet.NodeID][]block{}
		for _, b := range s.unsent(ctx, blocks) {
			byNode[b.Node] = append(byNode[b.Node], b)
		}
		if err := inParallel(slices.Collect(maps.Values(byNode)), func(blocks []block) error { return s.sendBlocks(ctx, blocks) }); err != nil {
			return err
		}
		f.Cursor = next
		s.Records.SetPublished(next)
	}
	return ctx.Err()
}

// unsent returns the blocks that the broker has not had. The second agent first gives the other time to send them.
func (s *session) unsent(ctx context.Context, blocks []block) []block {
	for began := clock.Now(); ; {
		now := clock.Now()
		s.mu.Lock()
		sent, firstMayServe := s.sent, s.isOnline(now, pki.AgentName(s.Self.Plant(), 1).ID) || now-s.synced < skew
		s.mu.Unlock()
		blocks = slices.DeleteFunc(blocks, func(b block) bool { return sent.has(b.Header) })
		if len(blocks) == 0 || s.Self.Number() == 1 || !firstMayServe || now-began >= skew || !clock.Sleep(ctx, tick) {
			return blocks
		}
	}
}

// sendBlocks publishes one node's blocks in order.
func (s *session) sendBlocks(ctx context.Context, blocks []block) error {
	var decoder part.Decoder
	for _, b := range blocks {
		s.mu.Lock()
		sent := s.sent.has(b.Header)
		s.mu.Unlock()
		if sent {
			continue
		}
		_, records, err := decoder.Decode(b.data)
		if err != nil {
			slog.Error("cannot publish a block of verdicts", "node", b.Node, "error", err)
			continue
		}
		var verdicts []part.Verdict
		for i := range records {
			verdicts = append(verdicts, records[i].Verdict(b.Node))
		}
		wrap := func(piece []part.Verdict, suffix string) message {
			id, line := fmt.Sprintf("%s/%016x/%d%s", b.Node, b.Boot, b.Seq, suffix), b.Node.Line()
			return message{topic: lineTopic(line, "verdicts"), payload: Verdicts{ID: id, Line: line, Verdicts: piece}}
		}
		if len(verdicts) > 0 {
			if err := publishSplit(ctx, s, verdicts, wrap); err != nil {
				return err
			}
		}
		s.mu.Lock()
		s.sent = s.sent.with(spans{b.Node: {{Boot: b.Boot, From: b.Seq, To: b.Seq, Time: time.Now().Unix()}}})
		s.mu.Unlock()
	}
	return nil
}

// progressSender returns a job that tells the other agent, and this one after a restart, which blocks the broker has had.
func (s *session) progressSender(ctx context.Context) func() error {
	var told spans
	return func() error {
		s.mu.Lock()
		sent := s.sent
		s.mu.Unlock()
		if reflect.DeepEqual(sent, told) {
			return nil
		}
		err := publishSplit(ctx, s, slices.Sorted(maps.Keys(sent)), func(nodes []fleet.NodeID, suffix string) message {
			piece := spans{}
			for _, node := range nodes {
				piece[node] = sent[node]
			}
			return message{topic: s.presenceTopic() + "/progress" + suffix, payload: piece, retain: progressLifetime}
		})
		if err == nil {
			told = sent
		}
		return err
	}
}
