package modelstore

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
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
	handle("offer", s.serveOffer)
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
	if r.URL.Query().Get("wait") == "true" {
		patience = s.timing.grace
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	for {
		_, same := s.begun.Get()
		if e := s.lookup(digest); e != nil {
			if m := e.manifest(); m != nil {
				return e, m, nil
			}
		}
		select {
		case <-same.Done():
		case <-ctx.Done():
			return nil, nil, rpc.Errorf(http.StatusNotFound, "it does not have the model")
		}
	}
}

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

func (s *Store) serveOffer(w http.ResponseWriter, r *http.Request, e *entry, m *manifest) error {
	from, err := number("from", r.URL.Query().Get("from"), 0, len(m.chunks))
	if err != nil {
		return err
	}
	o, _ := e.offer(s.id, from, len(m.chunks))
	rpc.WriteJSON(w, http.StatusOK, o)
	return nil
}

func readRuns(query url.Values, m *manifest) (runs []run, skip int, err error) {
	froms, tos := query["from"], query["to"]
	if len(froms) == 0 || len(froms) != len(tos) {
		return nil, 0, rpc.Errorf(http.StatusBadRequest, "from and to must come in pairs")
	}
	var r run
	for i := range froms {
		if r.from, err = number("from", froms[i], r.to, len(m.chunks)-1); err != nil {
			return nil, 0, err
		}
		if r.to, err = number("to", tos[i], r.from+1, len(m.chunks)); err != nil {
			return nil, 0, err
		}
		runs = append(runs, r)
	}
	skip, err = number("skip", query.Get("skip"), 0, m.chunks[runs[0].from].Len-1)
	return runs, skip, err
}

// sender is the serving end of a stream.
type sender struct {
	s    *Store
	e    *entry
	m    *manifest
	w    http.ResponseWriter
	r    *http.Request
	pace Pace
	// told is the last chain sent, and nextBeat is when the reader should next hear of a wait.
	told     chain
	nextBeat time.Time
}

func (out *sender) serve() error {
	runs, skip, err := readRuns(out.r.URL.Query(), out.m)
	if err != nil {
		return err
	}
	out.w.Header().Set("Content-Type", "application/octet-stream")
	if out.sendRuns(runs, skip) != nil {
		_ = send(out.w, []byte{frameEnd})
	}
	return nil
}

func (out *sender) sendRuns(runs []run, skip int) error {
	buf := make([]byte, 1+out.m.longest)
	for _, r := range runs {
		for i := r.from; i < r.to; i, skip = i+1, 0 {
			if err := out.await(i); err != nil {
				return err
			}
			data, err := out.e.readToSend(out.m, i, buf[1:])
			if err != nil {
				return err
			}
			buf[skip] = frameChunk // the byte before those to send
			if err := send(out.w, buf[skip:1+len(data)]); err != nil {
				return err
			}
		}
	}
	return nil
}

// await returns nil once chunk i is on the disk and may be sent. Until then it tells the reader why nothing comes.
func (out *sender) await(i int) error {
	for ctx := out.r.Context(); ctx.Err() == nil; {
		o, changed := out.e.offer(out.s.id, i, i+1)
		news := !slices.Equal(o.Via, out.told)
		out.told = o.Via
		wait := out.s.timing.beat
		if o.Next > i {
			wait, changed = out.pace.admit(out.r, out.m.model.Digest, out.m.chunks[i].Len), nil
		} else if !o.Coming {
			return errNotComing
		}
		switch {
		case wait == 0 && news:
			return send(out.w, appendChain(nil, frameVia, o.Via))
		case wait == 0:
			return nil
		case news || !time.Now().Before(out.nextBeat):
			if err := send(out.w, appendChain(nil, frameWait, o.Via)); err != nil {
				return err
			}
			out.nextBeat = time.Now().Add(out.s.timing.beat)
		}
		select {
		case <-changed:
		case <-time.After(min(wait+rand.N(turnJitter), time.Until(out.nextBeat))):
		case <-ctx.Done():
		}
	}
	return out.r.Context().Err()
}

func send(w http.ResponseWriter, data []byte) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(sendTimeout)) // without it, TCP still ends the stream of a dead reader
	if _, err := w.Write(data); err != nil {
		return err
	}
	return control.Flush()
}
