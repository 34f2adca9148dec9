package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

// ErrNotEnrolled means that an identity folder has no certificate yet.
var ErrNotEnrolled = errors.New("it holds no certificate")

// Identity is a machine's own certificate, and what it trusts. Both change while it runs.
type Identity struct {
	Name Name
	dir  string
	ca   *x509.Certificate
	key  crypto.Signer
	cert atomic.Pointer[tls.Certificate]
	trust
}

// OwnKey returns the key in an identity folder, and makes one if there is none for this name. It never leaves the folder.
// A disk image may carry a key that was made under another name, and its copies must not share that.
func OwnKey(dir string, name Name) (crypto.Signer, error) {
	key, err := keyFor(dir, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = newKey(); err != nil {
		return nil, err
	}
	if err := writeKey(dir, keyFile, key); err != nil {
		return nil, err
	}
	return key, durable.WriteFile(filepath.Join(dir, keyNameFile), []byte(name.ID+"\n"))
}

// TrialKey is OwnKey for a trial that must write nothing.
func TrialKey(dir string, name Name) (crypto.Signer, error) {
	if key, err := keyFor(dir, name); err == nil {
		return key, nil
	}
	return newKey()
}

func keyFor(dir string, name Name) (*ecdsa.PrivateKey, error) {
	if madeFor, err := os.ReadFile(filepath.Join(dir, keyNameFile)); err == nil && strings.TrimSpace(string(madeFor)) != name.ID {
		return nil, fs.ErrNotExist
	}
	return readKey(filepath.Join(dir, keyFile))
}

func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// Install completes an identity folder that has its key.
func Install(dir string, g Grant) error {
	ca, err := x509.ParseCertificate(g.CA)
	if err != nil {
		return err
	}
	if err := g.PlanKeys.check(ca); err != nil {
		return err
	}
	err = errors.Join(
		writePEM(dir, CAFile, "CERTIFICATE", g.CA),
		durable.Save(filepath.Join(dir, trustFile), trustFormat, savedTrust{PlanKeys: g.PlanKeys}),
	)
	if err != nil {
		return err
	}
	// The certificate comes last, since it marks the folder as complete.
	return writePEM(dir, certFile, "CERTIFICATE", g.Certificate)
}

// Load reads an identity folder.
func Load(dir string) (*Identity, error) {
	if _, err := os.Stat(filepath.Join(dir, certFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("identity folder %s: %w", dir, ErrNotEnrolled)
	}
	leaf, err1 := readCert(filepath.Join(dir, certFile))
	key, err2 := readKey(filepath.Join(dir, keyFile))
	ca, err3 := readCert(filepath.Join(dir, CAFile))
	id := &Identity{dir: dir, ca: ca, key: key}
	err := errors.Join(err1, err2, err3)
	if err == nil {
		id.Name = nameOf(leaf.URIs)
		err = errors.Join(id.loadTrust(), id.use(leaf))
	}
	if err != nil {
		return nil, fmt.Errorf("load the identity in %s: %w", dir, err)
	}
	return id, nil
}

// use makes the certificate the one that new connections show.
func (id *Identity) use(leaf *x509.Certificate) error {
	if !binds(leaf, id.Name, id.key.Public()) || leaf.CheckSignatureFrom(id.ca) != nil && sponsorOf(id.ca, leaf) == nil {
		return fmt.Errorf("the certificate is not one of cluster %s for %s and its key", id.Cluster(), id.Name)
	}
	// The CA goes along, for a new machine that knows only its hash.
	id.cert.Store(&tls.Certificate{Certificate: [][]byte{leaf.Raw, id.ca.Raw}, PrivateKey: id.key, Leaf: leaf})
	return nil
}

func binds(leaf *x509.Certificate, name Name, key crypto.PublicKey) bool {
	held, ok := leaf.PublicKey.(*ecdsa.PublicKey)
	return ok && held.Equal(key) && nameOf(leaf.URIs) == name
}

// Renew takes a new certificate into use, and then saves it.
func (id *Identity) Renew(der []byte) error {
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	if err := id.use(leaf); err != nil {
		return err
	}
	return writePEM(id.dir, certFile, "CERTIFICATE", der)
}

// Dir returns the identity folder, which is the place for what an old or empty data folder must not undo.
func (id *Identity) Dir() string { return id.dir }

// Cluster returns the cluster's name.
func (id *Identity) Cluster() string { return id.ca.Subject.CommonName }

// Certificate returns the certificate in use.
func (id *Identity) Certificate() *x509.Certificate { return id.cert.Load().Leaf }

// Expires returns when the certificate in use ends.
func (id *Identity) Expires() time.Time { return id.Certificate().NotAfter }

// RenewalDue reports whether a certificate that ends at the given time should be replaced.
func RenewalDue(expires, now time.Time) bool { return expires.Sub(now) < CertificateLife/2 }

// KeyID returns the hash of the machine's key.
func (id *Identity) KeyID() plan.KeyID { return keyID(id.Certificate().RawSubjectPublicKeyInfo) }

// Claim returns what the certificate in use says.
func (id *Identity) Claim() Claim {
	leaf := id.Certificate()
	return Claim{Name: id.Name, Hosts: joinHosts(leaf.DNSNames, leaf.IPAddresses), Key: id.KeyID(), Certified: true, key: leaf.PublicKey}
}
