package web

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/clock"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/wire"
)

const (
	pathSignIn = "/sign-in"
	// pathTickets takes a posted token, and gives a ticket for it.
	pathTickets = "/sign-in/tickets"
	// ticketLife is how long a link waits to be opened.
	ticketLife = time.Hour
	// maxTickets is how many links of one token may wait at once.
	maxTickets = 100
	// linkPatience is how long one machine has to give a ticket. It covers a replica's wait for a majority.
	linkPatience = 5 * time.Second
)

// LinkNote tells a newcomer what to expect of a link. ca is the path of the cluster's CA certificate.
func LinkNote(ca string) string {
	return "The link signs you in once, within an hour; `kestrel web` prints another. Your browser will warn that the connection is\n" +
		"not private, because it does not know this cluster's own CA (" + ca + ").\n" +
		"For a lab on this machine, choose Advanced and go on. For a real fleet, trust that file in a browser profile\nthat you keep for the control room."
}

// SignInLink returns a link that signs its first visitor in with the configuration's token: at HQ, or if the
// configuration lists agents, in their plant. It holds a ticket and not the token, so a browser's history may keep it.
func SignInLink(ctx context.Context, operator config.Operator) (string, error) {
	role, addrs := pki.HQ, operator.Replicas
	if len(operator.Agents) > 0 {
		role, addrs = pki.Site, operator.Agents
	}
	tlsConfig, err := pki.OperatorTLS(operator.CA, role)
	if err != nil {
		return "", err
	}
	client := wire.NewClient(tlsConfig, nil)
	defer client.CloseIdleConnections()
	failures := []error{errors.New("no machine in the configuration gave a link")}
	for _, addr := range addrs {
		call, cancel := context.WithTimeout(ctx, linkPatience)
		ticket, err := wire.Call[string](call, client, addr, pathTickets, operator.Token)
		cancel()
		switch {
		case err == nil:
			// A browser keeps the fragment to itself, so neither a proxy's log nor a link preview gets the ticket.
			return "https://" + addr + pathSignIn + "#" + ticket, nil
		case refusesEntry(err):
			return "", err
		}
		failures = append(failures, fmt.Errorf("%s: %w", addr, err))
	}
	return "", errors.Join(failures...)
}

// tickets holds the tokens of the links that have not been opened.
type tickets struct {
	mu      sync.Mutex
	waiting map[string]ticket
}

type ticket struct {
	token   string
	expires time.Duration
}

func (t *tickets) issue(token string, now time.Duration) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	live, own := map[string]ticket{}, 0
	for id, other := range t.waiting {
		if now < other.expires {
			live[id] = other
			if other.token == token {
				own++
			}
		}
	}
	if own >= maxTickets {
		return "", wire.Errorf(http.StatusTooManyRequests, "this token has %d links that nobody has opened", own)
	}
	id := rand.Text()
	live[id] = ticket{token, now + ticketLife}
	t.waiting = live
	return id, nil
}

func (t *tickets) redeem(id string, now time.Duration) (token string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.waiting[id]
	delete(t.waiting, id)
	return found.token, now < found.expires
}

func (room *Room) identify(ctx context.Context, token string) (api.Caller, error) {
	if token == "" {
		return api.Caller{}, wire.Errorf(http.StatusUnauthorized, "the token is missing")
	}
	return room.Identify(ctx, token)
}

func refusesEntry(err error) bool {
	refusal, ok := errors.AsType[*wire.Error](err)
	return ok && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden)
}

// signInForm is the data of the sign-in page.
type signInForm struct{ Next, Refusal string }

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
	room.handle("GET "+pathSignIn, func(w http.ResponseWriter, r *http.Request) { room.askToken(w, r, http.StatusOK, signInForm{}) })
	room.handle("POST "+pathSignIn, room.signIn)
	room.handle("POST /sign-out", room.signOut)
	room.handle("POST "+pathTickets, wire.Handle(func(ctx context.Context, _ pki.Name, token string) (string, error) {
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
	if _, err := room.identify(r.Context(), token); err != nil {
		form := signInForm{Next: next, Refusal: "Not signed in: " + err.Error()}
		if id != "" && !redeemed {
			form.Refusal = "This link has been used, or has expired. The command 'kestrel web' prints a new one."
		}
		room.askToken(w, r, http.StatusUnauthorized, form)
		return
	}
	if id == "" || redeemed { // a session must not be able to renew itself
		http.SetCookie(w, room.sessions.begin(token, time.Now()))
	}
	http.Redirect(w, r, next, http.StatusSeeOther)
}

// ownPath returns the path if no browser could take it for another site's, and otherwise the first page.
func ownPath(path string) string {
	if _, err := url.Parse(path); err != nil || !strings.HasPrefix(path, "/") || strings.Contains(path, `\`) || strings.HasPrefix(path, "//") {
		return "/"
	}
	return path
}
