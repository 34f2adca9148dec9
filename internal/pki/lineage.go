package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"

	"kestrel/internal/plan"
)

// ErrRetiredKey means that a plan is signed by a key that has since been rotated out.
var ErrRetiredKey = errors.New("the plan is signed with a key that has been retired")

var errNotHQs = errors.New("the plan's signature is not HQ's")

// Lineage is every plan key so far. After a rotation it follows each plan's signature, so a machine can skip any number.
type Lineage struct {
	// Keys has the first key first, and the one in force last.
	Keys []ed25519.PublicKey `json:"keys"`
	// Handovers[i] is the signature of Keys[i] on its successor.
	Handovers [][]byte `json:"handovers,omitempty"`
	// Seal is the CA's signature on the last key. Without it, whoever stole a key could name a successor of their own.
	Seal []byte `json:"seal"`
}

func (l Lineage) statement(number int) []byte {
	return fmt.Appendf(nil, "kestrel plan key %d is %x", number, []byte(l.Keys[number]))
}

func (l Lineage) check(ca *x509.Certificate) error {
	last := len(l.Keys) - 1
	if last != len(l.Handovers) || ca.CheckSignature(x509.ECDSAWithSHA256, l.statement(last), l.Seal) != nil {
		return errNotHQs
	}
	for i, key := range l.Keys {
		if len(key) != ed25519.PublicKeySize || i < last && !ed25519.Verify(key, l.statement(i+1), l.Handovers[i]) {
			return errNotHQs
		}
	}
	return nil
}

// planSigner returns a plan key. Those after the first are derived from the CA's key, so no secret enters the log or a
// backup, and every replica has them all, whatever it is restored from.
func (a *Authority) planSigner(number int) (ed25519.PrivateKey, error) {
	if number == 0 {
		return a.planKey, nil
	}
	secret, err := a.caKey.Bytes()
	if err != nil {
		return nil, err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("kestrel plan key %d", number), ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func (a *Authority) lineage(last int) (Lineage, error) {
	if cached, ok := a.lineages.Load(last); ok {
		return cached.(Lineage), nil
	}
	var l Lineage
	var previous ed25519.PrivateKey
	for number := range last + 1 {
		key, err := a.planSigner(number)
		if err != nil {
			return l, err
		}
		l.Keys = append(l.Keys, key.Public().(ed25519.PublicKey))
		if previous != nil {
			l.Handovers = append(l.Handovers, ed25519.Sign(previous, l.statement(number)))
		}
		previous = key
	}
	sum := sha256.Sum256(l.statement(last))
	var err error
	if l.Seal, err = ecdsa.SignASN1(rand.Reader, a.caKey, sum[:]); err == nil {
		a.lineages.Store(last, l)
	}
	return l, err
}

// signature signs a plan's bytes with the numbered key. Unless that is the first, its lineage follows.
func (a *Authority) signature(body []byte, number int) ([]byte, error) {
	key, err := a.planSigner(number)
	if err != nil {
		return nil, err
	}
	signature := ed25519.Sign(key, body)
	if number == 0 {
		return signature, nil
	}
	lineage, err := a.lineage(number)
	if err != nil {
		return nil, err
	}
	proof, err := json.Marshal(lineage)
	return append(signature, proof...), err
}

// checkSignature checks one signature, unless the plan is the first that the machine sees after a rotation.
func (id *Identity) checkSignature(signed *plan.Signed) (retired bool, err error) {
	var shown Lineage
	if len(signed.Signature) < ed25519.SignatureSize {
		return false, errNotHQs
	}
	signature, proof := signed.Signature[:ed25519.SignatureSize], signed.Signature[ed25519.SignatureSize:]
	if len(proof) > 0 && json.Unmarshal(proof, &shown) != nil {
		return false, errNotHQs
	}
	number := max(0, len(shown.Keys)-1)
	keys, err := id.learn(shown)
	if err != nil || !ed25519.Verify(keys[number], signed.Body, signature) {
		return false, errNotHQs
	}
	return number < len(keys)-1, nil
}

// learn takes over a lineage that continues the machine's own, and returns the keys that it then knows.
func (id *Identity) learn(shown Lineage) ([]ed25519.PublicKey, error) {
	id.mu.Lock()
	defer id.mu.Unlock()
	known := id.planKeys.Keys
	if len(shown.Keys) <= len(known) {
		return known, nil
	}
	if last := len(known) - 1; !known[last].Equal(shown.Keys[last]) || shown.check(id.ca) != nil {
		return nil, errNotHQs
	}
	id.planKeys = shown
	id.noteChange()
	return shown.Keys, nil
}
