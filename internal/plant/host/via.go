package host

import (
	"net"
	"net/netip"
)

// Via returns where to reach a machine whose address a site agent has passed on. A loopback address only says that the
// machine is the agent's own, so it is reached at the agent's host. Debian gives a machine's own name such an address.
func Via(addr, agent string) string {
	advertised, err := netip.ParseAddrPort(addr)
	if err != nil || !advertised.Addr().IsLoopback() {
		return addr
	}
	agentHost, _, err := net.SplitHostPort(agent)
	if ip := net.ParseIP(agentHost); err != nil || agentHost == "localhost" || ip.IsLoopback() {
		return addr
	}
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort(agentHost, port)
}
