package hq

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestASegmentOfTheArchiveGetsWhatTheModelsLeave(t *testing.T) {
	model, segment := plan.Digest{1}, plan.Digest{2}
	state := &rollout.State{Fleet: must(fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]")))}
	state.Past.Segments = []past.Segment{{File: plan.Model{Digest: segment}}}
	r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{{Scheme: "kestrel", Host: "site", Path: "/p01/site/1"}}}}}

	u := &uplink{state: func() *rollout.State { return state }}
	givesWay := func(file plan.Digest) (yields bool) {
		for _, limit := range u.paceModels(r, file) {
			yields = yields || limit.Yield
		}
		return yields
	}
	if givesWay(model) || !givesWay(segment) {
		t.Errorf("the model gives way: %t, and the segment: %t", givesWay(model), givesWay(segment))
	}
}
