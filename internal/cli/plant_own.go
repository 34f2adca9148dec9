package cli

import (
	"io"
	"net/http"
	"sync"

	"kestrel/internal/api"
)

// ownPlantOnly sends a request only to an agent that knows its token. With a wrong address in the configuration, part ids,
// labels or images would otherwise reach another plant before it refuses them.
type ownPlantOnly struct {
	http.RoundTripper
	// known has the agents that have not refused the token.
	known sync.Map
}

func (t *ownPlantOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, known := t.known.Load(r.URL.Host); known {
		return t.RoundTripper.RoundTrip(r)
	}
	probe, err := http.NewRequestWithContext(r.Context(), http.MethodGet, "https://"+r.URL.Host+api.PathPlantStatus, nil)
	if err != nil {
		return nil, err
	}
	probe.Header.Set("Authorization", r.Header.Get("Authorization"))
	if r.URL.Path == api.PathPlantStatus {
		probe = r
	}
	answer, err := t.RoundTripper.RoundTrip(probe)
	if err != nil || answer.StatusCode == http.StatusUnauthorized || answer.StatusCode == http.StatusServiceUnavailable {
		return answer, err
	}
	t.known.Store(r.URL.Host, true)
	if probe == r {
		return answer, nil
	}
	_, _ = io.Copy(io.Discard, answer.Body) // so that the connection is used again
	_ = answer.Body.Close()
	return t.RoundTripper.RoundTrip(r)
}
