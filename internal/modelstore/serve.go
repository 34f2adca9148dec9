package modelstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const (
	// sendTimeout ends a stream whose reader takes less than a chunk in this time.
	sendTimeout = 5 * time.Minute
	// turnJitter gives the streams that wait for one Meter an equal chance.
	turnJitter = 5 * time.Millisecond
)

// Handler serves the store's models, and its downloads as far as they have come. Its owner decides who may call it.
func (s *Store) Handler(pace Pace) http.Handler {
	mux := http.NewServeMux()
	handle := func(name string, serve func(http.ResponseWriter, *http.Request, *entry, *manifest) error) {
		mux.HandleFunc("GET "+PathPrefix+"{digest}/"+name, func(w http.ResponseWriter, r *http.Request) {
			e, m, err := s.requested(r)
			if err == nil {
				err = serve(w, r, e, m)
			}
			if err != nil {
				rpc.WriteError(w, err)
			}
		})
	}
	handle("manifest", serveManifest)
	handle("chunks", func(w http.ResponseWriter, r *http.Request, e *entry, m *manifest) error {
		return (&sender{s: s, e: e, m: m, w: w, r: r, pace: pace}).serve()
	})
	return mux
}

func (s *Store) requested(r *http.Request) (*entry, *manifest, error) {
	var digest plan.Digest
	if err := digest.UnmarshalText([]byte(r.PathValue("digest"))); err != nil {
		return nil, nil, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	var patience time.Duration
	if willWait(r) {
		patience = s.times.grace
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	for {
		_, same := s.begun.Get()
		e := s.lookup(digest)
		if e != nil {
			if m := e.manifest(); m != nil {
				return e, m, nil
			}
		}
		select {
		case <-same.Done():
		case <-ctx.Done():
			if e != nil && willWait(r) {
				if o, _ := e.offer(0, 0); o.Coming {
					return nil, nil, rpc.Errorf(http.StatusTooEarly, "it has yet to get the manifest")
				}
			}
			return nil, nil, rpc.Errorf(http.StatusNotFound, "it does not have the model")
		}
	}
}

func willWait(r *http.Request) bool { return r.URL.Query().Get("wait") == "true" }

// number reads a parameter that must lie between least and most.
func number(name, text string, least, most int) (int, error) {
	n, err := strconv.Atoi(text)
	if err != nil || n < least || n > most {
		return 0, rpc.Errorf(http.StatusBadRequest, "%s must be a number from %d to %d", name, least, most)
	}
	return n, nil
}

func serveManifest(w http.ResponseWriter, _ *http.Request, _ *entry, m *manifest) error {
	w.Header().Set("Content-Type", "application/json")
	_ = send(w, m.raw) // a caller that has gone away will ask again
	return nil
}

// readSpans returns what a request for chunks asks for.
func readSpans(query url.Values, m *manifest) (spans []span, err error) {
	froms, tos := query["from"], query["to"]
	if len(froms) == 0 || len(froms) != len(tos) {
		return nil, rpc.Errorf(http.StatusBadRequest, "from and to must come in pairs")
	}
	var from, to int
	for i := range froms {
		if from, err = number("from", froms[i], to, len(m.chunks)-1); err != nil {
			return nil, err
		}
		if to, err = number("to", tos[i], from+1, len(m.chunks)); err != nil {
			return nil, err
		}
		for chunk := from; chunk < to; chunk++ {
			spans = append(spans, span{chunk, 0, m.chunks[chunk].Len})
		}
	}
	first, last := &spans[0], &spans[len(spans)-1]
	if first.from, err = number("skip", query.Get("skip"), 0, first.to-1); err != nil {
		return nil, err
	}
	trim, err := number("trim", cmp.Or(query.Get("trim"), "0"), 0, last.to-last.from-1)
	last.to -= trim
	return spans, err
}

// sender is the serving end of a stream.
type sender struct {
	s    *Store
	e    *entry
	m    *manifest
	w    http.ResponseWriter
	r    *http.Request
	pace Pace
	// nextBeat is when the reader should next hear of a wait.
	nextBeat time.Time
}

func (out *sender) serve() error {
	spans, err := readSpans(out.r.URL.Query(), out.m)
	if err != nil {
		return err
	}
	// A model takes thousands of requests, and its reader needs neither header.
	out.w.Header()["Content-Type"], out.w.Header()["Date"] = nil, nil
	if out.sendSpans(spans) != nil {
		_ = send(out.w, []byte{frameEnd})
	}
	return nil
}

func (out *sender) sendSpans(spans []span) error {
	buf := takeBuffer(1 + out.m.longest)
	defer buffers.Put(buf)
	for i, s := range spans {
		if err := out.await(s); err != nil {
			return err
		}
		if err := out.e.readToSend(out.m, s, (*buf)[1:]); err != nil {
			return err
		}
		frame := (*buf)[s.from : 1+s.to]
		frame[0] = frameChunk // the byte before those to send
		if i == len(spans)-1 {
			return write(out.w, frame) // it leaves together with the end of the answer
		}
		if err := send(out.w, frame); err != nil {
			return err
		}
	}
	return nil
}

// await returns nil once the span is on the disk and may be sent. Until then it tells the reader why nothing comes.
func (out *sender) await(s span) error {
	for ctx := out.r.Context(); ctx.Err() == nil; {
		o, changed := out.e.offer(s.chunk, s.chunk+1)
		wait := out.s.times.beat
		if o.Next > s.chunk {
			wait, changed = out.pace.admit(out.r, out.m.model.Digest, s.to-s.from), nil
		} else if !o.Coming || !willWait(out.r) {
			return errNotComing
		}
		if wait == 0 {
			return nil
		}
		if !time.Now().Before(out.nextBeat) {
			tell := send
			if o.Next > s.chunk && out.nextBeat.IsZero() {
				// A reader sets its window by an answer's first byte, so a wait for a cap must hold that back as a queue would.
				tell = write
			}
			// A reader of release 5 stays with any source that says it waits, and leaves one that is just slow.
			if limit := out.e.strain.limit.Load(); limit == 0 || o.Next > s.chunk || out.r.URL.Query().Has("limit") {
				if err := tell(out.w, waitFrame(limit)); err != nil {
					return err
				}
			}
			out.nextBeat = time.Now().Add(out.s.times.beat)
		}
		select {
		case <-changed:
		case <-time.After(min(wait+rand.N(turnJitter), time.Until(out.nextBeat))):
		case <-ctx.Done():
		}
	}
	return out.r.Context().Err()
}

func write(w http.ResponseWriter, data []byte) error {
	// Without a deadline, TCP still ends the stream of a dead reader.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendTimeout))
	_, err := w.Write(data)
	return err
}

func send(w http.ResponseWriter, data []byte) error {
	if err := write(w, data); err != nil {
		return err
	}
	return http.NewResponseController(w).Flush()
}
