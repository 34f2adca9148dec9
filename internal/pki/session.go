package pki

import (
	"crypto"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"time"
)

// SessionKey returns the key that seals HQ's browser sessions. It is the same on every replica.
func (a *Authority) SessionKey() [32]byte { return deriveKey(a.caKey, sessions) }

// CopyKey returns the key that seals the plants' copies of HQ's log. It is the same on every replica.
func (a *Authority) CopyKey() [32]byte { return deriveKey(a.caKey, "kestrel copies of the log 1") }

// AdminKey returns the key that signs the admin tokens which are made from an identity folder.
func (a *Authority) AdminKey() [32]byte { return deriveKey(a.caKey, "kestrel admin tokens 1") }

// BackupKey returns the key that seals HQ's backups.
func (a *Authority) BackupKey() [32]byte { return deriveKey(a.caKey, "kestrel backups 1") }

// Founded returns when the cluster was founded.
func (a *Authority) Founded() time.Time { return a.ca.NotBefore.Add(Backdate) }

// SessionKey returns the key that seals this machine's browser sessions. It outlasts restarts and renewals.
func (id *Identity) SessionKey() [32]byte { return deriveKey(id.key, sessions) }

const sessions = "kestrel browser sessions 1"

func deriveKey(private crypto.Signer, purpose string) [32]byte {
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		panic(err) // it was read in this form
	}
	key, err := hkdf.Key(sha256.New, der, nil, purpose, 32)
	if err != nil {
		panic(err) // only a far longer key fails
	}
	return [32]byte(key)
}

// SessionLife outlasts a shift. It is also how long a person keeps a role after leaving its group.
const SessionLife = 12 * time.Hour

// SessionInDate reports whether a session that ends at the given time may be used now. One with more left than its life
// and the skew began on a clock that was ahead.
func SessionInDate(expires, now time.Time, skew time.Duration) bool {
	return now.Before(expires) && expires.Sub(now) <= SessionLife+skew
}
