// Package rpc holds the messages that pass between roles, and the ways in which they are sent and served:
// JSON over HTTP with mutual TLS, as single calls or on a Stream. Readers ignore unknown fields, so that releases can be mixed.
package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"kestrel/internal/pki"
)

// MaxPollWait is the longest that a server holds a long poll before it answers with nothing new.
const MaxPollWait = 20 * time.Second

// maxMessage bounds the memory that one peer can make another spend.
const maxMessage = 64 << 20

// Error is a refusal with an HTTP status. Its body is {"error": "..."}.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns a refusal with the given HTTP status.
func Errorf(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// Call posts in to the path at addr (host:port) and decodes the answer. A refusal comes back as an *Error.
// The call must be harmless to repeat.
func Call[Out any](ctx context.Context, client *http.Client, addr, path string, in any) (Out, error) {
	out, _, err := CallNamed[Out](ctx, client, addr, path, in)
	return out, err
}

// CallNamed is Call, and also returns the answer's Sender.
func CallNamed[Out any](ctx context.Context, client *http.Client, addr, path string, in any) (out Out, sender pki.Name, _ error) {
	body, err := json.Marshal(in)
	if err != nil {
		return out, pki.Name{}, err
	}
	req, err := newPost(ctx, addr, path, body)
	if err != nil {
		return out, pki.Name{}, err
	}
	answer, err := Send(client, req)
	if err != nil {
		return out, pki.Name{}, err
	}
	defer answer.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(answer.Body, maxMessage)); err != nil {
		return out, pki.Name{}, err
	}
	if err := json.Unmarshal(body, &out); err != nil {
		return out, pki.Name{}, err
	}
	return out, Sender(answer), nil
}

// Open is SendAs for JSON, and returns only the answer's body.
func Open(ctx context.Context, client *http.Client, token, method, addr, path string, body []byte) (io.ReadCloser, error) {
	resp, err := SendAs(ctx, client, token, method, addr, path, "application/json", body)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// SendAs is Send for a call with a bearer token.
func SendAs(ctx context.Context, client *http.Client, token, method, addr, path, contentType string, body []byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+token)
	req.Header.Set("Content-Type", contentType)
	return Send(client, req)
}

// Send returns a 200 as it comes, for the caller to close. Any other answer comes back as an *Error.
func Send(client *http.Client, req *http.Request) (*http.Response, error) {
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	if err := checkSender(req.Context(), resp); err != nil {
		_ = resp.Body.Close()
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		return nil, ReadError(resp)
	}
	return resp, nil
}

func newPost(ctx context.Context, addr, path string, body []byte) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, bytes.NewReader(body))
	if err == nil {
		// This sends no header. It makes net/http try another connection if an idle one turns out to be dead,
		// as all are that lead to a machine which has lost power and come back.
		req.Header["Idempotency-Key"] = nil
	}
	return req, err
}

// isCall reports whether Call has made the request, so that its answer is one message.
func isCall(req *http.Request) bool {
	key, posted := req.Header["Idempotency-Key"]
	return posted && key == nil && req.Header.Get("Upgrade") == ""
}

// ReadError returns the refusal in a response.
func ReadError(resp *http.Response) error {
	refusal := &Error{Status: resp.StatusCode}
	if json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(refusal) != nil || refusal.Message == "" {
		refusal.Message = resp.Status
	}
	return refusal
}

// Only admits the requests of machines that have one of the roles.
func Only(next http.Handler, roles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.Contains(roles, pki.Peer(r.TLS).Role) {
			WriteError(w, Errorf(http.StatusForbidden, "this call needs the certificate of one of these roles: %v", roles))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Handle serves the other end of Call. The caller's name is zero if it showed no certificate.
func Handle[In, Out any](serve func(ctx context.Context, from pki.Name, in In) (Out, error)) http.Handler {
	return HandleUpTo(maxMessage, serve)
}

// HandleUpTo is Handle for a request of up to limit bytes.
func HandleUpTo[In, Out any](limit int64, serve func(ctx context.Context, from pki.Name, in In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in In
		// This decoder follows the rules of encoding/json in less than half the time, which HQ's leader needs for the reports.
		if err := jsonv2.UnmarshalRead(http.MaxBytesReader(w, r.Body, limit), &in, jsonv1.DefaultOptionsV1()); err != nil {
			WriteError(w, Errorf(http.StatusBadRequest, "read request: %v", err))
			return
		}
		out, err := serve(r.Context(), pki.Peer(r.TLS), in)
		if err != nil {
			WriteError(w, err)
			return
		}
		WriteJSON(w, http.StatusOK, out)
	})
}

// maxSmall bounds a call that holds only a few names. Decoding JSON can take fifty times its size.
const maxSmall = 1 << 20

// Small refuses a call of over 1 MiB, for a handler that never needs more.
func Small(next http.Handler) http.Handler { return http.MaxBytesHandler(next, maxSmall) }

// WriteError answers with the error. One that is no *Error becomes a 503, which tells the caller to try again.
func WriteError(w http.ResponseWriter, err error) {
	WriteJSON(w, cmp.Or(StatusOf(err), http.StatusServiceUnavailable), Error{Message: err.Error()})
}

// StatusOf returns the HTTP status of a refusal, and zero for any other error.
func StatusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}

// IsRefusal reports whether a server has answered that the fault is the caller's.
func IsRefusal(err error) bool {
	status := StatusOf(err)
	return status != 0 && status < http.StatusInternalServerError
}

// WriteJSON answers with the value.
func WriteJSON(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(v) // a caller that has gone away will ask again
}
