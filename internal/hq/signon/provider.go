// Package signon lets people into HQ through the company's OpenID Connect provider.
//
// Only HQ talks to the provider, and only while a person signs on. What the person gets is a session: a bearer token that
// any replica can check by itself, without the provider or a majority.
package signon

import (
	"context"
	"crypto/cipher"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// providerTimeout bounds each call to the provider.
const providerTimeout = 10 * time.Second

// Provider is the identity provider, as one replica sees it.
type Provider struct {
	config config.SignOn
	client *http.Client
	aead   cipher.AEAD
	// lastEnding returns the latest epoch at which the sessions of one of the names were ended.
	lastEnding func(names ...string) plan.Epoch
	// run returns the run that HQ is in, or the last that it knows of while it is closed.
	run func() (_ plan.RunID, closed bool)
	// waiting has a place for each command line that may wait for its person.
	waiting chan struct{}
}

// New calls nobody, so HQ starts while the provider is down. The key must be the same on every replica.
func New(cfg config.SignOn, key [32]byte, lastEnding func(names ...string) plan.Epoch, run func() (_ plan.RunID, closed bool)) *Provider {
	return &Provider{config: cfg, client: &http.Client{Timeout: providerTimeout}, aead: newAEAD(key), lastEnding: lastEnding, run: run, waiting: make(chan struct{}, maxWaiting)}
}

// flow is one step of a sign-on. It asks the provider for its endpoints anew, since people sign on seldom.
type flow struct {
	ctx      context.Context
	provider *oidc.Provider
	oauth    oauth2.Config
}

func (p *Provider) discover(ctx context.Context) (flow, error) {
	ctx = oidc.ClientContext(ctx, p.client)
	provider, err := oidc.NewProvider(ctx, p.config.Issuer)
	if err != nil {
		return flow{}, rpc.Errorf(http.StatusBadGateway, "HQ cannot reach the identity provider, but tokens still work: %.300s", err)
	}
	// Some providers give groups only under this scope, and others refuse a scope that they do not know.
	var offers struct {
		Scopes []string `json:"scopes_supported"`
	}
	scopes := []string{oidc.ScopeOpenID, "email"}
	if provider.Claims(&offers) == nil && slices.Contains(offers.Scopes, "groups") {
		scopes = append(scopes, "groups")
	}
	oauth := oauth2.Config{ClientID: p.config.ClientID, ClientSecret: p.config.ClientSecret, Endpoint: provider.Endpoint(), Scopes: scopes}
	if oauth.ClientSecret == "" {
		oauth.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return flow{ctx, provider, oauth}, nil
}

func denied(format string, args ...any) error {
	return rpc.Errorf(http.StatusForbidden, format, args...)
}

// admit turns the provider's tokens into a session. nonce is empty in the flow that has none.
func (p *Provider) admit(f flow, tokens *oauth2.Token, nonce string) (api.Session, error) {
	raw, _ := tokens.Extra("id_token").(string)
	id, err := f.provider.Verifier(&oidc.Config{ClientID: p.config.ClientID}).Verify(f.ctx, raw)
	if err != nil {
		return api.Session{}, denied("the identity provider's ID token is not valid: %.300s", err)
	}
	var claims map[string]any
	if id.Nonce != nonce || id.Claims(&claims) != nil {
		return api.Session{}, denied("the identity provider's ID token is for another sign-on")
	}
	if party, named := claims["azp"]; id.Subject == "" || named && party != any(p.config.ClientID) {
		return api.Session{}, denied("the identity provider's ID token names nobody, or was issued to another client")
	}
	if err := p.complete(f, tokens, id.Subject, claims); err != nil {
		return api.Session{}, err
	}
	issuer, _ := url.Parse(p.config.Issuer) // the configuration has been checked
	subject := id.Subject + "@" + issuer.Hostname()
	name, err := nameOf(subject, claims)
	if err != nil {
		return api.Session{}, err
	}
	role, ok := p.role(claims[p.config.GroupsClaim])
	if !ok {
		return api.Session{}, denied("%s is in none of the groups that have a role at HQ, going by the claim %q", name, p.config.GroupsClaim)
	}
	claimed, _ := claims["email"].(string)
	if strings.EqualFold(claimed, name) || len(claimed) > api.MaxPersonName {
		claimed = ""
	}
	return p.begin(name, subject, claimed, role), nil
}

// complete adds what the ID token lacks from the provider's userinfo.
func (p *Provider) complete(f flow, tokens *oauth2.Token, subject string, claims map[string]any) error {
	hasGroups := claims[p.config.GroupsClaim] != nil
	if claims["email"] != nil && hasGroups || f.provider.UserInfoEndpoint() == "" {
		return nil
	}
	info, err := f.provider.UserInfo(f.ctx, oauth2.StaticTokenSource(tokens))
	if err == nil && info.Email != "" && info.Email != claims["email"] {
		delete(claims, "email_verified") // that was said of another address
	}
	switch {
	case err == nil && (info.Subject != subject || info.Claims(&claims) != nil):
		return denied("the identity provider describes another person than its ID token")
	case err == nil:
		return nil
	// AD FS lists the endpoint and always refuses it. After a passing fault, the subject would give one person a second name.
	// The library's error begins with the answer's status.
	case hasGroups && (strings.HasPrefix(err.Error(), "401 ") || strings.HasPrefix(err.Error(), "403 ")):
		return nil
	}
	return rpc.Errorf(http.StatusBadGateway, "the identity provider does not say who this is: %.300s", err)
}

// nameOf returns the person's address, or else their subject at the provider's host. It has an @, as no token's name can.
// People may be able to choose any other claim, and an address that is not verified, and so pass for a colleague.
func nameOf(subject string, claims map[string]any) (string, error) {
	name, _ := claims["email"].(string)
	name = strings.ToLower(name)
	if !api.IsPerson(name) || fmt.Sprint(claims["email_verified"]) != "true" {
		name = subject
	}
	if len(name) > api.MaxPersonName || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return "", denied("%.80q cannot be a name in HQ's history", name)
	}
	return name, nil
}

// role returns the highest that any of the groups has.
func (p *Provider) role(claim any) (plan.Role, bool) {
	groups, isList := claim.([]any)
	if !isList {
		groups = []any{claim}
	}
	for _, role := range slices.Backward(plan.Ranks) {
		for _, group := range p.config.Groups[role] {
			if slices.ContainsFunc(groups, func(g any) bool { return g == any(group) }) {
				return role, true
			}
		}
	}
	return "", false
}
