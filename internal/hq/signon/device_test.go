package signon

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// way is where a provider's endpoint takes the client's secret. With anyWay it asks for none.
type way int

const (
	inForm way = iota
	inHeader
	anyWay
)

// strictProvider takes the client's secret only as each endpoint's way says. Its person takes a moment to confirm,
// and has an address that is not verified. identity has the claims that say for whom the ID token is.
func strictProvider(t *testing.T, device, token way, identity string) *Provider {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}})
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		rpc.WriteJSON(w, http.StatusOK, map[string]string{
			"issuer": server.URL, "jwks_uri": server.URL + "/keys", "token_endpoint": server.URL + "/token", "device_authorization_endpoint": server.URL + "/device",
		})
	})
	forClient := func(path string, takes way, answer func(*http.Request) (int, any)) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			_, header, _ := r.BasicAuth()
			status, body := http.StatusUnauthorized, any(map[string]string{"error": "invalid_client"})
			if form := r.FormValue("client_secret"); takes == anyWay || header+form == "secret" && (takes == inHeader) == (form == "") {
				status, body = answer(r)
			}
			rpc.WriteJSON(w, status, body)
		})
	}
	// Dex answers anybody here, and checks the form's secret when the person confirms.
	var denied atomic.Bool
	forClient("/device", device, func(r *http.Request) (int, any) {
		denied.Store(token == anyWay && r.FormValue("client_secret") != "secret")
		return http.StatusOK, map[string]any{"device_code": "d", "user_code": "u", "verification_uri": server.URL, "interval": 1, "expires_in": 600}
	})
	var confirmed atomic.Bool
	forClient("/token", token, func(*http.Request) (int, any) {
		if denied.Load() {
			return http.StatusBadRequest, map[string]string{"error": "expired_token"}
		}
		if !confirmed.Swap(true) {
			return http.StatusBadRequest, map[string]string{"error": "authorization_pending"}
		}
		claims := fmt.Sprintf(`{"iss": %q, %s, "exp": %d, "email": "ann@example.com", "email_verified": false, "groups": ["ops"]}`,
			server.URL, identity, time.Now().Add(time.Hour).Unix())
		return http.StatusOK, map[string]string{"access_token": "a", "id_token": oidctest.SignIDToken(key, "k", oidc.RS256, claims)}
	})
	cfg := config.SignOn{
		Issuer: server.URL, ClientID: "kestrel", ClientSecret: "secret", GroupsClaim: "groups", Groups: map[plan.Role][]string{plan.Operator: {"ops"}},
	}
	return New(cfg, [32]byte{1}, func(...string) plan.Epoch { return 1 }, func() (plan.RunID, bool) { return 1, false })
}

func TestTheDeviceFlowSendsTheSecretAsTheProviderWantsItAndKeepsAnUnverifiedAddress(t *testing.T) {
	for name, takes := range map[string][2]way{
		"client_secret_basic": {inHeader, inHeader}, "client_secret_post": {inForm, inForm}, "as Dex does": {anyWay, anyWay},
		"basic, only for tokens": {anyWay, inHeader}, "post, only for tokens": {anyWay, inForm},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := strictProvider(t, takes[0], takes[1], `"aud": "kestrel", "azp": "kestrel", "sub": "u1"`)
			begun, err := p.BeginDevice(t.Context(), pki.Name{}, struct{}{})
			if err != nil {
				t.Fatal(err)
			}
			session, err := p.FinishDevice(t.Context(), pki.Name{}, begun.Attempt)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := p.Open(session.Token); err != nil || got != (Person{"u1@127.0.0.1", "ann@example.com", plan.Operator, 1, got.Expires, "u1@127.0.0.1", 1, false}) {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
}

func TestAnIDTokenForNobodyOrForAnotherClientIsRefused(t *testing.T) {
	for _, identity := range []string{`"aud": "kestrel"`, `"aud": ["kestrel", "wiki"], "azp": "wiki", "sub": "u1"`} {
		t.Run(identity, func(t *testing.T) {
			t.Parallel()
			p := strictProvider(t, inHeader, inHeader, identity)
			begun, err := p.BeginDevice(t.Context(), pki.Name{}, struct{}{})
			if err != nil {
				t.Fatal(err)
			}
			if session, err := p.FinishDevice(t.Context(), pki.Name{}, begun.Attempt); rpc.StatusOf(err) != http.StatusForbidden {
				t.Errorf("got %q and %v", session.Name, err)
			}
		})
	}
}

func TestASessionEndsWithItsAccountWhateverItsAddress(t *testing.T) {
	p := New(config.SignOn{}, [32]byte{1}, func(...string) plan.Epoch { return 0 }, func() (plan.RunID, bool) { return 1, false })
	if person, err := p.Open(p.begin("robert@example.com", "u1@host", "", plan.Operator).Token); person.Claimed != "u1@host" || err != nil {
		t.Errorf("the session ends with %q and %q: %v", person.Name, person.Claimed, err)
	}
}

func TestOnlyAnAddressThatTheProviderCallsVerifiedIsAName(t *testing.T) {
	for verified, want := range map[any]string{true: "ann@example.com", "true": "ann@example.com", false: "u1@host", "": "u1@host", nil: "u1@host"} {
		if name, err := nameOf("u1@host", map[string]any{"email": "Ann@example.com", "email_verified": verified}); name != want || err != nil {
			t.Errorf("with email_verified %#v, the name is %q: %v", verified, name, err)
		}
	}
}
