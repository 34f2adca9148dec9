package rpc

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	json "github.com/go-json-experiment/json/v1" // encoding/json's rules in half the time

	"kestrel/internal/pki"
)

// streamProtocol is what a stream's HTTP/1.1 connection is upgraded to: one line of JSON for each frame, both ways.
const streamProtocol = "kestrel-stream"

// streamSilence is how long a stream's questions may all go unanswered before its connection counts as dead.
const streamSilence = MaxPollWait + 10*time.Second

var errSilent = errors.New("the connection has gone silent")

// frame is a question, or the answer to the question of the same number.
type frame[T any] struct {
	Number  uint64 `json:"n"`
	Body    T      `json:"body,omitzero"`
	Refusal string `json:"refusal,omitempty"`
}

func writeFrame[T any](w io.Writer, f frame[T]) error { return json.NewEncoder(w).Encode(f) }

// numberOf reads a frame's number, which comes first, and leaves the rest unread.
func numberOf(line []byte) (number uint64, _ error) {
	_, err := fmt.Fscanf(bytes.NewReader(line), `{"n":%d`, &number)
	return number, err
}

// readFrames hands on each frame until the connection fails, and returns why it did.
func readFrames[T any](r io.Reader, each func(frame[T])) error {
	return readLines(r, func(line []byte) error {
		var f frame[T]
		err := json.Unmarshal(line, &f)
		if err == nil {
			each(f)
		}
		return err
	})
}

// readLines hands on each frame's line until that or the connection fails, and returns why it did.
func readLines(r io.Reader, each func(line []byte) error) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxMessage)
	// When a read fails, the scanner hands on the start of a line.
	for lines.Scan() && lines.Err() == nil {
		if err := each(lines.Bytes()); err != nil {
			return err
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// Stream asks one question after another on one connection, and each takes the place of the one before. It suits a long
// poll that is often dropped: that costs no message, and a question costs a fraction of an HTTP request.
// One goroutine at a time may use it.
type Stream[In, Out any] struct {
	// Linger is how much longer than usual to keep a connection that is silent. Set it before the first question.
	Linger time.Duration
	// Pushed, if it is set by then too, gets the JSON of what an Audience sends. No answer is read until it returns.
	Pushed func(body []byte)

	life       context.Context
	client     *http.Client
	addr, path string
	asked      uint64
	conn       *streamConn
	sender     pki.Name
}

// NewStream returns a stream to the path at addr, which connects when it needs to until ctx ends.
// The client must speak HTTP/1.1. Call Close when done.
func NewStream[In, Out any](ctx context.Context, client *http.Client, addr, path string) *Stream[In, Out] {
	return &Stream[In, Out]{life: ctx, client: client, addr: addr, path: path}
}

type streamConn struct {
	io.Writer
	open  context.Context
	close context.CancelCauseFunc
	// answers holds the newest answer, since nobody waits for an older one. It is decoded only if it is still wanted:
	// a node hears all news from two agents, and drops its other poll as soon as one has answered.
	answers chan []byte
	// silence runs while waiting, which is from a question until any answer is seen.
	silence *time.Timer
	waiting bool
	reader  sync.WaitGroup
}

// Ask sends a question and waits for its answer. When ctx ends, the answer is never read.
// If that was a deadline, and there is no Linger, the connection goes too: one that was cut for long may take minutes to notice that it is back.
func (s *Stream[In, Out]) Ask(ctx context.Context, in In) (out Out, err error) {
	if s.conn == nil || s.conn.open.Err() != nil {
		if err := s.connect(); err != nil {
			return out, err
		}
	}
	c := s.conn
	if !c.waiting {
		c.silence.Reset(streamSilence + s.Linger)
	}
	s.asked, c.waiting = s.asked+1, true
	if err := writeFrame(c, frame[In]{Number: s.asked, Body: in}); err != nil {
		c.close(err)
	}
	for {
		select {
		case line := <-c.answers:
			if number, err := numberOf(line); err == nil && number != s.asked || ctx.Err() != nil {
				c.silence.Reset(streamSilence + s.Linger)
				continue
			}
			c.waiting = false
			c.silence.Stop()
			var answer frame[Out]
			if err := json.Unmarshal(line, &answer); err != nil {
				c.close(err)
				return out, err
			}
			if answer.Refusal != "" {
				return out, errors.New(answer.Refusal)
			}
			return answer.Body, nil
		case <-c.open.Done():
			return out, context.Cause(c.open)
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) && s.Linger == 0 {
				c.close(errSilent)
			}
			return out, ctx.Err()
		}
	}
}

// connect outlasts the question that it is for, or a caller whose questions change quickly would never get through.
func (s *Stream[In, Out]) connect() error {
	if s.conn != nil && os.IsTimeout(context.Cause(s.conn.open)) {
		// A firewall that has forgotten this connection has forgotten the idle ones too, and each would cost the same wait.
		s.client.CloseIdleConnections()
	}
	s.Close()
	ctx, cancel := context.WithTimeout(s.life, connectTimeout+s.Linger)
	defer cancel()
	req, err := newPost(ctx, s.addr, s.path, nil)
	if err != nil {
		return err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", streamProtocol)
	if s.Pushed != nil {
		req.Header.Set(headerTakesPushes, "1")
	}
	resp, err := s.client.Do(req)
	if err != nil {
		return err
	}
	w, writable := resp.Body.(io.Writer)
	if resp.StatusCode != http.StatusSwitchingProtocols || !writable {
		defer resp.Body.Close()
		return ReadError(resp)
	}
	c := &streamConn{Writer: w, answers: make(chan []byte, 1)}
	c.open, c.close = context.WithCancelCause(s.life)
	c.silence = time.AfterFunc(streamSilence+s.Linger, func() { c.close(errSilent) })
	context.AfterFunc(c.open, func() { _ = resp.Body.Close() })
	c.reader.Go(func() {
		defer c.silence.Stop()
		c.close(readLines(resp.Body, func(line []byte) error {
			if body, pushed := bytes.CutPrefix(line, []byte(pushPrefix)); pushed && s.Pushed != nil {
				s.Pushed(bytes.TrimSuffix(body, []byte("}")))
				return nil
			}
			select {
			case <-c.answers:
			default:
			}
			c.answers <- bytes.Clone(line)
			return nil
		}))
	})
	s.conn, s.sender = c, Sender(resp)
	return nil
}

// Sender returns the machine that gave the answer which Ask has just returned.
func (s *Stream[In, Out]) Sender() pki.Name { return s.sender }

// Close ends the connection, if there is one.
func (s *Stream[In, Out]) Close() {
	if s.conn != nil {
		s.conn.close(nil)
		s.conn.reader.Wait()
		s.conn = nil
	}
}

// HandleStream serves the other end of a Stream. A call of serve ends when the next question comes, and only then does
// the next begin, so questions are heard in order. A caller is admitted once, and stays until its request's context ends.
func HandleStream[In, Out any](serve func(ctx context.Context, from pki.Name, in In) (Out, error)) http.Handler {
	return HandleStreamIn(&Audience{}, serve)
}

// HandleStreamIn is HandleStream, and has each stream that takes pushes join the audience.
func HandleStreamIn[In, Out any](audience *Audience, serve func(ctx context.Context, from pki.Name, in In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != streamProtocol {
			WriteError(w, Errorf(http.StatusUpgradeRequired, "this call needs an HTTP/1.1 upgrade to %s", streamProtocol))
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			WriteError(w, err)
			return
		}
		defer context.AfterFunc(r.Context(), func() { _ = conn.Close() })()
		// A caller that has gone away shows in the first read.
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", streamProtocol)
		from, drop := pki.Peer(r.TLS), func() {}
		if TakesPushes(r) {
			defer audience.join(from.ID, conn)()
		}
		var answering sync.WaitGroup
		_ = readFrames(buffered, func(question frame[In]) {
			drop()
			answering.Wait()
			ctx, cancel := context.WithCancel(r.Context())
			if drop = cancel; ctx.Err() == nil {
				answering.Go(func() {
					defer survivePanic(r, func() { _ = conn.Close() })
					answerFrame(ctx, conn, question.Number, func() (Out, error) { return serve(ctx, from, question.Body) })
				})
			}
		})
		drop()
		_ = conn.Close()
		answering.Wait()
	})
}

func answerFrame[Out any](ctx context.Context, w io.Writer, number uint64, serve func() (Out, error)) {
	out, err := serve()
	answer := frame[Out]{Number: number, Body: out}
	if err != nil {
		answer = frame[Out]{Number: number, Refusal: err.Error()}
	}
	if ctx.Err() == nil {
		_ = writeFrame(w, answer) // the read fails too
	}
}
