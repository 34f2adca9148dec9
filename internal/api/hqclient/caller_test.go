package hqclient

import (
	"errors"
	"net/http"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

func TestAReplicasOwnPagesTellAnUnknownOutcomeFromNoChange(t *testing.T) {
	for status, want := range map[int]error{http.StatusGatewayTimeout: ErrOutcomeUnknown, http.StatusServiceUnavailable: ErrUnavailable} {
		hq := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { rpc.WriteError(w, rpc.Errorf(status, "no majority")) })
		if _, err := NewLocalClient(hq, "token").Rollback(t.Context(), "v2", "", api.Options{}); !errors.Is(err, want) {
			t.Errorf("status %d gave %q, want %q", status, err, want)
		}
	}
}
