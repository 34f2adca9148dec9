package hq

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

const (
	// smallBody is more than any request needs that carries no file. A small one, such as a rollback, never waits for another.
	smallBody = 64 << 10
	// maxLargeBodies leaves room for the copies that a client sends through each of five replicas.
	maxLargeBodies = 8
)

// bodies bounds the memory that JSON requests take, however many there are and whoever sends them.
type bodies struct {
	large atomic.Int32
	// parsing admits one large body at a time, since parsing a file takes a hundred times its size.
	parsing sync.Mutex
}

// serve reads the request's body, and calls next unless it has refused it.
func (b *bodies) serve(w http.ResponseWriter, r *http.Request, next func(body []byte)) {
	source := rpc.Patient(w, http.MaxBytesReader(w, r.Body, api.MaxBody), api.MaxStall)
	var body bytes.Buffer
	_, err := body.ReadFrom(io.LimitReader(source, smallBody+1))
	if err == nil && body.Len() > smallBody {
		defer b.large.Add(-1)
		if b.large.Add(1) > maxLargeBodies {
			rpc.WriteError(w, rpc.Errorf(http.StatusServiceUnavailable, "this replica is busy with %d large requests: try again", maxLargeBodies))
			return
		}
		_, err = body.ReadFrom(source)
	}
	_, tooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case tooLarge:
		rpc.WriteError(w, rpc.Errorf(http.StatusRequestEntityTooLarge, "the request is larger than the limit of %d MiB", api.MaxBody>>20))
	case err != nil:
		rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "read the request: %v", err))
	case tooManyValues(body.Bytes()):
		rpc.WriteError(w, rpc.Errorf(http.StatusRequestEntityTooLarge, "the request holds more than the limit of %d values", api.MaxValues))
	default:
		next(body.Bytes())
	}
}

// parse runs the work on a body when its turn has come.
func (b *bodies) parse(body []byte, work func()) {
	if len(body) > smallBody {
		b.parsing.Lock()
		defer b.parsing.Unlock()
	}
	work()
}

// tooManyValues counts without keeping anything. Malformed JSON is left to the decoder, which names the fault.
func tooManyValues(body []byte) bool {
	if len(body) <= api.MaxValues {
		return false
	}
	tokens := json.NewDecoder(bytes.NewReader(body))
	tokens.UseNumber()
	for range api.MaxValues + 1 {
		if _, err := tokens.Token(); err != nil {
			return false
		}
	}
	return true
}
