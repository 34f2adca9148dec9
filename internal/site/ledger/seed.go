package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"time"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/backup"
	"kestrel/internal/site/ledger/coverage"
	"kestrel/internal/site/ledger/index"
)

// A seed is a copy of an index and its counts that any ledger of the plant can go on from, so that a new or restored agent
// need not count months of records again. It names the blocks and labels that it has, and no place in a log.

// pathSeed, between a plant's agents, gives a seed in the form of a backup.
const pathSeed = "/parts/v1/seed"

const (
	// seedName is the folder of one that is on its way.
	seedName = "seed"
	// seedRetry follows a failure. seedAgain follows a success, and leaves the time to count everything: the seed may have
	// damage that its sender has not met.
	seedRetry = 5 * time.Second
	seedAgain = 2 * day
)

// seedOffer is the size of an agent's seed.
type seedOffer struct {
	Blocks uint64 `json:"blocks"`
	Bytes  int64  `json:"bytes"`
}

// offerSeed needs the turn.
func (l *Ledger) offerSeed() seedOffer {
	return seedOffer{coverage.Map{}.Lacking(l.state.Counted), l.index.TotalSize()}
}

// exportSeed needs the turn.
func (l *Ledger) exportSeed() (*index.Export, error) {
	if l.history.Misdated {
		return nil, errNotLoaded
	}
	evidence, err := l.evidence.MarshalJSON()
	if err != nil {
		return nil, err
	}
	h := l.history
	data, err := json.Marshal(checkpoint{state: l.state, Evidence: evidence, Seed: &history{Starts: h.Starts, Eras: h.Eras, Stepped: h.Stepped}})
	if err != nil {
		return nil, err
	}
	return l.index.Export(data)
}

// addSeed adds none if the disk is too full to take the index's newest values.
func (l *Ledger) addSeed(ctx context.Context, w *backup.Writer, folder string) error {
	var seed *index.Export
	var err error
	l.awaitTurn(ctx, func() { seed, err = l.exportSeed() })
	if seed == nil {
		slog.Warn("cannot copy the ledger's index", "error", errors.Join(err, ctx.Err()))
		return nil
	}
	defer seed.Close()
	return seed.Each(func(name string, content *io.SectionReader) error {
		return w.Add(path.Join(folder, indexName, name), content)
	})
}

func (l *Ledger) serveSeed(to http.ResponseWriter, r *http.Request) {
	w, err := backup.NewWriter(to, backup.Header{Plant: l.Self.Plant(), Time: l.Now()})
	if err == nil && l.addSeed(r.Context(), w, ".") == nil {
		_ = w.Close() // the caller refuses what is cut short
	}
}

// needsSeed reports whether this agent has much to count that is in the other's seed. It needs the turn.
func (l *Ledger) needsSeed(o seedOffer) bool {
	own, free := l.offerSeed(), l.free(l.Dir)
	if l.state.Uncounted == nil || o.Blocks <= own.Blocks || free >= 0 && free < o.Bytes+modelRoom {
		return false
	}
	// Counting a byte of records takes as long as copying so many.
	const slower = 30
	saved := int64(float64(l.records.Size()) * float64(o.Blocks-own.Blocks) / float64(o.Blocks))
	return saved > max(l.countAtOnce, o.Bytes/slower)
}

// takeSeed goes on from the other agent's seed, if this one needs that.
func (p *puller) takeSeed(ctx context.Context) error {
	var needed bool
	if clock.Now() < p.seedAfter || p.withTurn(ctx, func() error { needed = p.needsSeed(p.seed); return nil }) != nil || !needed {
		return nil
	}
	staged := filepath.Join(p.Dir, seedName)
	defer os.RemoveAll(staged)
	err := p.downloadSeed(ctx, staged)
	p.seedAfter = clock.Now() + seedRetry
	if err != nil || !p.pull(ctx) { // a label must be in the log before it is in the index
		return err
	}
	return p.withTurn(ctx, func() error {
		if err := p.checkFolder(); err != nil || p.state.Uncounted == nil {
			return err
		}
		p.run = 0
		p.freshness.setBehind(replaying, true)
		p.dropSnapshot()
		if err := errors.Join(p.index.Clear(), installSeed(staged, p.Dir)); err != nil {
			return err
		}
		slog.Info("going on from the other agent's counts")
		p.seedAfter = clock.Now() + seedAgain
		return p.maintain(ctx)
	})
}

func (p *puller) downloadSeed(ctx context.Context, to string) error {
	return p.fetch(ctx, pathSeed, nil, func(body io.Reader) error {
		r, err := backup.NewReader(body)
		if err == nil {
			err = r.Extract(to)
		}
		if err == nil {
			_, err = os.Stat(filepath.Join(to, indexName))
		}
		return err
	})
}

// installSeed moves a folder's seed, if it has one, to a ledger without an index.
func installSeed(from, to string) error {
	if _, err := os.Stat(filepath.Join(from, indexName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.RenameDir(filepath.Join(from, indexName), filepath.Join(to, indexName))
}

// adoptSeed takes a seed's counts and clocks, and keeps what the state says of this agent's logs. Those are then read from
// their start, for what the seed lacks. It needs the turn.
func (l *Ledger) adoptSeed(seed *checkpoint) {
	s, h := &l.state, l.history
	s.Counted, s.Lines, s.Services, s.InServices, s.Unmatched = seed.Counted, seed.Lines, seed.Services, seed.InServices, seed.Unmatched
	s.Uncounted, s.Labels, s.Entries, s.Seeded = &seglog.Position{}, seglog.Position{}, entrySet{}, seed.Entries
	s.Seeded.merge(seed.Seeded)
	for file := range s.Ended {
		s.Ended[file] += seed.Age - s.Age
	}
	if h.Cut != nil {
		h.Cut.At, h.revision = h.Cut.At+seed.Age-s.Age, rand.Uint64()
	}
	s.Age, s.SeededAt, s.Cut, s.Forgotten = seed.Age, seed.Age, nil, 0
	l.date(recordsName, l.records.Files())
	if seed.Forgotten != 0 {
		s.Forgotten = s.SeededAt
	}
	// The index dates its parts by the steady clock, which must therefore go on as the sender's did.
	if boot, found := l.commonBoot(seed.Seed); found {
		if ahead := beyondSlack(h.Starts[boot].Sub(seed.Seed.Starts[boot]) - h.Stepped + seed.Seed.Stepped); ahead != 0 {
			h.Stepped, h.revision = h.Stepped+ahead, rand.Uint64()
			l.totals.Store(l.totals.Load().begun(notBegun))
		}
	}
}
