package store

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/control"
	"kestrel/internal/lab/network"
	"kestrel/internal/pki"
)

// deliver sends the model from three replicas over a shaped link to two agents, which list each other before HQ,
// and on down a chain of relays. It returns the time to the last of them and the link's payload, each over its least.
func deliver(r *rig, replicas []*machine, link network.Link, relays int) (took, payload float64) {
	listener := listen(r.t)
	config := network.Config{
		Endpoint: control.Endpoint{Addr: listener.Addr().String(), Secret: "secret"},
		Links:    map[fleet.PlantID]network.Link{"p01": link},
		Hosts:    []network.Host{{Name: "p01/site/1", Plant: "p01"}},
	}
	for i, hq := range replicas {
		config.Hosts = append(config.Hosts, network.Host{Name: pki.ReplicaName(i + 1).ID, Addr: hq.addr})
	}
	var wg sync.WaitGroup
	wg.Go(func() { _ = network.Serve(r.t.Context(), listener, config) })
	r.t.Cleanup(wg.Wait)

	plant := make([]*machine, 2+relays)
	sources := make([][]Source, len(plant))
	for i := range plant {
		plant[i] = r.machine(pki.Site)
		if _, isBenchmark := r.t.(*testing.B); isBenchmark {
			plant[i].timing = defaultTiming()
		}
	}
	for i, m := range plant {
		if i >= 2 {
			sources[i] = m.sources(plant[i-1])
			continue
		}
		sources[i] = m.sources(plant[1-i])
		m.dial(network.ProxyURL(config.Endpoint, "p01/site/1"))
		sources[i] = append(sources[i], m.sources(replicas...)...)
	}
	start := time.Now()
	var fetches []fetching
	for i, m := range plant {
		fetches = append(fetches, m.fetchFrom(func() []Source { return sources[i] }))
	}
	for _, f := range fetches {
		must(r.t, f.wait())
	}
	elapsed := time.Since(start)
	plant[len(plant)-1].holdsModel()
	status, err := network.Client(config.Endpoint).Status(r.t.Context())
	must(r.t, err)
	size := float64(r.model.Size)
	return elapsed.Seconds() / (size * 8 / float64(link.BitsPerSecond)), float64(status.Links["p01"].BytesToPlant) / size
}

func TestOneCopyCrossesTheLink(t *testing.T) {
	for _, c := range []struct {
		mbps   int64
		chunks int
	}{{100, 40}, {2, 4}} {
		t.Run(fmt.Sprint(c.mbps, "Mbps"), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, c.chunks)
			link := network.Link{BitsPerSecond: c.mbps * 1e6, RTT: 120 * time.Millisecond, Queue: 100 * time.Millisecond}
			if _, payload := deliver(r, []*machine{r.holder(pki.HQ)}, link, 2); payload < 1 || payload > 1.02 {
				t.Errorf("the link carried %.3f times the model", payload)
			}
		})
	}
}

func BenchmarkDelivery(b *testing.B) {
	for _, c := range []struct{ mbps, rttMS, chunks, relays int }{{100, 30, 400, 0}, {100, 120, 400, 0}, {100, 30, 400, 20}, {1, 120, 40, 3}} {
		b.Run(fmt.Sprintf("%dMbps/%dms/%dMiB/%drelays", c.mbps, c.rttMS, c.chunks/4, c.relays), func(b *testing.B) {
			r := newRig(b, c.chunks)
			replicas := []*machine{r.holder(pki.HQ), r.holder(pki.HQ), r.holder(pki.HQ)}
			for _, hq := range replicas {
				hq.timing = defaultTiming()
			}
			link := network.Link{BitsPerSecond: int64(c.mbps) * 1e6, RTT: time.Duration(c.rttMS) * time.Millisecond, Queue: 100 * time.Millisecond}
			for b.Loop() {
				took, payload := deliver(r, replicas, link, c.relays)
				b.ReportMetric(took, "x-wire-time")
				b.ReportMetric(payload, "x-payload")
			}
		})
	}
}
