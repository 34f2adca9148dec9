package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"kestrel/internal/plan"
)

// Application is a machine's request for a certificate.
type Application struct {
	// Request is a PKCS #10 request, which ties the name to a key that its sender holds.
	Request []byte `json:"request"`
	// Held is the certificate that the machine has, if any. It may have expired.
	Held []byte `json:"held,omitempty"`
}

// Claim is an Application whose signatures have been checked.
type Claim struct {
	Name Name
	// Hosts are the names and addresses by which ordinary HTTPS clients reach the machine.
	// Those of a Certified claim are its certificate's, whatever it asks for.
	Hosts []string
	Key   plan.KeyID
	// Certified says that this cluster has given the name to the key before.
	Certified bool
	// Bar is the epoch of the last bar on the name that the key has passed.
	Bar plan.Epoch
	// Admission is set for a machine with a provisional certificate.
	Admission plan.Admission
	key       crypto.PublicKey
}

// Apply returns the application of a machine that has no certificate.
func Apply(key crypto.Signer, name Name, hosts []string) (Application, error) {
	template := &x509.CertificateRequest{URIs: []*url.URL{name.uri()}}
	template.DNSNames, template.IPAddresses = splitHosts(hosts)
	request, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	return Application{Request: request}, err
}

// Reapply returns the machine's application for a new certificate.
func (id *Identity) Reapply(hosts []string) (Application, error) {
	application, err := Apply(id.key, id.Name, hosts)
	application.Held = id.Certificate().Raw
	return application, err
}

// Examine checks an application. Whether the machine may have the name is for the caller to decide.
func (a *Authority) Examine(application Application) (Claim, error) {
	return examine(a.ca, application)
}

// Examine is Authority.Examine for a site agent.
func (id *Identity) Examine(application Application) (Claim, error) {
	return examine(id.ca, application)
}

func examine(ca *x509.Certificate, application Application) (Claim, error) {
	request, err := x509.ParseCertificateRequest(application.Request)
	if err != nil {
		return Claim{}, fmt.Errorf("read the request: %w", err)
	}
	key, ok := request.PublicKey.(*ecdsa.PublicKey)
	if !ok || key.Curve != elliptic.P256() || request.CheckSignature() != nil {
		return Claim{}, errors.New("the request is not signed by a P-256 key of its own")
	}
	name, err := ParseName(nameOf(request.URIs).ID)
	if err != nil {
		return Claim{}, err
	}
	// The key is encoded anew, as it will be in the certificate, so that one key has one KeyID.
	info, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return Claim{}, err
	}
	held, unreadable := x509.ParseCertificate(application.Held)
	claim := Claim{Name: name, Hosts: joinHosts(request.DNSNames, request.IPAddresses), Key: keyID(info), key: key}
	if unreadable == nil && binds(held, name, key) && held.CheckSignatureFrom(ca) == nil {
		claim.Certified, claim.Hosts, claim.Bar = true, joinHosts(held.DNSNames, held.IPAddresses), barOf(held)
	}
	return claim, nil
}

// CanonicalHost returns the one spelling of a host name or address, or "" if it is neither.
func CanonicalHost(host string) string {
	host = strings.ToLower(strings.TrimRight(host, "."))
	if ip := net.ParseIP(host); ip != nil {
		return ip.String()
	}
	if len(host) > 253 || strings.Trim(host, "abcdefghijklmnopqrstuvwxyz0123456789.-_") != "" {
		return ""
	}
	return host
}

func splitHosts(hosts []string) (names []string, ips []net.IP) {
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			ips = append(ips, ip)
		} else {
			names = append(names, host)
		}
	}
	return names, ips
}

func joinHosts(names []string, ips []net.IP) []string {
	hosts := slices.Clone(names)
	for _, ip := range ips {
		hosts = append(hosts, ip.String())
	}
	return hosts
}
