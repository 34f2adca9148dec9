package ui

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const pathSignIn = "/sign-in"

func (room *Room) identify(ctx context.Context, token string) (api.Caller, error) {
	if token == "" {
		return api.Caller{}, rpc.Errorf(http.StatusUnauthorized, "the token is missing")
	}
	return room.Identify(ctx, token)
}

func refusesEntry(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden)
}

// signInForm is the data of the sign-in page.
type signInForm struct {
	Next, Refusal string
	// HasSession says that the browser has a session all the same, which a sign-out may be waiting to end.
	HasSession bool
}

func (room *Room) askToken(w http.ResponseWriter, r *http.Request, status int, form signInForm) {
	room.render(w, &Visit{Request: r}, status, Page{Template: "sign-in", Title: "Sign in", Data: form})
}

// turnAway shows the sign-in form in the place of a page.
func (room *Room) turnAway(w http.ResponseWriter, v *Visit, err error) {
	form := signInForm{Next: v.URL.RequestURI()}
	if v.Token != "" {
		form.Refusal = "You are signed out: " + err.Error()
	}
	if v.Method != http.MethodGet {
		form = signInForm{Refusal: "Nothing was changed: " + err.Error()}
	}
	room.askToken(w, v.Request, http.StatusUnauthorized, form)
}

func (room *Room) mountSignIn() {
	room.handle("GET "+pathSignIn, func(w http.ResponseWriter, r *http.Request) {
		room.askToken(w, r, http.StatusOK, signInForm{HasSession: room.sessions.open(r, time.Now()).Token != ""})
	})
	room.handle("POST "+pathSignIn, room.signIn)
	// A page that is not live asks this, to learn that its session or its server has ended, or HQ's majority.
	room.Serve("GET /pulse", func(w http.ResponseWriter, v *Visit) error {
		if err := v.LacksMajority(); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	})
	room.handle("POST /sign-out", room.signOut)
	room.handle("POST "+pathTickets, rpc.Handle(func(ctx context.Context, _ pki.Name, token string) (string, error) {
		if _, err := room.identify(ctx, token); err != nil {
			return "", err
		}
		return room.tickets.issue(token, clock.Now())
	}).ServeHTTP)
}

func (room *Room) signIn(w http.ResponseWriter, r *http.Request) {
	token, next := strings.TrimSpace(r.PostFormValue("token")), ownPath(r.PostFormValue("next"))
	id, redeemed := r.PostFormValue("ticket"), false
	if id != "" {
		if token, redeemed = room.tickets.redeem(id, clock.Now()); !redeemed {
			// Whoever opens their link again is usually still signed in.
			if v, err := room.visit(r); err == nil {
				token = v.Token
			}
		}
	}
	caller, err := room.identify(r.Context(), token)
	if err != nil {
		form := signInForm{Next: next, Refusal: "Not signed in: " + err.Error()}
		if id != "" && !redeemed {
			form.Refusal = "This link has been used, or has expired. The command 'kestrel web' prints a new one."
		}
		room.askToken(w, r, http.StatusUnauthorized, form)
		return
	}
	if id == "" || redeemed { // a session must not be able to renew itself
		http.SetCookie(w, room.begin(token, caller.Name, time.Now()))
	}
	http.Redirect(w, r, next, http.StatusSeeOther)
}

// OfferSignOn adds the pages that take a browser to the identity provider and back, and links to them from the sign-in form.
func (room *Room) OfferSignOn(pages map[string]http.HandlerFunc) {
	room.SignOn = true
	for pattern, page := range pages {
		room.handle(pattern, page)
	}
}

// Enter ends a sign-on at the identity provider, which has given either a token or an error.
func (room *Room) Enter(w http.ResponseWriter, r *http.Request, token, next string, err error) {
	var caller api.Caller
	if err == nil {
		caller, err = room.identify(r.Context(), token)
	}
	if err != nil {
		room.askToken(w, r, http.StatusUnauthorized, signInForm{Next: ownPath(next), Refusal: "Not signed in: " + err.Error()})
		return
	}
	http.SetCookie(w, room.begin(token, caller.Name, time.Now()))
	http.Redirect(w, r, ownPath(next), http.StatusSeeOther)
}

// ownPath returns the path if no browser could take it for another site's, and otherwise the first page.
func ownPath(path string) string {
	if _, err := url.Parse(path); err != nil || !strings.HasPrefix(path, "/") || strings.Contains(path, `\`) || strings.HasPrefix(path, "//") {
		return "/"
	}
	return path
}
