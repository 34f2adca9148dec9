package hqclient

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

func TestAPublishUploadsAgainIfItsReplicaFailsBeforeAnyOtherHasACopy(t *testing.T) {
	t.Parallel()
	dir, model := t.TempDir(), t.TempDir()
	must(0, must(pki.NewAuthority()).Issue(dir, pki.ReplicaName(1)))
	must(0, os.WriteFile(filepath.Join(model, "weights.bin"), []byte("weights"), 0o600))
	var uploads atomic.Int32
	hq := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/v1/uploads" {
			uploads.Add(1)
		}
		if r.Method == http.MethodPut && uploads.Load() < 2 {
			rpc.WriteError(w, rpc.Errorf(http.StatusPreconditionFailed, "no replica that answers holds these files"))
			return
		}
		rpc.WriteJSON(w, http.StatusOK, api.Result{Changed: true})
	})
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var addrs []string
	for range 3 {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		addrs = append(addrs, listener.Addr().String())
		servers.Go(func() { _ = rpc.Serve(t.Context(), listener, must(pki.Load(dir)).ServerTLS(), hq) })
	}
	client := must(NewClient(config.Operator{Replicas: addrs, CA: filepath.Join(dir, pki.CAFile)}))
	defer client.Close()
	if _, err := client.PublishAs(t.Context(), "v1", must(modelstore.Scan(model)), api.PublishRequest{}, nil); err != nil || uploads.Load() != 2 {
		t.Errorf("after %d uploads: %v", uploads.Load(), err)
	}
}
