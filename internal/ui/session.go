package ui

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"kestrel/internal/pki"
)

// clockStep is how far a machine's clock may be set back without ending its browsers' sessions.
const clockStep = time.Hour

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

// sealed is what a cookie holds.
type sealed struct {
	Token string `json:"token"`
	// Expires is in Unix nanoseconds, and Machine is the one at which the session began.
	Expires int64  `json:"expires"`
	Machine string `json:"machine"`
	// Elsewhere is SignOuts.Elsewhere as it was then.
	Elsewhere int64 `json:"elsewhere"`
}

func (s sessions) seal(session sealed) *http.Cookie {
	plain, _ := json.Marshal(session) // it holds only plain values
	return s.cookie(base64.RawURLEncoding.EncodeToString(s.aead.Seal(nil, nil, plain, nil)))
}

// open returns the request's session, or the zero value if it has none that is whole and in date.
func (s sessions) open(r *http.Request, now time.Time) (session sealed) {
	cookie, err := r.Cookie(s.name)
	if err != nil {
		return sealed{}
	}
	box, _ := base64.RawURLEncoding.DecodeString(cookie.Value) // what is left of a damaged one does not open
	plain, err := s.aead.Open(nil, nil, box, nil)
	if err != nil || json.Unmarshal(plain, &session) != nil || !pki.SessionInDate(time.Unix(0, session.Expires), now, clockStep) {
		return sealed{}
	}
	return session
}

// begin returns the cookie of a new session.
func (room *Room) begin(token, name string, now time.Time) *http.Cookie {
	return room.sessions.seal(sealed{
		Token: token, Expires: now.Add(pki.SessionLife).UnixNano(), Machine: room.Machine,
		Elsewhere: room.SignOuts.SignOuts().Elsewhere(name, room.Machine),
	})
}
