package replica

import (
	"errors"
	"net"
	"sync"
	"testing"

	"kestrel/internal/rpc"
)

// listingOnlyItself returns the options of a replacement for hq/1 whose file has only its own address.
func (c *cluster) listingOnlyItself() Options {
	o := c.options(1)
	o.Dir, o.Replicas = c.TempDir(), c.addrs[:1]
	return o
}

func TestAReplicaEndsWhenOneThatItsListLacksCallsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.stop(1)
	o := c.listingOnlyItself()
	r, err := Open(o)
	c.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = rpc.Serve(t.Context(), listener, o.Identity.ServerTLS(), r.Handler()) })
	c.route(1, listener.Addr().String())
	if err := r.Run(c.within(patience)); !errors.Is(err, errTooFew) {
		t.Fatalf("it ended with %v", err)
	}
	c.write(c.settle(), "the others go on")
}

func TestALeftOverReplicaEndsNoSmallerHQ(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		c := newCluster(t, 5)
		for n := 1; n <= size; n++ {
			o := c.options(n)
			o.Replicas = c.addrs[:size]
			c.startWith(o)
		}
		leader := c.settle()
		c.start(4)
		c.awaitTrouble(4, "give every replica the same list")
		c.write(leader, "goes on")
	}
}
