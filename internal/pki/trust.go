package pki

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

const trustFormat = 1

// ErrRevoked means that a machine's key has been revoked.
var ErrRevoked = errors.New("the machine has been revoked")

// trust is what a machine has learned since it enrolled. It only grows, and it is saved in the identity folder so that
// an old or empty data folder cannot bring a key back.
type trust struct {
	mu       sync.Mutex
	planKeys Lineage
	revoked  map[plan.KeyID]bool
	barred   map[string]plan.Epoch
	// calls has the calls in progress with other machines.
	calls   map[*call]bool
	unsaved bool
	// saving keeps an older copy from overtaking a newer one.
	saving sync.Mutex
}

// peer is what a certificate says of another machine. sponsor is the agent that signed a provisional one.
type peer struct {
	name    Name
	key     plan.KeyID
	bar     plan.Epoch
	sponsor *peer
}

func (id *Identity) peerOf(cert *x509.Certificate) peer {
	p := peer{name: nameOf(cert.URIs), key: keyID(cert.RawSubjectPublicKeyInfo), bar: barOf(cert)}
	if sponsor := sponsorOf(id.ca, cert); sponsor != nil {
		p.sponsor = new(id.peerOf(sponsor))
	}
	return p
}

func (t *trust) trusts(p peer) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.refuses(p)
}

// refuses needs the lock, as does endUntrusted.
func (t *trust) refuses(p peer) bool {
	return t.ended(p) || p.sponsor != nil && t.refuses(*p.sponsor)
}

func (t *trust) endUntrusted() {
	for c := range t.calls {
		if t.refuses(c.peer) {
			c.end(ErrRevoked)
		}
	}
}

type call struct {
	peer peer
	end  context.CancelCauseFunc
}

type savedTrust struct {
	PlanKeys Lineage               `json:"plan_keys"`
	Revoked  []plan.KeyID          `json:"revoked,omitempty"`
	Barred   map[string]plan.Epoch `json:"barred,omitempty"`
}

func keyID(publicKeyInfo []byte) plan.KeyID {
	sum := sha256.Sum256(publicKeyInfo)
	return plan.KeyID(base64.RawURLEncoding.EncodeToString(sum[:18]))
}

func readTrust(dir string) (saved savedTrust, _ error) {
	path := filepath.Join(dir, trustFile)
	if err := durable.Load(path, trustFormat, &saved); err != nil {
		return saved, err
	}
	if len(saved.PlanKeys.Keys) == 0 {
		return saved, fmt.Errorf("%s: %w", path, durable.ErrDamaged)
	}
	return saved, nil
}

func (id *Identity) loadTrust() error {
	saved, err := readTrust(id.dir)
	if err != nil {
		return err
	}
	id.planKeys, id.revoked, id.calls = saved.PlanKeys, map[plan.KeyID]bool{}, map[*call]bool{}
	id.barred = map[string]plan.Epoch{}
	maps.Copy(id.barred, saved.Barred)
	for _, key := range saved.Revoked {
		id.revoked[key] = true
	}
	return nil
}

// SaveTrust writes any plan keys and revocations that the machine has learned.
func (id *Identity) SaveTrust() error {
	id.saving.Lock()
	defer id.saving.Unlock()
	id.mu.Lock()
	if !id.unsaved {
		id.mu.Unlock()
		return nil
	}
	saved := savedTrust{id.planKeys, slices.Sorted(maps.Keys(id.revoked)), maps.Clone(id.barred)}
	id.unsaved = false
	id.mu.Unlock()

	err := durable.Save(filepath.Join(id.dir, trustFile), trustFormat, saved)
	id.mu.Lock()
	defer id.mu.Unlock()
	id.unsaved = id.unsaved || err != nil
	return err
}

// Revoke refuses the keys from now on, and ends the calls in progress with their holders.
func (id *Identity) Revoke(keys ...plan.KeyID) {
	id.mu.Lock()
	defer id.mu.Unlock()
	known := len(id.revoked)
	for _, key := range keys {
		id.revoked[key] = true
	}
	if len(id.revoked) == known {
		return
	}
	id.unsaved = true
	id.endUntrusted()
}

// IsRevoked reports whether the machine knows the key to be revoked.
func (id *Identity) IsRevoked(key plan.KeyID) bool {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.revoked[key]
}

// WhileTrusted returns a context that ends, with the cause ErrRevoked, once the connection's peer is revoked.
func (id *Identity) WhileTrusted(ctx context.Context, state *tls.ConnectionState) (context.Context, context.CancelFunc) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ctx, func() {}
	}
	ctx, end := context.WithCancelCause(ctx)
	c := &call{id.peerOf(state.PeerCertificates[0]), end}
	id.mu.Lock()
	defer id.mu.Unlock()
	id.calls[c] = true
	if id.refuses(c.peer) {
		end(ErrRevoked)
	}
	return ctx, func() {
		end(nil)
		id.mu.Lock()
		defer id.mu.Unlock()
		delete(id.calls, c)
	}
}

// Callers returns the names and keys of the trusted machines of a role with which a call is in progress.
func (id *Identity) Callers(role Role) (claims []Claim) {
	id.mu.Lock()
	defer id.mu.Unlock()
	for c := range id.calls {
		if p := c.peer; p.name.Role == role && !id.refuses(p) {
			claims = append(claims, Claim{Name: p.name, Key: p.key})
		}
	}
	return claims
}
