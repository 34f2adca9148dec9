package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// Identity is a machine's own certificate, and what it trusts.
type Identity struct {
	Name       Name
	cert       tls.Certificate
	ca         *x509.Certificate
	planPublic ed25519.PublicKey
}

// Load reads an identity folder.
func Load(dir string) (*Identity, error) {
	cert, err1 := tls.LoadX509KeyPair(filepath.Join(dir, certFile), filepath.Join(dir, keyFile))
	ca, err2 := readCert(filepath.Join(dir, CAFile))
	planPublic, err3 := readPEM[ed25519.PublicKey](filepath.Join(dir, planPublicFile), x509.ParsePKIXPublicKey)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, fmt.Errorf("load identity: %w", err)
	}
	return &Identity{Name: nameOf(cert.Leaf), cert: cert, ca: ca, planPublic: planPublic}, nil
}

// Cluster returns the cluster's name.
func (id *Identity) Cluster() string { return id.ca.Subject.CommonName }

// ServerTLS returns the configuration of the machine's port. A client may show no certificate, as people with tokens do;
// one that shows a bad certificate is refused. Handlers learn who called from Peer.
func (id *Identity) ServerTLS() *tls.Config {
	// Naming our CA keeps browsers from offering their users' other certificates.
	pool := x509.NewCertPool()
	pool.AddCert(id.ca)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.cert}, SessionTicketsDisabled: true,
		ClientAuth: tls.RequestClientCert, ClientCAs: pool,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			return verify(id.ca, id.Name, state.PeerCertificates[0], HQ, Site, Node)
		},
	}
}

// ClientTLS returns the configuration for calling machines that have one of the roles.
func (id *Identity) ClientTLS(roles ...Role) *tls.Config {
	config := clientTLS(id.ca, id.Name, roles)
	config.Certificates = []tls.Certificate{id.cert}
	return config
}

// OperatorTLS returns the configuration with which a person calls a machine of the role.
func OperatorTLS(caPath string, role Role) (*tls.Config, error) {
	ca, err := readCert(caPath)
	if err != nil {
		return nil, err
	}
	return clientTLS(ca, Name{}, []Role{role}), nil
}

func clientTLS(ca *x509.Certificate, self Name, roles []Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The standard check goes by host name and date. Ours goes by role and plant.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verify(ca, self, state.PeerCertificates[0], roles...) },
	}
}

func verify(ca *x509.Certificate, self Name, cert *x509.Certificate, roles ...Role) error {
	if err := cert.CheckSignatureFrom(ca); err != nil {
		return fmt.Errorf("certificate is not from cluster %s: %w", ca.Subject.CommonName, err)
	}
	peer := nameOf(cert)
	switch {
	case !slices.Contains(roles, peer.Role):
		return fmt.Errorf("%s has the role %q, not one of %v", peer, peer.Role, roles)
	case self.Plant() != "" && peer.Plant() != "" && peer.Plant() != self.Plant():
		return fmt.Errorf("%s is not in plant %s", peer, self.Plant())
	case self.Role != HQ && peer.Role != HQ:
		// An expiry or a wrong clock may cost a plant its link, never its inspection.
		return nil
	}
	if now := time.Now(); now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		return fmt.Errorf("the certificate of %s is valid from %s to %s, and this machine's clock says %s", peer,
			cert.NotBefore.Format(time.DateOnly), cert.NotAfter.Format(time.DateOnly), now.Format(time.DateOnly))
	}
	return nil
}
