package hqclient

import (
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// besideRelease5 rolls a set back at a replica of release 5, and at a slower one that gives this answer.
func besideRelease5(t *testing.T, answer error) error {
	t.Parallel()
	dir := t.TempDir()
	must(0, must(pki.NewAuthority()).Issue(dir, must(pki.ParseName("hq/1"))))
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	replica := func(delay time.Duration, answer error) (addr string) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		servers.Go(func() {
			_ = rpc.Serve(t.Context(), listener, must(pki.Load(dir)).ServerTLS(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if time.Sleep(delay); answer != nil {
					rpc.WriteError(w, answer)
				} else {
					rpc.WriteJSON(w, http.StatusOK, api.Result{Changed: true})
				}
			}))
		})
		return listener.Addr().String()
	}
	replicas := []string{replica(0, errRelease5), replica(300*time.Millisecond, answer)}
	client := must(NewClient(config.Operator{Replicas: replicas, CA: filepath.Join(dir, pki.CAFile)}))
	defer client.Close()
	_, err := client.RollbackSet(t.Context(), api.RollbackSetRequest{})
	return err
}

var errRelease5 = rpc.Errorf(http.StatusNotFound, `HQ has no call POST "/v1/rollbacks": see /v1/openapi.json`)

func TestAReplicaThatLacksACallDoesNotAnswerForTheOthers(t *testing.T) {
	t.Run("the leader makes the change", func(t *testing.T) {
		if err := besideRelease5(t, nil); err != nil {
			t.Errorf("got %v", err)
		}
	})
	t.Run("a follower suspends the versions", func(t *testing.T) {
		if err := besideRelease5(t, rpc.Errorf(http.StatusGatewayTimeout, "suspended")); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("got %v", err)
		}
	})
	t.Run("there is no majority", func(t *testing.T) {
		if err := besideRelease5(t, rpc.Errorf(http.StatusServiceUnavailable, "no leader")); !errors.Is(err, ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
	t.Run("all lack it", func(t *testing.T) {
		if err := besideRelease5(t, errRelease5); rpc.StatusOf(err) != http.StatusNotFound || !strings.Contains(err.Error(), "older release") {
			t.Errorf("got %v", err)
		}
	})
}
