package rpc

import (
	"context"
	"net"
	"sync"
	"time"
)

// addressHeadStart is how long one of a name's addresses has to itself.
const addressHeadStart = 300 * time.Millisecond

// DialFirst tries addresses side by side, a moment apart, so that one which is dead costs no more than that moment.
// It returns the first connection, and its address.
func DialFirst(ctx context.Context, dial Dial, network string, addrs []string) (net.Conn, string, error) {
	if len(addrs) == 1 {
		conn, err := dial(ctx, network, addrs[0])
		return conn, addrs[0], err
	}
	type connected struct {
		conn net.Conn
		addr string
	}
	var mu sync.Mutex
	var all []net.Conn
	first, err := AskInTurn(ctx, addrs, addressHeadStart, func(error) bool { return false }, func(ctx context.Context, addr string) (connected, error) {
		conn, err := dial(ctx, network, addr)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			all = append(all, conn)
		}
		return connected{conn, addr}, err
	})
	for _, conn := range all {
		if conn != first.conn {
			_ = conn.Close()
		}
	}
	return first.conn, first.addr, err
}
