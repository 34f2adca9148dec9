package signon

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const sessionPrefix = "kso_"

// Person is what a session says.
type Person struct {
	Name string `json:"name"`
	// Claimed is an address that the provider has not verified, or else the Subject. Ending its sessions ends this one too.
	Claimed string    `json:"claimed,omitempty"`
	Role    plan.Role `json:"role"`
	// Epoch is the number of the last ending of the person's sessions before this one began. It must equal the present one.
	Epoch plan.Epoch `json:"epoch"`
	// Expires tells the person's sessions apart.
	Expires time.Time `json:"-"`
	// Subject is the account, which stays the same when its address changes. A session of release 4 has none.
	Subject string `json:"subject,omitempty"`
	// Run is the run of HQ in which the session began. Release 4 noted none.
	Run plan.RunID `json:"run,omitempty"`
	// BetweenRuns says that HQ was closed then, so that Run is not the one which opened next.
	BetweenRuns bool `json:"between_runs,omitempty"`
}

// Login returns what the history keeps of the session.
func (p Person) Login() api.Login {
	return api.Login{Subject: p.Subject, Claimed: p.Claimed, Ending: p.Epoch, Run: p.Run}
}

func (p *Provider) begin(name, subject, claimed string, role plan.Role) api.Session {
	slog.Info("signed on", "name", name, "role", role)
	expires := time.Now().Add(pki.SessionLife).Truncate(time.Second)
	claimed = cmp.Or(claimed, subject)
	person := Person{Name: name, Subject: subject, Claimed: claimed, Role: role}
	person.Run, person.BetweenRuns = p.run() // read first, since a run opens with the endings that HQ has found
	person.Epoch = p.lastEnding(name, claimed)
	return api.Session{Name: name, Role: role, Expires: expires, Token: sessionPrefix + p.seal("session", person, expires)}
}

// IsSession reports whether a bearer token has the form of a session.
func IsSession(token string) bool { return strings.HasPrefix(token, sessionPrefix) }

var (
	// ErrEnded is the refusal of a session that has expired or been revoked, or that never was one.
	ErrEnded = rpc.Errorf(http.StatusUnauthorized, "the sign-on has ended: sign in again, on the command line with kestrel login")
	// ErrBetweenRuns is the refusal of a session whose tokens, webhooks and versions HQ could later take for a thief's.
	ErrBetweenRuns = rpc.Errorf(http.StatusUnauthorized, "this sign-on began while HQ was closed, so it can no longer administer, publish or start a rollout: "+
		"sign in again, on the command line with kestrel login")
	// ErrEndedHere is the ErrEnded of a session that a replica with another clock or state may still take.
	ErrEndedHere = fmt.Errorf("%w", ErrEnded)
)

// Open returns the person whose session this is, also with ErrEndedHere. A nil Provider knows nobody.
func (p *Provider) Open(token string) (person Person, _ error) {
	if p == nil {
		return Person{}, ErrEnded
	}
	expires, whole := p.open("session", strings.TrimPrefix(token, sessionPrefix), &person)
	person.Expires = expires
	switch now := time.Now(); {
	case whole && pki.SessionInDate(expires, now, pki.Backdate): // it may have begun on another replica's clock
		return person, nil
	case whole && expires.Sub(now).Abs() < pki.SessionLife+2*pki.Backdate:
		return person, ErrEndedHere
	}
	return Person{}, ErrEnded
}

func newAEAD(key [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // these fail only for another size of key or another cipher
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

type envelope struct {
	Value   any   `json:"value"`
	Expires int64 `json:"expires"`
}

// seal returns a text that only a replica can read, and only for the same purpose.
func (p *Provider) seal(purpose string, value any, expires time.Time) string {
	plain, _ := json.Marshal(envelope{value, expires.Unix()}) // it holds only plain values
	return base64.RawURLEncoding.EncodeToString(p.aead.Seal(nil, nil, plain, []byte(purpose)))
}

// unseal reads what seal made, unless it has expired.
func (p *Provider) unseal(purpose, text string, value any) bool {
	expires, whole := p.open(purpose, text, value)
	return whole && time.Now().Before(expires)
}

func (p *Provider) open(purpose, text string, value any) (expires time.Time, whole bool) {
	box, _ := base64.RawURLEncoding.DecodeString(text) // what is left of a damaged one does not open
	plain, err := p.aead.Open(nil, nil, box, []byte(purpose))
	e := envelope{Value: value}
	whole = err == nil && json.Unmarshal(plain, &e) == nil
	return time.Unix(e.Expires, 0), whole
}
