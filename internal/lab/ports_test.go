package lab

import (
	"net/netip"
	"sync"
	"testing"
)

func TestLabsStartedAtOnceShareNoPort(t *testing.T) {
	low, high := ephemeralRange()
	var taken sync.Map
	var labs sync.WaitGroup
	for range 16 {
		p := newPorts()
		t.Cleanup(p.close)
		labs.Go(func() {
			addrs, err := p.take(150)
			if err != nil || len(addrs) != 150 {
				t.Errorf("got %d ports: %v", len(addrs), err)
			}
			for _, addr := range addrs {
				port := int(netip.MustParseAddrPort(addr).Port())
				if _, twice := taken.LoadOrStore(port, true); twice || low <= port && port <= high {
					t.Errorf("port %d is another lab's, or ephemeral", port)
				}
			}
		})
	}
	labs.Wait()
}
