package store

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/wire"
)

// sendTimeout ends a stream whose reader takes less than a chunk in this time.
const sendTimeout = 5 * time.Minute

// Handler serves the store's models, and its downloads as far as they have come. Its owner decides who may call it.
func (s *Store) Handler() http.Handler {
	mux := http.NewServeMux()
	handle := func(name string, serve func(http.ResponseWriter, *http.Request, *entry, *manifest) error) {
		mux.HandleFunc("GET "+PathPrefix+"{digest}/"+name, func(w http.ResponseWriter, r *http.Request) {
			e, m, err := s.requested(r)
			if err == nil {
				err = serve(w, r, e, m)
			}
			if err != nil {
				wire.WriteError(w, err)
			}
		})
	}
	handle("manifest", serveManifest)
	handle("offer", s.serveOffer)
	handle("chunks", s.serveChunks)
	return mux
}

func (s *Store) requested(r *http.Request) (*entry, *manifest, error) {
	var digest plan.Digest
	if err := digest.UnmarshalText([]byte(r.PathValue("digest"))); err != nil {
		return nil, nil, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if e := s.lookup(digest); e != nil {
		if m := e.manifest(); m != nil {
			return e, m, nil
		}
	}
	return nil, nil, wire.Errorf(http.StatusNotFound, "it does not have the model")
}

// number reads a parameter that must lie between least and most.
func number(r *http.Request, name string, least, most int) (int, error) {
	n, err := strconv.Atoi(r.URL.Query().Get(name))
	if err != nil || n < least || n > most {
		return 0, wire.Errorf(http.StatusBadRequest, "%s must be a number from %d to %d", name, least, most)
	}
	return n, nil
}

func serveManifest(w http.ResponseWriter, _ *http.Request, _ *entry, m *manifest) error {
	w.Header().Set("Content-Type", "application/json")
	_ = send(w, m.raw) // a caller that has gone away will ask again
	return nil
}

func (s *Store) serveOffer(w http.ResponseWriter, r *http.Request, e *entry, m *manifest) error {
	from, err := number(r, "from", 0, len(m.chunks))
	if err != nil {
		return err
	}
	o, _ := e.offer(s.id, from, len(m.chunks))
	wire.WriteJSON(w, http.StatusOK, o)
	return nil
}

func (s *Store) serveChunks(w http.ResponseWriter, r *http.Request, e *entry, m *manifest) error {
	from, err := number(r, "from", 0, len(m.chunks)-1)
	if err != nil {
		return err
	}
	to, err := number(r, "to", from+1, len(m.chunks))
	if err != nil {
		return err
	}
	skip, err := number(r, "skip", 0, m.chunks[from].Len-1)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	out := sender{s: s, e: e, w: w}
	buf := make([]byte, 1+m.longest)
	for i := from; i < to; i, skip = i+1, 0 {
		var data []byte
		if err = out.await(r.Context(), i); err == nil {
			data, err = e.read(m, i, buf[1:])
		}
		if err == nil {
			buf[skip] = frameChunk // the byte before those to send
			err = send(w, buf[skip:1+len(data)])
		}
		if err != nil {
			_ = send(w, []byte{frameEnd})
			break
		}
	}
	return nil
}

// sender is the serving end of a stream.
type sender struct {
	s *Store
	e *entry
	w http.ResponseWriter
	// told is the last chain sent.
	told chain
}

// await returns nil once chunk i is on the disk. Until then it tells the reader why nothing comes.
func (out *sender) await(ctx context.Context, i int) error {
	var nextBeat time.Time
	for {
		o, changed := out.e.offer(out.s.id, i, i+1)
		held, news := o.Next > i, !slices.Equal(o.Via, out.told)
		out.told = o.Via
		switch {
		case held && news:
			return send(out.w, appendChain(nil, frameVia, o.Via))
		case held:
			return nil
		case !o.Coming:
			return errNotComing
		case news || !time.Now().Before(nextBeat):
			if err := send(out.w, appendChain(nil, frameWait, o.Via)); err != nil {
				return err
			}
			nextBeat = time.Now().Add(out.s.timing.beat)
		}
		select {
		case <-changed:
		case <-time.After(time.Until(nextBeat)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func send(w http.ResponseWriter, data []byte) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(sendTimeout)) // without it, TCP still ends the stream of a dead reader
	if _, err := w.Write(data); err != nil {
		return err
	}
	return control.Flush()
}
