package rpc

import (
	"context"
	"net"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"time"
)

// addressHeadStart is how long one of a name's addresses has to itself.
const addressHeadStart = 300 * time.Millisecond

type lookupHost func(ctx context.Context, host string) ([]string, error)

// byName has dial try a host name's addresses side by side. A net.Dialer tries them in turn, for seconds each.
func byName(lookup lookupHost, dial Dial) Dial {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(addr)
		if _, notIP := netip.ParseAddr(host); err != nil || host == "" || notIP == nil {
			return dial(ctx, network, addr)
		}
		ips, err := tracedLookup(ctx, lookup, host)
		if err != nil {
			return nil, err
		}
		addrs := make([]string, len(ips))
		for i, ip := range ips {
			addrs[i] = net.JoinHostPort(ip, port)
		}
		conn, _, err := DialFirst(ctx, dial, network, addrs)
		return conn, err
	}
}

// tracedLookup shows the caller's trace one step. With the caller's context, it would also see each connection to a name server.
func tracedLookup(ctx context.Context, lookup lookupHost, host string) (ips []string, err error) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.DNSStart != nil && trace.DNSDone != nil {
		trace.DNSStart(httptrace.DNSStartInfo{Host: host})
		defer func() { trace.DNSDone(httptrace.DNSDoneInfo{Err: err}) }()
	}
	untraced, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return lookup(untraced, host)
}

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
