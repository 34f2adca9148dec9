package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"io"
	"net/http"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// The calls between replicas carry whole logs, so they are gob, which has neither JSON's base64 nor wire's size limit.
const (
	reportPath  = PathPrefix + "v1/report"
	logPath     = PathPrefix + "v1/log"
	invitePath  = PathPrefix + "v1/invite"
	prolongPath = PathPrefix + "v1/prolong"
	streamPath  = PathPrefix + "v1/stream"
)

const (
	// silenceLimit is how long a connection may make no progress before it is dropped.
	silenceLimit = 2 * time.Second
	// callBackLimit is for a call that checks who has called, and so must end well within that one.
	callBackLimit = silenceLimit / 2
	// transferSilenceLimit is the same for a call that carries a log, and may first wait for a commit.
	transferSilenceLimit = 5 * time.Second
)

type reportRequest struct {
	Nonce uint64
	// To and Size are what the caller's list of replicas says, which must agree with the callee's.
	To, Size int
	Pause    pause
	// CallsBack marks the call by which a replica checks who has called it.
	CallsBack bool
}

type logRequest struct {
	// Reported is the report that the caller's decision rests on.
	Reported report
	// Mark asks for a new entry to be committed first.
	Mark bool
	// Snapshot is the hash of the snapshot that the caller has already.
	Snapshot [sha256.Size]byte
}

type logAnswer struct {
	Log image
	// SameSnapshot says that the snapshot's bytes are left out.
	SameSnapshot bool
}

// invitation starts a replica in a new history without the boot rule. That is safe for a process that was alive before
// the history began and has not run in it, since it can have forgotten no promise.
type invitation struct {
	// Pause is the ID of the override's pause, which only such a process can be in.
	Pause uint64
	Log   image
}

// Handler serves the other replicas' calls. It admits only HQ certificates. Do not wrap it in a timeout or body limit.
func (r *Replica) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+reportPath, handle(r.serveReport))
	mux.Handle("POST "+logPath, handle(r.serveLog))
	mux.Handle("POST "+invitePath, handle(r.serveInvitation))
	mux.Handle("POST "+prolongPath, handle(r.serveProlong))
	mux.HandleFunc("POST "+streamPath, r.serveStream)
	return rpc.Only(mux, pki.HQ)
}

func (r *Replica) serveReport(ctx context.Context, from int, in reportRequest) (report, error) {
	if in.To != r.self || in.Size != r.size() || from == r.self || from < 1 || from > r.size() {
		return report{}, rpc.Errorf(http.StatusConflict, "this is %s of %d, and %s expects %s of %d; give every replica the same list",
			names(r.self), r.size(), names(from), names(in.To), in.Size)
	}
	if in.CallsBack {
		return report{Number: r.self, Nonce: r.nonce}, nil
	}
	if err := r.checkCaller(ctx, from, in); err != nil {
		return report{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.session != nil && r.peerNonces[from] != in.Nonce {
		// The open connections lead to its last process, which may have lost power without closing them.
		for _, l := range r.session.links[from] {
			l.redial()
		}
	}
	r.peerNonces[from] = in.Nonce
	r.takePause(in.Pause)
	return r.report(), nil
}

func (r *Replica) serveLog(ctx context.Context, _ int, in logRequest) (logAnswer, error) {
	if in.Mark {
		// The mark is appended after the caller began to boot, so no acknowledgement from its last life covers it,
		// and it runs no Raft until it has the answer. The majority that commits the mark is one without it.
		ctx, cancel := context.WithTimeout(ctx, transferSilenceLimit)
		defer cancel()
		leadership, changed := r.Leader()
		if !leadership.Self {
			return logAnswer{}, errors.New("it no longer leads")
		}
		ctx, cancel = clock.Until(ctx, changed) // a deposed leader would only keep the caller from asking the others
		defer cancel()
		if _, _, err := r.commit(ctx, kindMark, nil); err != nil {
			return logAnswer{}, err
		}
	}
	r.mu.Lock()
	answer := logAnswer{Log: r.image()}
	r.mu.Unlock()
	if in.Reported.Nonce != r.nonce || in.Reported.History != answer.Log.History || answer.Log.last().compare(in.Reported.Last) < 0 {
		return logAnswer{}, errors.New("the log is no longer the one reported")
	}
	if sha256.Sum256(answer.Log.Snapshot.Data) == in.Snapshot {
		answer.Log.Snapshot.Data, answer.SameSnapshot = nil, true
	}
	return answer, nil
}

func (r *Replica) serveInvitation(_ context.Context, _ int, in invitation) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	number := in.Log.History.Number
	if in.Pause != r.pausedBy || !r.paused() || number <= max(r.newest, r.invited.Log.History.Number) {
		return false, errors.New("it has restarted or gone on, or has taken this or a later override")
	}
	r.invited = in
	r.interrupt(errNewHistory)
	return true, nil
}

func handle[In, Out any](serve func(ctx context.Context, from int, in In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		control := http.NewResponseController(w)
		// Without the deadline, an invitation held up in a cut link could arrive any time later.
		extend := func() { _ = control.SetReadDeadline(time.Now().Add(2 * transferSilenceLimit)) }
		extend()
		var in In
		if err := gob.NewDecoder(progress{req.Body, extend}).Decode(&in); err != nil {
			rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "read request: %v", err))
			return
		}
		out, err := serve(req.Context(), pki.Peer(req.TLS).Number(), in)
		if err != nil {
			rpc.WriteError(w, err)
			return
		}
		_ = gob.NewEncoder(w).Encode(out) // a caller that has gone away will ask again
	})
}

// call makes one call to a peer. It may take any time, but fails when no byte has moved for the limit.
func call[Out any](ctx context.Context, r *Replica, peer int, path string, in any, limit time.Duration) (Out, error) {
	var out Out
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(in); err != nil {
		return out, err
	}
	err := r.post(ctx, peer, path, nil, &body, limit, func(answer io.Reader) error {
		if err := gob.NewDecoder(answer).Decode(&out); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, answer) // a connection is reused only after a whole answer
		return err
	})
	return out, err
}

// post sends the body and gives the answer to read. Progress is the answer's bytes, and a finite body's too.
func (r *Replica) post(ctx context.Context, peer int, path string, header http.Header, body io.Reader, limit time.Duration,
	read func(io.Reader) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(limit, cancel)
	defer watchdog.Stop()
	feed := func() { watchdog.Reset(limit) }
	if pipe, endless := body.(*io.PipeReader); endless {
		// Buffers go on taking a stream's pings long after its peer has frozen, so those prove nothing.
		context.AfterFunc(ctx, func() { _ = pipe.Close() })
	} else {
		body = progress{body, feed}
	}
	req, err := http.NewRequestWithContext(rpc.Expect(ctx, pki.ReplicaName(peer)), http.MethodPost, "https://"+r.addrs[peer-1]+path, body)
	if err != nil {
		return err
	}
	if header != nil {
		req.Header = header
	}
	resp, err := rpc.Send(r.client, req)
	if errors.Is(err, pki.ErrStranger) {
		r.client.CloseIdleConnections() // or that one would stay in use after the address is put right
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return read(progress{resp.Body, feed})
}

// progress calls moved whenever bytes have been read.
type progress struct {
	io.Reader
	moved func()
}

func (p progress) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b)
	if n > 0 {
		p.moved()
	}
	return n, err
}
