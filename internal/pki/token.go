package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"net/http"
	"strings"

	"kestrel/internal/plan"
)

const tokenPrefix = "kst_"

// NewToken returns a bearer token. Only its hash is ever stored.
func NewToken() string { return tokenPrefix + rand.Text() }

// HashToken returns the hash by which a token is known.
func HashToken(token string) plan.Digest { return sha256.Sum256([]byte(token)) }

// BearerToken returns the token in a request's Authorization header, or "".
func BearerToken(header http.Header) string {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
