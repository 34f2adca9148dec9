package site

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// This file moves the copy of HQ's log over the link, in both directions.

const (
	// copyGap gathers changes that come close together into one write.
	copyGap = 100 * time.Millisecond
	// copyTimeout allows for a copy's pieces on a slow link.
	copyTimeout = 5 * time.Minute
)

// failures counts those in a row, so that one which lasts is in the log, and its retries do not keep the link busy.
type failures struct {
	count   int
	nextLog time.Duration
}

// usualFailures is how many an election or a dead replica causes.
const usualFailures = 3

func (f *failures) note(message string, err error) {
	if err == nil {
		*f = failures{}
		return
	}
	if f.count++; f.count > usualFailures && clock.Now() >= f.nextLog {
		f.nextLog = clock.Now() + time.Minute
		slog.Warn(message, "tries", f.count, "error", err)
	}
}

// pause returns how long to wait before the next try.
func (f *failures) pause() time.Duration {
	if f.count <= usualFailures {
		return 0
	}
	return time.Second << min(f.count-usualFailures-1, 5)
}

// keepCopy holds a long poll for what follows the copy.
func (s *site) keepCopy(ctx context.Context) {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(func() { s.logCopy.offered.Follow(ctx, func(_ context.Context, e *extension) { s.logCopy.extend(e) }) })
	helpers.Go(func() { s.logCopy.scrub(ctx) })
	helpers.Go(func() { s.keepSegments(ctx) })
	var backoff clock.Backoff
	var polls, fetches failures
	var nextFetch time.Duration
	for tries := 0; ctx.Err() == nil; {
		asking, held, replica := s.nextAsking(ctx), s.logCopy.get(), s.lastLeader(tries)
		// While no new snapshot can be fetched, the copy goes on from its old one.
		request := rpc.CopyRequest{
			Has: held.At, Plans: append([]plan.Point{asking.Has}, asking.Strays...), Whole: outgrown(held) && clock.Now() >= nextFetch, Fetches: true,
		}
		news, err := callForCopy[rpc.Copy](ctx, s.link, replica, rpc.PathCopy, request)
		if cutOff, _ := s.cutOff.Get(); cutOff.IsZero() && ctx.Err() == nil {
			polls.note("HQ gives no copy of its log", err)
		}
		if err == nil && news.HasSnapshot() && clock.Sleep(ctx, nextFetch-clock.Now()) {
			err = s.logCopy.fetch(ctx, news.Snapshot, s.snapshotSource(replica))
			fetches.note("cannot fetch the snapshot of HQ's log", err)
			nextFetch = clock.Now() + fetches.pause()
		}
		if err != nil || ctx.Err() != nil || len(news.Pieces) == 0 {
			tries++ // that replica may be cut off from the others
			backoff.Wait(ctx)
			continue
		}
		backoff.Reset()
		// A plan that has come from within the plant meanwhile may be of the history that this would replace.
		// The same replica is asked again, since its snapshot is now in the store.
		if news.Whole && len(held.Pieces) > 0 && s.currentPlan().Point() != asking.Has {
			continue
		}
		tries = 0
		s.logCopy.extend(&extension{held, news})
		clock.Sleep(ctx, copyGap)
	}
}

func (s *site) snapshotSource(replica string) modelstore.Source {
	source := modelstore.Source{Addr: replica, Client: s.bulkLink, Far: true}
	s.mu.Lock()
	source.RoundTrip = s.rules.RoundTrip()
	s.mu.Unlock()
	if p := s.currentPlan(); p != nil {
		source.Rate = p.LinkRate
	}
	return source
}

// showCopy sends HQ the copy whenever it has asked.
func (s *site) showCopy(ctx context.Context) {
	var shows failures
	for tries := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.logCopy.wanted:
		}
		held := s.logCopy.get()
		err := s.sendCopy(ctx, held, s.lastLeader(tries), func() { shows = failures{} })
		if rpc.StatusOf(err) == http.StatusUnprocessableEntity || errors.Is(err, modelstore.ErrDamaged) {
			s.logCopy.drop(held, err)
		} else if err != nil {
			tries++
		}
		shows.note("cannot show HQ the copy of its log", err)
		clock.Sleep(ctx, shows.pause())
		select {
		case <-s.logCopy.wanted: // HQ asked again while it was on its way, and will once more if it must
		default:
		}
	}
}

// sendCopy sends what HQ lacks of the snapshot, and then the pieces. It calls moved whenever HQ has taken some chunks.
func (s *site) sendCopy(ctx context.Context, c *rpc.Copy, replica string, moved func()) error {
	if c.HasSnapshot() {
		err := s.logCopy.store.Push(c.Snapshot, func(p rpc.Parcel) (rpc.Lack, error) {
			part := rpc.SnapshotParcel{At: c.At, Snapshot: c.Snapshot, Seal: c.Pieces[0], Parcel: p}
			lack, err := callForCopy[rpc.Lack](ctx, s.bulkLink, replica, rpc.PathShowSnapshot, part) // no report queues behind it
			if err == nil && len(p.Chunks) > 0 {
				moved()
			}
			return lack, err
		})
		if err != nil {
			return err
		}
	}
	_, err := callForCopy[struct{}](ctx, s.link, replica, rpc.PathShowCopy, c)
	return err
}

// lastLeader returns the replica that answered the last exchange, or after failed tries the replicas that follow it.
func (s *site) lastLeader(tries int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Config.Replicas[(s.leader+tries)%len(s.Config.Replicas)]
}

func callForCopy[Out any](ctx context.Context, client *http.Client, replica, path string, in any) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	return rpc.Call[Out](ctx, client, replica, path, in)
}
