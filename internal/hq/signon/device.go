package signon

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// maxWaiting bounds the calls that a replica holds for callers whom it does not know yet.
const maxWaiting = 64

var errNoProvider = rpc.Errorf(http.StatusNotFound, "HQ has no identity provider: use a token, or have sign_on added to the replicas' files")

// BeginDevice starts the device flow for a command line.
func (p *Provider) BeginDevice(ctx context.Context, _ pki.Name, _ struct{}) (api.DeviceSignOn, error) {
	if p == nil {
		return api.DeviceSignOn{}, errNoProvider
	}
	f, err := p.discover(ctx)
	if err != nil {
		return api.DeviceSignOn{}, err
	}
	device, err := p.askForDevice(f)
	if err != nil {
		return api.DeviceSignOn{}, rpc.Errorf(http.StatusBadGateway, "the identity provider refuses the device flow: %.300s", err)
	}
	return api.DeviceSignOn{
		Link: cmp.Or(device.VerificationURIComplete, device.VerificationURI), Code: device.UserCode,
		Attempt: p.seal("device", device, time.Now().Add(attemptLife)),
	}, nil
}

// askForDevice tries both ways to send the secret, since a provider may hold a client to either. The form comes first:
// Dex answers any request, and only later misses a secret that was not there. The library sends none here.
func (p *Provider) askForDevice(f flow) (*oauth2.DeviceAuthResponse, error) {
	secret := p.config.ClientSecret
	if secret == "" {
		return f.oauth.DeviceAuth(f.ctx)
	}
	if device, err := f.oauth.DeviceAuth(f.ctx, oauth2.SetAuthURLParam("client_secret", secret)); err == nil {
		return device, nil
	}
	basic := &http.Client{Timeout: providerTimeout, Transport: basicAuth{p.config.ClientID, secret}}
	return f.oauth.DeviceAuth(oidc.ClientContext(f.ctx, basic))
}

// awaitTokens tries both ways too. The library would, but takes "not confirmed yet" for a sign of the wrong one.
func awaitTokens(f flow, device *oauth2.DeviceAuthResponse) (*oauth2.Token, error) {
	f.oauth.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	tokens, err := f.oauth.DeviceAccessToken(f.ctx, device)
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode != "access_denied" && refusal.ErrorCode != "expired_token" {
		f.oauth.Endpoint.AuthStyle = oauth2.AuthStyleInHeader
		return f.oauth.DeviceAccessToken(f.ctx, device)
	}
	return tokens, err
}

// basicAuth sends a client's secret in the header, but not after a redirect.
type basicAuth struct{ id, secret string }

func (b basicAuth) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Response == nil {
		r = r.Clone(r.Context())
		r.SetBasicAuth(url.QueryEscape(b.id), url.QueryEscape(b.secret))
	}
	return http.DefaultTransport.RoundTrip(r)
}

// FinishDevice returns once the person has confirmed the attempt at the provider.
func (p *Provider) FinishDevice(ctx context.Context, _ pki.Name, attempt string) (api.Session, error) {
	if p == nil {
		return api.Session{}, errNoProvider
	}
	var device oauth2.DeviceAuthResponse
	if !p.unseal("device", attempt, &device) {
		return api.Session{}, denied("this sign-on has expired")
	}
	select {
	case p.waiting <- struct{}{}:
		defer func() { <-p.waiting }()
	default:
		return api.Session{}, rpc.Errorf(http.StatusServiceUnavailable, "%d sign-ons are under way at this replica, which is the limit", maxWaiting)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptLife)
	defer cancel()
	f, err := p.discover(ctx)
	if err != nil {
		return api.Session{}, err
	}
	tokens, err := awaitTokens(f, &device)
	if err != nil {
		return api.Session{}, denied("the sign-on was not confirmed: %.300s", err)
	}
	return p.admit(f, tokens, "")
}
