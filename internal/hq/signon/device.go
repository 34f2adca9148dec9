package signon

import (
	"cmp"
	"context"
	"net/http"
	"time"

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
	// The library sends the secret only when it asks for tokens.
	var options []oauth2.AuthCodeOption
	if secret := p.config.ClientSecret; secret != "" {
		options = append(options, oauth2.SetAuthURLParam("client_secret", secret))
	}
	device, err := f.oauth.DeviceAuth(f.ctx, options...)
	if err != nil {
		return api.DeviceSignOn{}, rpc.Errorf(http.StatusBadGateway, "the identity provider refuses the device flow: %.300s", err)
	}
	return api.DeviceSignOn{
		Link: cmp.Or(device.VerificationURIComplete, device.VerificationURI), Code: device.UserCode,
		Attempt: p.seal("device", device, time.Now().Add(attemptLife)),
	}, nil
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
	tokens, err := f.oauth.DeviceAccessToken(f.ctx, &device)
	if err != nil {
		return api.Session{}, denied("the sign-on was not confirmed: %.300s", err)
	}
	return p.admit(f, tokens, "")
}
