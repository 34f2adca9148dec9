package ui

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

const (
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
	client := rpc.NewClient(tlsConfig, operator.ProxyURL())
	defer client.CloseIdleConnections()
	link, err := rpc.AskInTurn(ctx, addrs, linkPatience, refusesEntry, func(ctx context.Context, addr string) (string, error) {
		ctx, cancel := rpc.WithPatience(ctx, linkPatience)
		defer cancel()
		ticket, err := rpc.Call[string](ctx, client, addr, pathTickets, operator.Token)
		if err != nil {
			return "", err
		}
		// A browser keeps the fragment to itself, so neither a proxy's log nor a link preview gets the ticket.
		return "https://" + addr + pathSignIn + "#" + ticket, nil
	})
	if err != nil && !refusesEntry(err) {
		return "", fmt.Errorf("no machine in the configuration gave a link\n%w", err)
	}
	return link, err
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
		return "", rpc.Errorf(http.StatusTooManyRequests, "this token has %d links that nobody has opened", own)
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
