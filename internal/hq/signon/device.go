package signon

import (
	"cmp"
	"context"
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
		Link: cmp.Or(device.Response.VerificationURIComplete, device.Response.VerificationURI), Code: device.Response.UserCode,
		Attempt: p.seal("device", device, time.Now().Add(attemptLife)),
	}, nil
}

// deviceAttempt is what the provider has given for a command line, with the way in which it took the client's secret.
type deviceAttempt struct {
	Response *oauth2.DeviceAuthResponse `json:"response"`
	Style    oauth2.AuthStyle           `json:"style"`
}

// askForDevice tries both ways to send the secret, since a provider may hold a client to either. The library sends it
// only when it asks for tokens, and there takes "not confirmed yet" for a sign of the wrong way.
func (p *Provider) askForDevice(f flow) (deviceAttempt, error) {
	var options []oauth2.AuthCodeOption
	if secret := p.config.ClientSecret; secret != "" {
		basic := &http.Client{Timeout: providerTimeout, Transport: basicAuth{p.config.ClientID, secret}}
		if response, err := f.oauth.DeviceAuth(oidc.ClientContext(f.ctx, basic)); err == nil {
			return deviceAttempt{response, oauth2.AuthStyleInHeader}, nil
		}
		options = append(options, oauth2.SetAuthURLParam("client_secret", secret))
	}
	response, err := f.oauth.DeviceAuth(f.ctx, options...)
	if err != nil {
		return deviceAttempt{}, err
	}
	return deviceAttempt{response, oauth2.AuthStyleInParams}, nil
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
	var device deviceAttempt
	if !p.unseal("device", attempt, &device) || device.Response == nil {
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
	f.oauth.Endpoint.AuthStyle = device.Style
	tokens, err := f.oauth.DeviceAccessToken(f.ctx, device.Response)
	if err != nil {
		return api.Session{}, denied("the sign-on was not confirmed: %.300s", err)
	}
	return p.admit(f, tokens, "")
}
