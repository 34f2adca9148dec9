package signon

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"kestrel/internal/api"
)

const (
	pathBegin    = "/sign-on"
	pathCallback = "/sign-on/callback"
	// attemptLife is how long a person may spend at the provider.
	attemptLife   = 15 * time.Minute
	attemptCookie = "__Host-kestrel-sign-on"
)

// attempt is what a browser keeps under seal while it is at the provider. It ties the answer to the browser that asked.
type attempt struct{ State, Nonce, Verifier, Next string }

// Door lets a browser in with the token and sends it on to next, or else shows it the error.
type Door func(w http.ResponseWriter, r *http.Request, token, next string, err error)

// Pages returns the handlers of the authorization code flow, by their patterns.
func (p *Provider) Pages(enter Door) map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"GET " + pathBegin: func(w http.ResponseWriter, r *http.Request) {
			a := attempt{State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(), Next: r.FormValue("next")}
			f, err := p.discoverFor(r)
			if err != nil {
				enter(w, r, "", a.Next, err)
				return
			}
			setAttempt(w, p.seal("browser", a, time.Now().Add(attemptLife)), int(attemptLife.Seconds()))
			http.Redirect(w, r, f.oauth.AuthCodeURL(a.State, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier)), http.StatusSeeOther)
		},
		"GET " + pathCallback: func(w http.ResponseWriter, r *http.Request) {
			var a attempt
			cookie, err := r.Cookie(attemptCookie)
			if err != nil || !p.unseal("browser", cookie.Value, &a) || a.State != r.FormValue("state") {
				enter(w, r, "", "", denied("this sign-on has expired, or began in another browser or tab"))
				return
			}
			setAttempt(w, "", -1)
			session, err := p.finish(r, a)
			enter(w, r, session.Token, a.Next, err)
		},
	}
}

func setAttempt(w http.ResponseWriter, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{Name: attemptCookie, Value: value, Path: "/", MaxAge: maxAge, Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}

// discoverFor has the browser come back to the host that it is at. The provider sends it only to those that are registered.
func (p *Provider) discoverFor(r *http.Request) (flow, error) {
	f, err := p.discover(r.Context())
	f.oauth.RedirectURL = "https://" + r.Host + pathCallback
	return f, err
}

func (p *Provider) finish(r *http.Request, a attempt) (api.Session, error) {
	if code := r.FormValue("error"); code != "" {
		return api.Session{}, denied("the identity provider says: %.300s", cmp.Or(r.FormValue("error_description"), code))
	}
	f, err := p.discoverFor(r)
	if err != nil {
		return api.Session{}, err
	}
	tokens, err := f.oauth.Exchange(f.ctx, r.FormValue("code"), oauth2.VerifierOption(a.Verifier))
	if err != nil {
		return api.Session{}, denied("the identity provider gives no ID token: %.300s", err)
	}
	return p.admit(f, tokens, a.Nonce)
}
