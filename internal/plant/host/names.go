package host

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel/internal/platform/durable"
)

const (
	namesFormat = 1
	// lookupPatience is how long a call waits for the name server if the machine remembers an earlier answer.
	lookupPatience = 200 * time.Millisecond
	// lookupTimeout bounds a lookup, and dialTimeout a connection to one of its addresses.
	lookupTimeout = 10 * time.Second
	dialTimeout   = 10 * time.Second
)

// names resolves host names, and remembers the answers on disk, because a plant's name server may be behind its link.
// Every connection is checked by certificate, so an address that has since changed hands costs only a failed call.
type names struct {
	path    string
	lookup  func(ctx context.Context, host string) ([]string, error)
	lookups singleflight.Group

	mu    sync.Mutex
	known map[string][]string
	// saving keeps an older copy from overtaking a newer one.
	saving sync.Mutex
}

func loadNames(path string) (*names, error) {
	n := &names{path: path, lookup: net.DefaultResolver.LookupHost, known: map[string][]string{}}
	err := durable.Load(path, namesFormat, &n.known)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		err = nil
	}
	return n, err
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
	n.mu.Lock()
	known := maps.Clone(n.known)
	n.mu.Unlock()
	if err := durable.Save(n.path, namesFormat, known); err != nil {
		slog.Warn("cannot save the addresses of host names", "error", err)
	}
}

// dial tries a name's addresses in turn, and shares its time among them.
func (n *names) dial(ctx context.Context, network, address string) (net.Conn, error) {
	addresses, err := n.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: dialTimeout / time.Duration(len(addresses)), KeepAliveConfig: lanKeepAlive}
	var errs []error
	for _, address := range addresses {
		conn, err := dialer.DialContext(ctx, network, address)
		if err == nil {
			limitRetransmission(conn)
			return withRawCalls(conn), nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// Listen opens a port of this machine. Its address may name a host.
func (m *Machine) Listen(ctx context.Context, address string) (net.Listener, error) {
	addresses, err := m.names.resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	// As net.Listen would, it prefers IPv4.
	i := slices.IndexFunc(addresses, func(a string) bool { return a[0] != '[' })
	listener, err := net.Listen("tcp", addresses[max(i, 0)])
	return rawListener{listener}, err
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
