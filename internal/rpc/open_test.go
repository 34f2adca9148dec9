package rpc

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener without sockets, so that a test can let weeks pass.
type pipes struct {
	incoming chan net.Conn
	close    func()
}

func (p *pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.incoming; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *pipes) Close() error   { p.close(); return nil }
func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

// openPort returns a function that connects to a new open port.
func openPort(t *testing.T) (dial func() net.Conn) {
	p := &pipes{incoming: make(chan net.Conn)}
	p.close = sync.OnceFunc(func() { close(p.incoming) })
	go func() { _ = ServeOpen(t.Context(), p, http.NotFoundHandler()) }()
	return func() net.Conn {
		ours, theirs := net.Pipe()
		p.incoming <- theirs
		synctest.Wait()
		return ours
	}
}

func use(conn net.Conn) error {
	if _, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
		return err
	}
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	defer synctest.Wait()
	return resp.Body.Close()
}

func TestAStandbyConnectionStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standby := openPort(t)()
		for range 2 {
			time.Sleep(30 * 24 * time.Hour)
			if err := use(standby); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestTheQuietestOfTooManyConnectionsGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := openPort(t)
		busy, quiet := dial(), dial()
		for range maxOpen - 2 {
			dial()
		}
		if err := errors.Join(use(busy), use(dial()), use(busy)); err != nil || use(quiet) == nil {
			t.Errorf("the busy one got %v, or the quiet one is still open", err)
		}
	})
}
