// Package wire opens the connections and ports between kestrel's machines, so that a test can put a network in memory
// in the kernel's place.
package wire

import (
	"context"
	"net"
)

// Network stands in for the kernel's TCP.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

var simulated Network

// Simulate makes this process use the network from now on. Call it before anything dials or listens.
func Simulate(n Network) { simulated = n }

// Dialer returns d's DialContext, or the simulated network's.
func Dialer(d *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	if simulated == nil {
		return d.DialContext
	}
	return func(ctx context.Context, _, address string) (net.Conn, error) { return simulated.Dial(ctx, address) }
}

// Dial connects to a TCP port, with a dialer's defaults.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return Dialer(new(net.Dialer))(ctx, network, address)
}

// Listen opens a TCP port.
func Listen(address string) (net.Listener, error) {
	if simulated == nil {
		return net.Listen("tcp", address)
	}
	return simulated.Listen(address)
}
