package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"kestrel/internal/pki"
)

// echo serves a stream that repeats each question. It holds "hold" until that is replaced, refuses "refuse",
// and panics at "panic".
type echo struct {
	*httptest.Server
	heard       chan string
	connections atomic.Int64
}

func newEcho(t *testing.T) (*echo, *Stream[string, string]) {
	e := &echo{heard: make(chan string, 1000)}
	e.Server = httptest.NewUnstartedServer(HandleStream(func(ctx context.Context, _ pki.Name, in string) (string, error) {
		e.heard <- in
		switch in {
		case "hold":
			<-ctx.Done()
		case "refuse":
			return "", errors.New("not that")
		case "panic":
			panic("a bug")
		}
		return in, nil
	}))
	e.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			e.connections.Add(1)
		}
	}
	e.StartTLS()
	t.Cleanup(e.Close)
	stream := NewStream[string, string](t.Context(), e.Client(), e.Listener.Addr().String(), "/")
	t.Cleanup(stream.Close)
	return e, stream
}

func mustEcho(t *testing.T, stream *Stream[string, string], question string) {
	t.Helper()
	if answer, err := stream.Ask(t.Context(), question); answer != question || err != nil {
		t.Fatalf("asked %.20q, and got %.20q, %v", question, answer, err)
	}
}

func TestAStreamNeverReadsTheAnswerToADroppedQuestion(t *testing.T) {
	e, stream := newEcho(t)
	for range 100 {
		// The first is still held when it is dropped, and the answer to the second is on its way.
		for _, dropped := range []string{"hold", "stale"} {
			ctx, drop := context.WithCancel(t.Context())
			go func() {
				<-e.heard
				drop()
			}()
			if answer, err := stream.Ask(ctx, dropped); err == nil && answer != "stale" {
				t.Fatalf("asked %q, and got %q", dropped, answer)
			}
			<-ctx.Done()
		}
		mustEcho(t, stream, "fresh")
		<-e.heard
	}
	if n := e.connections.Load(); n != 1 {
		t.Errorf("dropping questions cost %d connections", n)
	}
}

func TestAStreamOutlivesARefusalAndCarriesLongFrames(t *testing.T) {
	e, stream := newEcho(t)
	if _, err := stream.Ask(t.Context(), "refuse"); err == nil || err.Error() != "not that" {
		t.Errorf("a refusal gives %v", err)
	}
	mustEcho(t, stream, strings.Repeat("two\nlines", 1<<17))
	if n := e.connections.Load(); n != 1 {
		t.Errorf("that took %d connections", n)
	}
}

func TestAStreamGivesUpAConnectionThatMissesADeadline(t *testing.T) {
	e, stream := newEcho(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := stream.Ask(ctx, "hold"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a held question gives %v", err)
	}
	mustEcho(t, stream, "again")
	if n := e.connections.Load(); n != 2 {
		t.Errorf("that took %d connections", n)
	}
}

func TestAPlainCallToAStreamIsRefused(t *testing.T) {
	e, _ := newEcho(t)
	if _, err := Call[string](t.Context(), e.Client(), e.Listener.Addr().String(), "/", "x"); StatusOf(err) != http.StatusUpgradeRequired {
		t.Errorf("it gives %v", err)
	}
}

func TestAPanicCostsOnlyItsQuestion(t *testing.T) {
	_, stream := newEcho(t)
	if _, err := stream.Ask(t.Context(), "panic"); err == nil {
		t.Error("it was answered")
	}
	mustEcho(t, stream, "again")
}

func TestAStreamThatBreaksWithinAFrameSaysWhy(t *testing.T) {
	torn := io.MultiReader(strings.NewReader(`{"n":1,"bo`), iotest.ErrReader(pki.ErrRevoked))
	if err := readFrames(torn, func(f frame[string]) { t.Errorf("read %v", f) }); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("it gives %v", err)
	}
}

// Whatever is read must be read alike in pieces of any size, and after it has been written again.
func FuzzReadFrames(f *testing.F) {
	for _, seed := range []string{
		`{"n":1,"body":"two\nlines"}` + "\n" + `{"n":2,"refusal":"no","later":[1]}` + "\r\n", `{"n":3,"body":"torn`, "null\n\n{}", `{"n":-1}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		read := func(r io.Reader) (frames []frame[string]) {
			if readFrames(r, func(f frame[string]) { frames = append(frames, f) }) == nil {
				t.Fatal("the stream ended for no reason")
			}
			return frames
		}
		frames := read(bytes.NewReader(raw))
		var written bytes.Buffer
		for _, f := range frames {
			if err := writeFrame(&written, f); err != nil {
				t.Fatal(err)
			}
		}
		for _, r := range []io.Reader{iotest.OneByteReader(bytes.NewReader(raw)), &written} {
			if again := read(r); !slices.Equal(again, frames) {
				t.Fatalf("read %v, and then %v", frames, again)
			}
		}
	})
}
