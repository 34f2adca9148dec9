package virtual

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
)

// The ports that the network chooses lie below those of any lab.
const firstPort, portCount = 1024, 9000

// backlog is Linux's.
const backlog = 4096

// network is loopback in memory. The lab's links and cuts are proxies on it, as they are on the kernel's.
type network struct {
	processes *processes

	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	portsUsed int
}

func (n *network) anyPort(ip netip.Addr) netip.AddrPort {
	for {
		n.portsUsed++
		if addr := netip.AddrPortFrom(ip, uint16(firstPort+n.portsUsed%portCount)); n.listeners[addr] == nil {
			return addr
		}
	}
}

func refusal(op string, addr netip.AddrPort, call string, errno syscall.Errno) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: net.TCPAddrFromAddrPort(addr), Err: os.NewSyscallError(call, errno)}
}

func (n *network) Listen(address string) (net.Listener, error) {
	addr, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	owner := n.processes.current()
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr.Port() == 0 {
		addr = n.anyPort(addr.Addr())
	}
	l := &listener{network: n, owner: owner, addr: addr, waiting: make(chan *conn, backlog), closed: make(chan struct{})}
	if n.listeners[addr] != nil || !owner.own(l) {
		return nil, refusal("listen", addr, "bind", syscall.EADDRINUSE)
	}
	n.listeners[addr] = l
	return l, nil
}

func (n *network) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	owner := n.processes.of(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	if l == nil || len(l.waiting) == backlog {
		return nil, refusal("dial", to, "connect", syscall.ECONNREFUSED)
	}
	here, there := net.TCPAddrFromAddrPort(n.anyPort(to.Addr())), net.TCPAddrFromAddrPort(to)
	up, down := new(stream), new(stream)
	client := &conn{owner: owner, local: here, remote: there, in: down, out: up}
	server := &conn{owner: l.owner, local: there, remote: here, in: up, out: down, accepted: true}
	if !owner.own(client) || !l.owner.own(server) {
		owner.release(client)
		return nil, refusal("dial", to, "connect", syscall.ECONNREFUSED)
	}
	l.waiting <- server
	return client, nil
}

type listener struct {
	network *network
	owner   *process
	addr    netip.AddrPort
	waiting chan *conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
	}
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.addr] != l {
		return nil
	}
	delete(l.network.listeners, l.addr)
	l.owner.release(l)
	close(l.closed)
	for {
		select {
		case c := <-l.waiting:
			_ = c.Close()
		default:
			return nil
		}
	}
}
