package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrel/internal/platform/durable"
)

const (
	caLife = 30 * 365 * 24 * time.Hour
	// CertificateLife is how long a machine's certificate lasts. It is renewed when half of that is left.
	CertificateLife = 365 * 24 * time.Hour
	// Backdate lets a machine whose clock is behind accept a new certificate.
	Backdate = 48 * time.Hour
)

// Authority holds a cluster's two secrets: the key of its CA and the key that signs its plans.
type Authority struct {
	ca    *x509.Certificate
	caKey *ecdsa.PrivateKey
	// planKey is the first plan key.
	planKey ed25519.PrivateKey
	// lineages caches a Lineage for each key's number.
	lineages sync.Map
}

// NewAuthority founds a cluster.
func NewAuthority() (*Authority, error) {
	caKey, err := newKey()
	if err != nil {
		return nil, err
	}
	_, planKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "kestrel-" + strings.ToLower(rand.Text()[:12])},
		NotBefore: time.Now().Add(-Backdate), NotAfter: time.Now().Add(caLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, caKey.Public(), caKey)
	if err != nil {
		return nil, err
	}
	ca, err := x509.ParseCertificate(der)
	return &Authority{ca: ca, caKey: caKey, planKey: planKey}, err
}

// LoadAuthority reads the cluster's secrets from an HQ replica's identity folder.
func LoadAuthority(dir string) (*Authority, error) {
	a, err1 := loadSecrets(dir)
	trust, err2 := readTrust(dir)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if !trust.PlanKeys.Keys[0].Equal(a.planKey.Public()) {
		return nil, fmt.Errorf("%s: %w: it is not the key that %s names", filepath.Join(dir, planKeyFile), durable.ErrDamaged, trustFile)
	}
	return a, nil
}

func loadSecrets(dir string) (*Authority, error) {
	ca, err1 := readCert(filepath.Join(dir, CAFile))
	caKey, err2 := readKey(filepath.Join(dir, caKeyFile))
	planKey, err3 := readPEM[ed25519.PrivateKey](filepath.Join(dir, planKeyFile), x509.ParsePKCS8PrivateKey)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	// Most damage to a key gives another valid key.
	if !caKey.PublicKey.Equal(ca.PublicKey) {
		return nil, fmt.Errorf("%s: %w: it is not the key of %s", filepath.Join(dir, caKeyFile), durable.ErrDamaged, CAFile)
	}
	return &Authority{ca: ca, caKey: caKey, planKey: planKey}, nil
}

// Cluster returns the cluster's name.
func (a *Authority) Cluster() string { return a.ca.Subject.CommonName }

// Grant is all that a machine needs besides its own key.
type Grant struct {
	CA          []byte  `json:"ca"`
	Certificate []byte  `json:"certificate"`
	PlanKeys    Lineage `json:"plan_keys"`
}

// Grant certifies the claim until the given time. planKey is the number of the plan key in force.
func (a *Authority) Grant(c Claim, until time.Time, planKey int) (Grant, error) {
	cert, err := a.certify(c, until)
	if err != nil {
		return Grant{}, err
	}
	lineage, err := a.lineage(planKey)
	return Grant{CA: a.ca.Raw, Certificate: cert, PlanKeys: lineage}, err
}

// Issue writes an identity folder without an enrolment, as HQ's own replicas need.
func (a *Authority) Issue(dir string, name Name, hosts ...string) error {
	key, err := OwnKey(dir, name)
	if err != nil {
		return err
	}
	grant, err := a.Grant(Claim{Name: name, Hosts: hosts, key: key.Public()}, time.Now().Add(CertificateLife), 0)
	if err != nil {
		return err
	}
	if err := Install(dir, grant); err != nil || name.Role != HQ {
		return err
	}
	return errors.Join(writeKey(dir, caKeyFile, a.caKey), writeKey(dir, planKeyFile, a.planKey))
}

func (a *Authority) certify(c Claim, until time.Time) ([]byte, error) {
	return x509.CreateCertificate(rand.Reader, c.template(until), a.ca, c.key, a.caKey)
}

func (c Claim) template(until time.Time) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: c.Name.ID}, URIs: []*url.URL{c.Name.uri()},
		NotBefore: time.Now().Add(-Backdate), NotAfter: until,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	template.DNSNames, template.IPAddresses = splitHosts(c.Hosts)
	if c.Bar > 0 {
		template.Subject.SerialNumber = strconv.FormatUint(uint64(c.Bar), 10)
	}
	return template
}
