package network

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
)

const (
	minSegment = 1460
	maxSegment = 64 << 10
	// socketBuffer keeps the kernel from taking in megabytes that the simulated wire has not yet carried.
	socketBuffer = 256 << 10
)

// Most connections are idle long polls, and they wait with a small buffer.
var (
	smallBuffers = sync.Pool{New: func() any { return new(make([]byte, minSegment)) }}
	largeBuffers = sync.Pool{New: func() any { return new(make([]byte, maxSegment)) }}
)

// socket is a *net.TCPConn, or its like in virtual time.
type socket interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(bytes int) error
}

// segment is bytes under way. The last one of a direction carries the reason for the end, which travels as bytes do.
type segment struct {
	pool   *sync.Pool
	buffer *[]byte
	n      int
	end    error
	arrive time.Time
}

// tunnel carries both directions until they have ended, and closes the connections.
func (n *network) tunnel(ctx context.Context, client, server net.Conn, out, back path) {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	for _, conn := range []net.Conn{client, server} {
		tcp := conn.(socket)
		_ = tcp.SetReadBuffer(socketBuffer)
		defer tcp.Close()
		defer context.AfterFunc(ctx, func() {
			_ = tcp.SetLinger(0) // the peer sees a reset rather than an orderly end
			_ = tcp.Close()
		})()
	}
	var wg sync.WaitGroup
	wg.Go(func() { n.carry(ctx, abort, client, server, out) })
	n.carry(ctx, abort, server, client, back)
	wg.Wait()
}

// carry moves one direction. If dst stops taking bytes, the other direction goes on, since it may hold dst's last words.
func (n *network) carry(ctx context.Context, abort func(), src, dst net.Conn, p path) {
	ctx, cancel := context.WithCancel(ctx)
	underWay := make(chan segment, p.window())
	var wg sync.WaitGroup
	wg.Go(func() { n.take(ctx, src, p, underWay) })
	defer wg.Wait()
	defer func() {
		cancel()
		_ = src.SetReadDeadline(time.Now())
	}()
	for s := range underWay {
		if !sleepUntil(ctx, s.arrive) || !n.cuts.waitOpen(ctx, p) {
			return
		}
		_, err := dst.Write((*s.buffer)[:s.n])
		s.pool.Put(s.buffer)
		switch {
		case errors.Is(s.end, io.EOF):
			_ = dst.(socket).CloseWrite()
		case s.end != nil:
			abort()
		case err != nil:
			return
		}
	}
}

// take reads from src as fast as the path's queues allow.
func (n *network) take(ctx context.Context, src net.Conn, p path, underWay chan<- segment) {
	defer close(underWay)
	size, pool := p.segmentSize(), &smallBuffers
	for {
		s := segment{pool: pool, buffer: pool.Get().(*[]byte)}
		s.n, s.end = src.Read((*s.buffer)[:min(size, len(*s.buffer))])
		if pool = &smallBuffers; s.n >= minSegment {
			pool = &largeBuffers
		}
		if !n.cuts.waitOpen(ctx, p) {
			return
		}
		var resume time.Time
		s.arrive, resume = p.send(time.Now(), s.n)
		select {
		case underWay <- s:
		case <-ctx.Done():
			return
		}
		if s.end != nil || !sleepUntil(ctx, resume) {
			return
		}
	}
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	wait := time.Until(t)
	return wait <= 0 || clock.Sleep(ctx, wait)
}
