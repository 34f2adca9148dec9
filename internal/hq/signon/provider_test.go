package signon

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"kestrel/internal/config"
)

func TestOnlyARefusedUserinfoLetsASignOnGoOnWithoutAnAddress(t *testing.T) {
	for _, c := range []struct {
		status int
		groups any
		goesOn bool
	}{{http.StatusUnauthorized, "ops", true}, {http.StatusForbidden, "ops", true}, {http.StatusServiceUnavailable, "ops", false}, {http.StatusUnauthorized, nil, false}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(c.status) }))
		f := flow{ctx: t.Context(), provider: (&oidc.ProviderConfig{UserInfoURL: server.URL}).NewProvider(t.Context())}
		p := &Provider{config: config.SignOn{GroupsClaim: "groups"}}
		if err := p.complete(f, &oauth2.Token{AccessToken: "a"}, "u1", map[string]any{"groups": c.groups}); (err == nil) != c.goesOn {
			t.Errorf("%+v: got %v", c, err)
		}
		server.Close()
	}
}
