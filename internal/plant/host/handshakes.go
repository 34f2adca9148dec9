package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/internal/platform/clock"
)

// Some routers answer every name with their own address while their uplink is down. So only a certificate shows that
// an address is right, and this file tells names how each handshake has ended.

// refusedFor is how long an address goes last after a failed handshake. The right machine may only have been restarting.
const refusedFor = time.Minute

// refusal is one of a name's addresses that has taken a connection, and failed the handshake.
type refusal struct{ host, ip string }

// dialled is where the latest connection for a request has gone.
type dialled struct{ address, reached string }

type dialledKey struct{}

func noteDialled(ctx context.Context, d dialled) {
	if latest, ok := ctx.Value(dialledKey{}).(*atomic.Pointer[dialled]); ok {
		latest.Store(&d)
	}
}

// learning returns the client, which must dial with n, such that n hears of its handshakes.
func (n *names) learning(client *http.Client) *http.Client {
	return &http.Client{Transport: learningTransport{n, client}}
}

type learningTransport struct {
	names *names
	inner *http.Client
}

func (t learningTransport) CloseIdleConnections() { t.inner.CloseIdleConnections() }

func (t learningTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	var latest atomic.Pointer[dialled]
	ctx := httptrace.WithClientTrace(context.WithValue(req.Context(), dialledKey{}, &latest), &httptrace.ClientTrace{
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if d := latest.Load(); d != nil {
				t.names.tried(*d, err == nil)
			}
		},
	})
	return t.inner.Transport.RoundTrip(req.WithContext(ctx))
}

// tried notes whether a name has led to one of the plant's machines.
func (n *names) tried(d dialled, worked bool) {
	host, _, _ := net.SplitHostPort(d.address)
	ip, _, _ := net.SplitHostPort(d.reached)
	if host == ip {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !worked {
		n.refused[refusal{host, ip}] = clock.Now()
		return
	}
	delete(n.refused, refusal{host, ip})
	if !n.closed && !slices.Equal(n.worked[host], []string{ip}) {
		n.worked[host] = []string{ip}
		n.saves.Go(n.save) // a call must not wait for the disk
	}
}

func (n *names) close() {
	n.mu.Lock()
	n.closed = true
	n.mu.Unlock()
	n.saves.Wait()
}

// inOrder returns the addresses to try: those of the latest answer, and then the one that has worked.
// Any that have failed a handshake go last, in the order of their failures. It needs mu.
func (n *names) inOrder(host string, answer []string) []string {
	ips := slices.Clone(answer)
	for _, ip := range n.worked[host] {
		if !slices.Contains(ips, ip) {
			ips = append(ips, ip)
		}
	}
	maps.DeleteFunc(n.refused, func(_ refusal, at time.Duration) bool { return clock.Now()-at >= refusedFor })
	slices.SortStableFunc(ips, func(a, b string) int { return cmp.Compare(n.refused[refusal{host, a}], n.refused[refusal{host, b}]) })
	return ips
}
