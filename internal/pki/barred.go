package pki

import (
	"crypto/x509"
	"strconv"

	"kestrel/internal/plan"
)

// Up to release 3, an HQ that had lost a part of its history barred a name from an epoch on. Those bars still hold.
// A certificate says which bar it was given after. Dates would not do, since clocks can be wrong.

// barOf returns the epoch of the last bar on its name that the certificate has passed, or zero.
func barOf(cert *x509.Certificate) plan.Epoch {
	epoch, _ := strconv.ParseUint(cert.Subject.SerialNumber, 10, 64) // most have none
	return plan.Epoch(epoch)
}

// Bar is End for the certificates from before each name's epoch.
func (id *Identity) Bar(names map[string]plan.Epoch) { id.End(plan.Revocations{Barred: names}) }

// Ended reports whether the machine knows that the certificate's holder has been revoked, by its key, by its name
// or with the agent that admitted it.
func (id *Identity) Ended(cert *x509.Certificate) bool {
	p := id.peerOf(cert)
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.refuses(p)
}

// ended needs the lock. No replica can be ended, or an agent could shut one out by naming its key as a dead node's.
func (t *trust) ended(p peer) bool {
	return p.name.Role != HQ && (t.revoked.Keys[p.key] || p.bar < t.revoked.Barred[p.name.ID])
}

// BarOn returns the epoch of the last bar on the name that the machine knows of, or zero.
func (id *Identity) BarOn(name Name) plan.Epoch {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.revoked.Barred[name.ID]
}
