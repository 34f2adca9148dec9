package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Why a certificate is refused, besides ErrRevoked.
var (
	ErrStranger = errors.New("not the machine that was expected")
	ErrDates    = errors.New("certificate out of date")
)

// ServerTLS returns the configuration of the machine's port. A client may show no certificate, as people with tokens do;
// one that shows a bad certificate is refused. Handlers learn who called from Peer.
func (id *Identity) ServerTLS() *tls.Config {
	// Naming our CA keeps browsers from offering their users' other certificates.
	pool := x509.NewCertPool()
	pool.AddCert(id.ca)
	oldest := uint16(tls.VersionTLS13)
	if id.Name.Role == Site {
		oldest = tls.VersionTLS12 // a plant's quality system may have nothing newer to send its labels with
	}
	return &tls.Config{
		MinVersion: oldest, SessionTicketsDisabled: true,
		// These are for TLS 1.2, where Go's own list also has ciphers in CBC mode.
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
		},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.cert.Load(), nil },
		ClientAuth:     tls.RequestClientCert, ClientCAs: pool,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			if state.Version < tls.VersionTLS13 {
				return errors.New("a machine's certificate is taken only over TLS 1.3")
			}
			return id.admit(state, HQ, Site, Node)
		},
	}
}

// ClientTLS returns the configuration for calling machines that have one of the roles.
func (id *Identity) ClientTLS(roles ...Role) *tls.Config {
	config := id.AnonymousTLS(roles...)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		shown := *id.cert.Load()
		shown.Certificate = shown.Certificate[:1]
		return &shown, nil
	}
	return config
}

// PlantTLS is ClientTLS for the plant's other machines. A machine that reached itself would count its own disk as the second.
func (id *Identity) PlantTLS() *tls.Config {
	config := id.ClientTLS(Site, Node)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if nameOf(state.PeerCertificates[0].URIs) == id.Name {
			return fmt.Errorf("%w: that is %s itself", ErrStranger, id.Name.ID)
		}
		return id.admit(state, Site, Node)
	}
	return config
}

// AnonymousTLS is ClientTLS without showing a certificate, so it works when the machine's own has expired.
func (id *Identity) AnonymousTLS(roles ...Role) *tls.Config {
	return clientTLS(func(state tls.ConnectionState) error { return id.admit(state, roles...) })
}

// OperatorTLS returns the configuration with which a person calls a machine of the role.
func OperatorTLS(caPath string, role Role) (*tls.Config, error) {
	ca, err := readCert(caPath)
	if err != nil {
		return nil, err
	}
	return clientTLS(func(state tls.ConnectionState) error { return verify(ca, Name{}, state.PeerCertificates[0], role) }), nil
}

// clientTLS replaces the standard check, which goes by host name and date, with one that goes by role and plant.
func clientTLS(check func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, VerifyConnection: check}
}

func (id *Identity) admit(state tls.ConnectionState, roles ...Role) error {
	cert := state.PeerCertificates[0]
	if !id.trusts(id.peerOf(cert)) {
		return fmt.Errorf("%s: %w", nameOf(cert.URIs), ErrRevoked)
	}
	return verify(id.ca, id.Name, cert, roles...)
}

func verify(ca *x509.Certificate, self Name, cert *x509.Certificate, roles ...Role) error {
	if cert.CheckSignatureFrom(ca) != nil && (self.Role == HQ || sponsorOf(ca, cert) == nil) {
		return fmt.Errorf("%w: its certificate is not from cluster %s", ErrStranger, ca.Subject.CommonName)
	}
	peer := nameOf(cert.URIs)
	switch {
	case !slices.Contains(roles, peer.Role):
		return fmt.Errorf("%w: %s has the role %q, not one of %v", ErrStranger, peer, peer.Role, roles)
	case self.Plant() != "" && peer.Plant() != "" && peer.Plant() != self.Plant():
		return fmt.Errorf("%w: %s is not in plant %s", ErrStranger, peer, self.Plant())
	case self.Role != HQ && peer.Role != HQ:
		// An expiry or a wrong clock may cost a plant its link, never its inspection.
		return nil
	}
	if now := time.Now(); now.Before(cert.NotBefore) || now.After(cert.NotAfter) {
		return fmt.Errorf("%w: that of %s is valid from %s to %s, and this machine's clock says %s", ErrDates, peer,
			cert.NotBefore.Format(time.DateOnly), cert.NotAfter.Format(time.DateOnly), now.Format(time.DateOnly))
	}
	return nil
}
