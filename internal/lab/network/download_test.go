package network

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/lab/control"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// BenchmarkADownloadOverALongLinkOfUnknownRate fetches what the link carries in 32 s, and reports the slowest call beside it.
func BenchmarkADownloadOverALongLinkOfUnknownRate(b *testing.B) {
	for _, mbps := range []int64{100, 10} {
		b.Run(fmt.Sprint(mbps, "Mbps"), func(b *testing.B) {
			r := newRig(b, Link{BitsPerSecond: mbps * 1e6, RTT: 3800 * time.Millisecond, Queue: 10 * time.Second})
			authority, err := pki.NewAuthority()
			must(b, err)
			hq, source := storeOf(b, authority, pki.ReplicaName(1))
			model := storeRandomModel(b, source, mbps*4e6)
			var serving sync.WaitGroup
			unpaced := source.Handler(func(*http.Request, plan.Digest) []modelstore.Limit { return nil })
			serving.Go(func() { _ = rpc.Serve(b.Context(), r.listeners["hq/1"], hq.ServerTLS(), unpaced) })
			b.Cleanup(serving.Wait)
			for b.Loop() {
				agent, cache := storeOf(b, authority, pki.AgentName("p01", 1))
				proxy := ProxyURL(control.Endpoint(r.Client), "p01/site/1")
				sources := []modelstore.Source{{Addr: r.addr("hq/1"), Client: rpc.NewFarClient(agent.ClientTLS(pki.HQ), proxy), Far: true, RoundTrip: 4 * time.Second}}
				ctx, done := context.WithCancel(b.Context())
				go func() {
					err = cache.Fetch(ctx, model, modelstore.FetchOptions{Sources: func() []modelstore.Source { return sources }})
					done()
				}()
				var slowest time.Duration
				for client, connected := rpc.NewFarClient(agent.ClientTLS(pki.HQ), proxy), false; ctx.Err() == nil; connected = true {
					began := time.Now()
					_, _ = rpc.Call[struct{}](ctx, client, r.addr("hq/1"), "/nothing", struct{}{}) // a refusal takes as long
					if connected {
						slowest = max(slowest, time.Since(began))
					}
				}
				must(b, err)
				b.ReportMetric(slowest.Seconds(), "slowest-call-s")
			}
		})
	}
}

func storeOf(b *testing.B, authority *pki.Authority, name pki.Name) (*pki.Identity, *modelstore.Store) {
	dir := b.TempDir()
	must(b, authority.Issue(dir, name))
	identity, err := pki.Load(dir)
	must(b, err)
	store, err := modelstore.Open(filepath.Join(dir, "models"))
	must(b, err)
	return identity, store
}

func storeRandomModel(b *testing.B, store *modelstore.Store, size int64) plan.Model {
	dir, weights := b.TempDir(), make([]byte, size)
	_, _ = rand.Read(weights)
	must(b, os.WriteFile(filepath.Join(dir, "weights.bin"), weights, 0o600))
	must(b, os.WriteFile(filepath.Join(dir, "model.json"), []byte("{}"), 0o600))
	upload, err := modelstore.Scan(dir)
	must(b, err)
	files := upload.Open()
	defer files.Close()
	model, err := store.Receive(b.Context(), files)
	must(b, err)
	return model
}
