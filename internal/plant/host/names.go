package host

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

const (
	namesFormat = 1
	// workedSuffix names the second file. Release 5 reads only the first.
	workedSuffix = "-worked"
	// lookupPatience is how long a call waits for the name server if the machine remembers an earlier answer.
	lookupPatience = 200 * time.Millisecond
	// lookupTimeout bounds a lookup, and dialTimeout a connection to one of its addresses.
	lookupTimeout = 10 * time.Second
	dialTimeout   = 10 * time.Second
)

// names resolves host names, and remembers the answers on disk, because a plant's name server may be behind its link.
// An answer may be wrong, so it also remembers the address that has last led to a machine of the plant.
type names struct {
	path    string
	lookup  func(ctx context.Context, host string) ([]string, error)
	lookups singleflight.Group

	mu sync.Mutex
	// known has the latest answers. worked has the address of the last handshake, or until then the first answer.
	known, worked map[string][]string
	// refused says when each has last failed.
	refused map[refusal]time.Duration
	// saves has those that no call waits for. None begins once closed is set.
	saves  sync.WaitGroup
	closed bool
	// saving keeps an older copy from overtaking a newer one.
	saving sync.Mutex
}

func loadNames(path string) (*names, error) {
	n := &names{path: path, lookup: net.DefaultResolver.LookupHost, known: map[string][]string{}, worked: map[string][]string{}, refused: map[refusal]time.Duration{}}
	for path, addresses := range n.files() {
		if err := durable.Load(path, namesFormat, addresses); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
			return nil, err
		}
	}
	return n, nil
}

func (n *names) files() map[string]*map[string][]string {
	return map[string]*map[string][]string{n.path: &n.known, n.path + workedSuffix: &n.worked}
}

// resolve returns the addresses, each with its port, that a host and port stand for.
func (n *names) resolve(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host) != nil {
		return []string{address}, err
	}
	n.mu.Lock()
	ips := n.known[host]
	n.mu.Unlock()
	var impatient <-chan time.Time
	if len(ips) > 0 {
		impatient = time.After(lookupPatience)
	}
	// The lookup outlives a caller that has given up on it, so that a slow name server is still heard.
	select {
	case result := <-n.lookups.DoChan(host, func() (any, error) { return n.refresh(context.WithoutCancel(ctx), host) }):
		if result.Err == nil {
			ips = result.Val.([]string)
		} else if len(ips) == 0 {
			return nil, result.Err
		}
	case <-impatient:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	n.mu.Lock()
	ips = n.inOrder(host, ips)
	n.mu.Unlock()
	addresses := make([]string, len(ips))
	for i, ip := range ips {
		addresses[i] = net.JoinHostPort(ip, port)
	}
	return addresses, nil
}

func (n *names) refresh(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := n.lookup(ctx, host)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	same := slices.Equal(slices.Sorted(slices.Values(ips)), slices.Sorted(slices.Values(n.known[host])))
	if !same && n.worked[host] == nil && n.known[host] != nil {
		n.worked[host] = n.known[host]
	}
	n.known[host] = ips
	n.mu.Unlock()
	if !same {
		n.save()
	}
	return ips, nil
}

func (n *names) save() {
	n.saving.Lock()
	defer n.saving.Unlock()
	// Of a power cut between the two, only a wrong answer without the address that has worked would do harm.
	for _, path := range []string{n.path + workedSuffix, n.path} {
		n.mu.Lock()
		addresses := maps.Clone(*n.files()[path])
		n.mu.Unlock()
		if err := durable.Save(path, namesFormat, addresses); err != nil {
			slog.Warn("cannot save the addresses of host names", "error", err)
			return
		}
	}
}

func (n *names) dial(ctx context.Context, network, address string) (net.Conn, error) {
	addresses, err := n.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: lanKeepAlive}
	conn, reached, err := rpc.DialFirst(ctx, wire.Dialer(&dialer), network, addresses)
	if err != nil {
		return nil, err
	}
	noteDialled(ctx, dialled{address, reached})
	limitRetransmission(conn)
	return withRawCalls(conn), nil
}

// Listen opens a port of this machine. Its address may name a host.
func (m *Machine) Listen(ctx context.Context, address string) (net.Listener, error) {
	addresses, err := m.names.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	// As net.Listen would, it prefers IPv4. An address that is not this machine's comes from a wrong answer.
	slices.SortStableFunc(addresses, func(a, b string) int { return strings.Count(a, "[") - strings.Count(b, "[") })
	// No other machine reaches a loopback address, so one that has worked comes before it.
	addresses = slices.Concat(slices.DeleteFunc(slices.Clone(addresses), isLoopback), addresses)
	var listener net.Listener
	for _, at := range addresses {
		if listener, err = wire.Listen(at); err == nil {
			m.names.tried(dialled{address, at}, true)
		}
		if !errors.Is(err, syscall.EADDRNOTAVAIL) {
			break
		}
	}
	return rawListener{listener}, err
}

func isLoopback(address string) bool {
	at, err := netip.ParseAddrPort(address)
	return err == nil && at.Addr().IsLoopback()
}

// LearnNames looks up the hosts among the addresses now, so that they can be reached when the name server cannot.
func (m *Machine) LearnNames(ctx context.Context, addresses []string) {
	for _, address := range addresses {
		_, _ = m.names.resolve(ctx, address) // a name that fails is looked up again when it is called
	}
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return withRawCalls(conn), err
}
