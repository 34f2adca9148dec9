package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	caLife   = 30 * 365 * 24 * time.Hour
	certLife = 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 48 * time.Hour
)

// Authority holds a cluster's two secrets: the key of its CA and the key that signs its plans.
type Authority struct {
	ca      *x509.Certificate
	caKey   *ecdsa.PrivateKey
	planKey ed25519.PrivateKey
}

// NewAuthority founds a cluster.
func NewAuthority() (*Authority, error) {
	caKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	_, planKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "kestrel-" + strings.ToLower(rand.Text()[:12])},
		NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(caLife),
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
	ca, err1 := readCert(filepath.Join(dir, CAFile))
	caKey, err2 := readPEM[*ecdsa.PrivateKey](filepath.Join(dir, caKeyFile), x509.ParsePKCS8PrivateKey)
	planKey, err3 := readPEM[ed25519.PrivateKey](filepath.Join(dir, planKeyFile), x509.ParsePKCS8PrivateKey)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	return &Authority{ca: ca, caKey: caKey, planKey: planKey}, nil
}

// Cluster returns the cluster's name.
func (a *Authority) Cluster() string { return a.ca.Subject.CommonName }

// Issue writes a machine's identity folder. hosts are the names and addresses by which ordinary HTTPS clients reach it.
func (a *Authority) Issue(dir string, name Name, hosts ...string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	cert, err := a.certify(name, &key.PublicKey, hosts)
	if err != nil {
		return err
	}
	planPublic, err := x509.MarshalPKIXPublicKey(a.planKey.Public())
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	err = errors.Join(
		writePEM(dir, CAFile, "CERTIFICATE", a.ca.Raw),
		writePEM(dir, planPublicFile, "PUBLIC KEY", planPublic),
		writeKey(dir, keyFile, key),
		writePEM(dir, certFile, "CERTIFICATE", cert),
	)
	if err != nil || name.Role != HQ {
		return err
	}
	return errors.Join(writeKey(dir, caKeyFile, a.caKey), writeKey(dir, planKeyFile, a.planKey))
}

func (a *Authority) certify(name Name, key *ecdsa.PublicKey, hosts []string) ([]byte, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name.ID}, URIs: []*url.URL{name.uri()},
		NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(certLife),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return x509.CreateCertificate(rand.Reader, template, a.ca, key, a.caKey)
}
