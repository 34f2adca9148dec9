package journal

import (
	"context"
	"net/http"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

// PathPrefix is where the node mounts Handler.
const PathPrefix = "/journal/"

// Handler serves the plant's site agents, and takes the starts of its other nodes.
func (j *Journal) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+part.PathFlush, rpc.Handle(j.flush))
	mux.Handle("POST "+part.PathKeep, rpc.Handle(j.keep))
	all := http.NewServeMux()
	all.Handle("POST "+pathStart, rpc.Only(rpc.Small(rpc.Handle(j.keepStart)), pki.Node))
	all.Handle("/", rpc.Only(mux, pki.Site))
	return all
}

func (j *Journal) flush(ctx context.Context, from pki.Name, req part.Flush) (part.Flushed, error) {
	s, err := j.shipperFor(from)
	if err == nil && req.Awaited {
		err = j.awaitSecondOpinions(ctx)
	}
	if err != nil {
		return part.Flushed{}, err
	}
	return part.Flushed{Node: j.node}, s.ship(rpc.Expect(ctx, from), j.cut(true))
}

func (j *Journal) keep(ctx context.Context, from pki.Name, batch part.Entries) (part.Saved, error) {
	if _, err := j.shipperFor(from); err != nil {
		return part.Saved{}, err
	}
	select {
	case j.labelsTurn <- struct{}{}:
		defer func() { <-j.labelsTurn }()
	case <-ctx.Done():
		return part.Saved{}, ctx.Err()
	}
	if err := j.makeRoomForLabels(); err != nil {
		return part.Saved{}, err
	}
	defer j.news.raise()
	return part.Saved{Saved: len(batch.Labels)}, part.SaveLabels(j.labels, batch.Labels)
}

// makeRoomForLabels drops the oldest labels of a full log, if every agent has them. Until then this may be the second
// copy on which they were acknowledged.
func (j *Journal) makeRoomForLabels() error {
	for j.labels.Size() > diskLimit || len(j.labels.Segments()) > maxSegments {
		oldest, ok := j.labels.Oldest()
		if !ok {
			break
		}
		if !j.everyAgent(func(s *shipper) bool { return s.has(oldest.End) }) {
			return rpc.Errorf(http.StatusServiceUnavailable, "%s has no room for more labels until every site agent has taken those that it holds", j.node)
		}
		if err := j.labels.Drop(); err != nil {
			return err
		}
	}
	return nil
}
