package ui

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"
)

// sessionLife outlasts a shift.
const sessionLife = 12 * time.Hour

// sessions seals tokens into cookies. A browser sends a cookie to every port of its host, so the cookie must be of no
// use at the API. The token inside is checked at each request, so the session ends with it, or with a sign-out.
type sessions struct {
	name string
	aead cipher.AEAD
}

func newSessions(key [32]byte) sessions {
	block, _ := aes.NewCipher(key[:]) // these fail only for another size of key or another cipher
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	// Each key has a name of its own, so that rooms on one host keep their cookies apart.
	sum := sha256.Sum256(key[:])
	return sessions{fmt.Sprintf("__Host-kestrel-%x", sum[:6]), aead}
}

// cookie is Lax so that a link in an alert opens the page: no GET changes anything.
func (s sessions) cookie(value string) *http.Cookie {
	return &http.Cookie{Name: s.name, Value: value, Path: "/", Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode}
}

func (s sessions) begin(token string, now time.Time) *http.Cookie {
	plain := append(binary.AppendVarint(nil, now.Add(sessionLife).UnixNano()), token...)
	return s.cookie(base64.RawURLEncoding.EncodeToString(s.aead.Seal(nil, nil, plain, nil)))
}

// open returns the token and expiry of the request's session, or "" if it has none that is whole and in date.
func (s sessions) open(r *http.Request, now time.Time) (token string, expires int64) {
	cookie, err := r.Cookie(s.name)
	if err != nil {
		return "", 0
	}
	sealed, _ := base64.RawURLEncoding.DecodeString(cookie.Value) // what is left of a damaged one does not open
	plain, err := s.aead.Open(nil, nil, sealed, nil)
	expires, size := binary.Varint(plain)
	if err != nil || size <= 0 || now.UnixNano() >= expires {
		return "", 0
	}
	return string(plain[size:]), expires
}
