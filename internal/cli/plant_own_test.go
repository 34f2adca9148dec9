package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

func TestNoPartIDGoesToAnAgentThatDoesNotKnowTheToken(t *testing.T) {
	for status, own := range map[int]bool{http.StatusUnauthorized: false, http.StatusServiceUnavailable: false, http.StatusForbidden: true} {
		var got atomic.Bool
		agent := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			got.Store(got.Load() || r.URL.Path != api.PathPlantStatus)
			rpc.WriteError(w, rpc.Errorf(status, "refused"))
		}))
		client := &plantClient{agents: []string{agent.Listener.Addr().String()}, client: &http.Client{Transport: &ownPlantOnly{RoundTripper: agent.Client().Transport}}}
		if err := client.call(t.Context(), http.MethodPost, "/v1/labels", "part 17", nil); err == nil || got.Load() != own {
			t.Errorf("an agent that answers the token with %d got the labels: %v; the call gave %v", status, got.Load(), err)
		}
		agent.Close()
	}
}
