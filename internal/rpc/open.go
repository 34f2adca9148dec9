package rpc

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
)

const (
	// maxOpen bounds the connections to an open port, and with maxHeader their memory.
	maxOpen   = 1000
	maxHeader = 16 << 10
	// maxOpenStreams bounds the calls on one HTTP/2 connection. A client holds further ones back.
	maxOpenStreams = 16
)

// ServeOpen serves plain HTTP/1 and HTTP/2 to callers without certificates, until ctx ends.
//
// No connection is closed for being quiet, since a station may keep one on standby for weeks, and TCP's keep-alive finds
// those whose peer is gone. When there are too many, the one that has been quiet for longest gives way.
func ServeOpen(ctx context.Context, listener net.Listener, handler http.Handler) error {
	open := &connections{places: map[net.Conn]*list.Element{}}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return run(ctx, listener, &http.Server{
		Handler: loggingPanics(handler), MaxHeaderBytes: maxHeader, ConnState: open.changed,
		Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxOpenStreams},
	})
}

// connections lists a server's connections in the order in which they last began or ended a request.
type connections struct {
	mu     sync.Mutex
	order  list.List
	places map[net.Conn]*list.Element
}

func (c *connections) changed(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.places[conn]
	switch {
	case state == http.StateNew:
		c.places[conn] = c.order.PushBack(conn)
	case !known:
	case state == http.StateClosed || state == http.StateHijacked:
		c.forget(place)
	default:
		c.order.MoveToBack(place)
	}
	if c.order.Len() > maxOpen {
		_ = c.forget(c.order.Front()).Close()
	}
}

func (c *connections) forget(place *list.Element) net.Conn {
	conn := c.order.Remove(place).(net.Conn)
	delete(c.places, conn)
	return conn
}
