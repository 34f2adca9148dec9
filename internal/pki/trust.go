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
	"kestrel/internal/platform/watch"
)

const trustFormat = 1

// ErrRevoked means that a machine's key has been revoked.
var ErrRevoked = errors.New("the machine has been revoked")

// trust is what a machine has learned since it enrolled. It only grows, and it is saved in the identity folder so that
// an old or empty data folder cannot bring a key back.
type trust struct {
	mu       sync.Mutex
	planKeys Lineage
	revoked  plan.Revocations
	lists    []List
	// callers has the machines with which there has been a call since the start.
	callers map[caller]peer
	// calls has the calls in progress with other machines.
	calls map[*call]bool
	// Unsaved says that the disk lacks some of this, and changes counts what has been learned.
	Unsaved watch.Value[bool]
	changes uint64
	// saving keeps an older copy from overtaking a newer one.
	saving sync.Mutex
}

// peer is what a certificate says of another machine. sponsor is the agent that signed a provisional one.
type peer struct {
	name      Name
	key       plan.KeyID
	bar       plan.Epoch
	sponsor   *peer
	admission plan.Admission
}

func (id *Identity) peerOf(cert *x509.Certificate) peer {
	p := peer{name: nameOf(cert.URIs), key: keyID(cert.RawSubjectPublicKeyInfo), bar: barOf(cert)}
	if sponsor := sponsorOf(id.ca, cert); sponsor != nil {
		p.sponsor = new(id.peerOf(sponsor))
		p.admission = plan.Admission{Token: tokenOf(cert), Sponsor: p.sponsor.key}
	}
	return p
}

func (t *trust) trusts(p peer) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.refuses(p)
}

// refuses needs the lock, as do endUntrusted and noteChange.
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

func (t *trust) noteChange() {
	t.changes++
	t.Unsaved.Set(true)
}

type caller struct {
	name Name
	key  plan.KeyID
}

type call struct {
	peer peer
	end  context.CancelCauseFunc
}

type savedTrust struct {
	PlanKeys Lineage               `json:"plan_keys"`
	Revoked  []plan.KeyID          `json:"revoked,omitempty"`
	Barred   map[string]plan.Epoch `json:"barred,omitempty"`
	Tokens   map[plan.Digest]bool  `json:"tokens,omitempty"`
	Lists    []plan.Signed         `json:"lists,omitempty"`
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
	id.planKeys, id.calls, id.callers = saved.PlanKeys, map[*call]bool{}, map[caller]peer{}
	id.revoked = plan.Revocations{Keys: plan.SetOf(saved.Revoked...), Barred: saved.Barred, Tokens: saved.Tokens}
	for _, list := range saved.Lists {
		if err := id.TakeList(list); err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(id.dir, trustFile), err)
		}
	}
	id.Unsaved.Set(false)
	return nil
}

// SaveTrust writes any plan keys and revocations that the machine has learned.
func (id *Identity) SaveTrust() error {
	id.saving.Lock()
	defer id.saving.Unlock()
	id.mu.Lock()
	if unsaved, _ := id.Unsaved.Get(); !unsaved {
		id.mu.Unlock()
		return nil
	}
	saved := savedTrust{PlanKeys: id.planKeys, Revoked: slices.Sorted(maps.Keys(id.revoked.Keys)), Barred: id.revoked.Barred, Tokens: id.revoked.Tokens}
	for _, list := range id.lists {
		saved.Lists = append(saved.Lists, list.Signed)
	}
	changes := id.changes
	id.mu.Unlock()

	err := durable.Save(filepath.Join(id.dir, trustFile), trustFormat, saved)
	id.mu.Lock()
	defer id.mu.Unlock()
	id.Unsaved.Set(err != nil || id.changes != changes)
	return err
}

// Revoke is End for keys.
func (id *Identity) Revoke(keys ...plan.KeyID) { id.End(plan.Revocations{Keys: plan.SetOf(keys...)}) }

// IsRevoked reports whether the machine knows the key to be revoked.
func (id *Identity) IsRevoked(key plan.KeyID) bool {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.revoked.Keys[key]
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
	id.calls[c], id.callers[caller{c.peer.name, c.peer.key}] = true, c.peer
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

// Callers returns the names and keys of the trusted machines of a role with which there has been a call since the start.
func (id *Identity) Callers(role Role) (claims []Claim) {
	id.mu.Lock()
	defer id.mu.Unlock()
	for _, p := range id.callers {
		if p.name.Role == role && !id.refuses(p) {
			claims = append(claims, Claim{Name: p.name, Key: p.key, Admission: p.admission})
		}
	}
	return claims
}
