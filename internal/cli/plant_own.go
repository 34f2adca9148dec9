package cli

import (
	"io"
	"net/http"
	"net/url"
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
	probe := r // an order begins with the status anyway, and so waits for no further call
	if r.URL.Path != api.PathPlantStatus {
		status := &url.URL{Scheme: r.URL.Scheme, Host: r.URL.Host, Path: api.PathPlantStatus}
		probe = (&http.Request{Method: http.MethodGet, URL: status, Header: http.Header{"Authorization": r.Header["Authorization"]}}).WithContext(r.Context())
	}
	answer, err := t.RoundTripper.RoundTrip(probe)
	if err != nil || answer.StatusCode == http.StatusUnauthorized || answer.StatusCode == http.StatusServiceUnavailable {
		if probe != r && r.Body != nil {
			_ = r.Body.Close()
		}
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
