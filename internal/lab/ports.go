package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
)

// Ports are claimed in blocks. A lab owns a block for as long as it holds the UDP port with the block's first number.
// The kernel settles races between labs, whoever runs them, and frees the claim however the lab ends.
const (
	portsPerBlock = 64
	lowestPort    = 160 * portsPerBlock
	highestPort   = 1<<16 - 1
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// ports hands out addresses that stay free while their process is down.
type ports struct {
	// blocks holds the first ports of the blocks not yet tried.
	blocks []uint16
	free   []string
	claims []*os.File
}

func newPorts() *ports {
	low, high := ephemeralRange()
	p := &ports{}
	for first := lowestPort; first+portsPerBlock-1 <= highestPort; first += portsPerBlock {
		if first+portsPerBlock <= low || first > high {
			p.blocks = append(p.blocks, uint16(first))
		}
	}
	rand.Shuffle(len(p.blocks), func(i, j int) { p.blocks[i], p.blocks[j] = p.blocks[j], p.blocks[i] })
	return p
}

// ephemeralRange returns the ports that the kernel gives to outgoing connections, any of which could take a dead process's.
func ephemeralRange() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 32768, highestPort // covers the defaults of Linux and macOS
	}
	return low, high
}

// take returns n addresses.
func (p *ports) take(n int) ([]string, error) {
	for len(p.free) < n {
		if len(p.blocks) == 0 {
			return nil, errors.New("this machine has too few free ports outside its ephemeral range: stop another lab, or use a smaller fleet")
		}
		p.claim(p.blocks[0])
		p.blocks = p.blocks[1:]
	}
	taken := p.free[:n]
	p.free = p.free[n:]
	return taken, nil
}

// FreeAddress returns another address for a program that runs beside the lab. The kernel gives its port to nobody.
func (l *Lab) FreeAddress() (string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unused) == 0 {
		return "", errors.New("the lab has no port to spare")
	}
	addr := l.unused[0]
	l.unused = l.unused[1:]
	return addr, nil
}

// claim adds the block's unused ports to the free ones, unless another lab has the block.
func (p *ports) claim(first uint16) {
	marker, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, first)))
	if err != nil {
		return
	}
	defer marker.Close()
	file, err := marker.File()
	if err != nil {
		return
	}
	p.claims = append(p.claims, file)
	for i := range uint16(portsPerBlock) {
		addr := netip.AddrPortFrom(loopback, first+i).String()
		if listener, err := net.Listen("tcp", addr); err == nil {
			_ = listener.Close()
			p.free = append(p.free, addr)
		}
	}
}

// close gives up this process's hold on the claims. A keeper that has inherited them holds on.
func (p *ports) close() {
	for _, claim := range p.claims {
		_ = claim.Close()
	}
}
