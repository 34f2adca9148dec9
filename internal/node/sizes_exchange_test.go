package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/host"
	"kestrel/internal/rpc"
)

// cable joins the two nodes of a line, and counts their calls.
type cable struct {
	cut   atomic.Bool
	calls atomic.Int64
}

type cableEnd struct {
	*cable
	from, to *node
}

func certified(id fleet.NodeID) *tls.ConnectionState {
	return &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{{Scheme: "kestrel", Host: "node", Path: "/" + string(id)}}}}}
}

func (c cableEnd) RoundTrip(r *http.Request) (*http.Response, error) {
	if c.calls.Add(1); c.cut.Load() {
		return nil, errors.New("no route")
	}
	w := httptest.NewRecorder()
	r.TLS = certified(c.from.id)
	rpc.Handle(c.to.frameSizes().serve).ServeHTTP(w, r)
	answer := w.Result()
	answer.TLS = certified(c.to.id)
	return answer, nil
}

// sharingSizes returns two line mates that have been running for some seconds, and have had no frame.
func sharingSizes(t *testing.T, firstInMaintenance bool) (first, idle *node, _ *cable) {
	p := &plan.Plan{Epoch: 3, Settings: fleet.DefaultSettings(), Lines: []plan.Line{{
		Line: fleet.Line{ID: self.Line(), Nodes: []fleet.Node{{ID: self, Maintenance: firstInMaintenance}, {ID: mate}}},
	}}}
	memory := swap.Memory{Memory: fence.Memory{Plan: p}, Addresses: map[fleet.NodeID]string{self: "first", mate: "idle"}}
	boot := func(id fleet.NodeID) *node {
		return &node{Machine: &host.Machine{}, id: id, rules: swap.New(0, id, 1, 2, memory), regions: taught(t, wholeOf)}
	}
	first, idle = boot(self), boot(mate)
	c := &cable{}
	first.LAN, idle.LAN = &http.Client{Transport: cableEnd{c, first, idle}}, &http.Client{Transport: cableEnd{c, idle, first}}
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(stop)
	for _, n := range []*node{first, idle} {
		n.noteLineMates()
		go n.frameSizes().run(ctx)
	}
	time.Sleep(5 * time.Second)
	return first, idle, c
}

func (n *node) learnSide(side int) {
	for range learningFrames {
		_ = n.regions.check("", wholeOf(side))
	}
	synctest.Wait()
}

func TestAnIdleNodeHearsOfItsLinesFrameSizesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, idle, c := sharingSizes(t, false)
		first.learnSide(64)
		if idle.regions.check("", wholeOf(256)) == nil || idle.regions.check("", wholeOf(64)) != nil {
			t.Errorf("it knows %v", idle.regions.known())
		}
		time.Sleep(5 * time.Second)
		before := c.calls.Load()
		first.learnSide(64)
		time.Sleep(30 * time.Second)
		if calls := c.calls.Load() - before; calls > 0 {
			t.Errorf("they made %d calls with nothing to say", calls)
		}
	})
}

func TestAnIdleNodeHearsOfFrameSizesWhenACutEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, idle, c := sharingSizes(t, false)
		c.cut.Store(true)
		first.learnSide(64)
		time.Sleep(20 * time.Second)
		c.cut.Store(false)
		time.Sleep(time.Second)
		synctest.Wait()
		if idle.regions.check("", wholeOf(256)) == nil {
			t.Errorf("it knows %v", idle.regions.known())
		}
	})
}

func TestANodeInMaintenanceTeachesItsLineNoFrameSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		onTheBench, other, _ := sharingSizes(t, true)
		onTheBench.learnSide(256)
		time.Sleep(2 * time.Minute)
		other.learnSide(64)
		if other.regions.check("", wholeOf(256)) == nil || other.regions.check("", wholeOf(64)) != nil {
			t.Errorf("it knows %v", other.regions.known())
		}
	})
}
