package signon

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const (
	// sessionLife outlasts a shift. It is also how long a person keeps a role after leaving its group.
	sessionLife   = 12 * time.Hour
	sessionPrefix = "kso_"
)

// Person is what a session says.
type Person struct {
	Name string    `json:"name"`
	Role plan.Role `json:"role"`
	// Epoch is the one at which the person signed on. HQ ends their sessions by naming a later one.
	Epoch plan.Epoch `json:"epoch"`
}

func (p *Provider) begin(name string, role plan.Role) api.Session {
	slog.Info("signed on", "name", name, "role", role)
	expires := time.Now().Add(sessionLife).Truncate(time.Second)
	return api.Session{Name: name, Role: role, Expires: expires, Token: sessionPrefix + p.seal("session", Person{name, role, p.epoch()}, expires)}
}

// IsSession reports whether a bearer token has the form of a session.
func IsSession(token string) bool { return strings.HasPrefix(token, sessionPrefix) }

// ErrEnded is the refusal of a session that has expired or been revoked, or that never was one.
var ErrEnded = rpc.Errorf(http.StatusUnauthorized, "the sign-on has ended: sign in again, on the command line with kestrel login")

// Open returns the person whose session this is. A nil Provider knows nobody.
func (p *Provider) Open(token string) (person Person, ok bool) {
	ok = p != nil && p.unseal("session", strings.TrimPrefix(token, sessionPrefix), &person)
	return person, ok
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

func (p *Provider) unseal(purpose, text string, value any) bool {
	box, _ := base64.RawURLEncoding.DecodeString(text) // what is left of a damaged one does not open
	plain, err := p.aead.Open(nil, nil, box, []byte(purpose))
	e := envelope{Value: value}
	return err == nil && json.Unmarshal(plain, &e) == nil && time.Now().Unix() < e.Expires
}
