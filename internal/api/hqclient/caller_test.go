package hqclient

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

func TestAResumeDropsItsCheckOnlyForALeaderThatDoesNotKnowIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(0, must(pki.NewAuthority()).Issue(dir, pki.ReplicaName(1)))
	hq := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req api.ResumeRequest
		must(0, json.NewDecoder(r.Body).Decode(&req))
		switch {
		case req.Seen == 0:
			rpc.WriteJSON(w, http.StatusOK, api.Result{Changed: true})
		case req.Reason == "release 2":
			rpc.WriteError(w, rpc.Errorf(http.StatusUnprocessableEntity, "body.seen_seq: unexpected property"))
		default:
			rpc.WriteError(w, rpc.Errorf(http.StatusConflict, "paused since you looked"))
		}
	})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server.Go(func() { _ = rpc.Serve(t.Context(), listener, must(pki.Load(dir)).ServerTLS(), hq) })
	client := must(NewClient(config.Operator{Replicas: []string{listener.Addr().String()}, CA: filepath.Join(dir, pki.CAFile)}))
	defer client.Close()
	for leader, resumes := range map[string]bool{"release 2": true, "this release": false} {
		result, err := client.ResumeAs(t.Context(), "v2", api.ResumeRequest{Options: api.Options{Reason: leader}, Seen: 7})
		if result.Changed != resumes || (err == nil) != resumes {
			t.Errorf("under a leader of %s: %+v, %v", leader, result, err)
		}
	}
}

func TestAReplicasOwnPagesTellAnUnknownOutcomeFromNoChange(t *testing.T) {
	for status, want := range map[int]error{http.StatusGatewayTimeout: ErrOutcomeUnknown, http.StatusServiceUnavailable: ErrUnavailable} {
		hq := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { rpc.WriteError(w, rpc.Errorf(status, "no majority")) })
		if _, err := NewLocalClient(hq, "token").Rollback(t.Context(), "v2", "", api.Options{}); !errors.Is(err, want) {
			t.Errorf("status %d gave %q, want %q", status, err, want)
		}
	}
}
