package host

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"kestrel/internal/platform/clock"
)

const (
	// addressCheck is how soon a new address from DHCP is noticed, and addressRetry how soon a network that comes up is.
	addressCheck = 30 * time.Second
	addressRetry = time.Second
	lookupLimit  = time.Second
)

// Address returns where the machine's neighbours reach its port, or "" while it has no network.
func (m *Machine) Address() string { return *m.address.Load() }

// findAddress reports whether the address is one that can change.
func (m *Machine) findAddress(ctx context.Context) (changes bool) {
	address, bound := m.Config.Advertise, m.listener.Addr().(*net.TCPAddr)
	switch advertised, _ := netip.ParseAddrPort(address); {
	case !bound.IP.IsUnspecified():
		address = cmp.Or(address, bound.String())
	case address == "" || advertised.Addr().IsLoopback():
		// No other machine can use a loopback address, so a better one replaces it even if it was configured.
		if ip := m.facing(ctx); ip != nil && (address == "" || !ip.IsLoopback()) {
			address = (&net.TCPAddr{IP: ip, Port: bound.Port}).String()
		}
		changes = true
	}
	if address != "" || m.address.Load() == nil {
		m.address.Store(&address)
	}
	return changes
}

func (m *Machine) followAddress(ctx context.Context) {
	for {
		pause := addressCheck
		if m.Address() == "" {
			pause = addressRetry
		}
		if !clock.Sleep(ctx, pause) || !m.findAddress(ctx) {
			return
		}
	}
}

// facing returns this machine's address on the way to the agents. Loopback is the last choice, since it only says that
// an agent shares the machine.
func (m *Machine) facing(ctx context.Context) (ip net.IP) {
	for _, agent := range m.Config.Agents {
		// Connecting a UDP socket sends nothing, but makes the kernel choose a route.
		bounded, cancel := context.WithTimeout(ctx, lookupLimit)
		conn, err := m.names.dial(bounded, "udp", agent)
		cancel()
		if err != nil {
			continue
		}
		ip = conn.LocalAddr().(*net.UDPAddr).IP
		_ = conn.Close()
		if !ip.IsLoopback() {
			break
		}
	}
	return ip
}
