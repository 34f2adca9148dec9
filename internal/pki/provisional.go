package pki

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// sponsorID marks the extension in which a provisional certificate carries that of the agent which signed it.
// Only kestrel reads it, so it lies in the arc that RFC 5612 sets aside.
var sponsorID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}

// tokenID marks the one with the hash of the spare's join token, so that an agent without the order can still tell HQ.
var tokenID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 2}

// Sponsor certifies a spare node with this agent's own key. Only the agent's plant accepts that, and HQ never does.
func (id *Identity) Sponsor(c Claim) (Grant, error) {
	own := id.Certificate()
	c.Hosts = []string{NodeHost}
	template := c.template(time.Now().Add(CertificateLife))
	template.ExtraExtensions = []pkix.Extension{{Id: sponsorID, Value: own.Raw}, {Id: tokenID, Value: c.Admission.Token[:]}}
	cert, err := x509.CreateCertificate(rand.Reader, template, own, c.key, id.key)
	id.mu.Lock()
	defer id.mu.Unlock()
	return Grant{CA: id.ca.Raw, Certificate: cert, PlanKeys: id.planKeys}, err
}

// sponsorOf returns the certificate of the agent that signed a node's, or nil unless that is an agent of the node's plant.
func sponsorOf(ca, cert *x509.Certificate) *x509.Certificate {
	i := slices.IndexFunc(cert.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(sponsorID) })
	if i < 0 {
		return nil
	}
	sponsor, err := x509.ParseCertificate(cert.Extensions[i].Value)
	if err != nil || sponsor.CheckSignatureFrom(ca) != nil || sponsor.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature) != nil {
		return nil
	}
	agent, node := nameOf(sponsor.URIs), nameOf(cert.URIs)
	if parsed, err := ParseName(node.ID); err != nil || parsed != node || node.Role != Node || agent.Role != Site || agent.Plant() != node.Plant() {
		return nil
	}
	return sponsor
}

// tokenOf returns the hash of the join token that a provisional certificate was given for. One of release 4 has none.
func tokenOf(cert *x509.Certificate) (token plan.Digest) {
	for _, e := range cert.Extensions {
		if e.Id.Equal(tokenID) {
			copy(token[:], e.Value)
		}
	}
	return token
}

// SponsorKey returns the key of the agent that has signed a provisional certificate, or "" for any other.
func (id *Identity) SponsorKey(cert *x509.Certificate) plan.KeyID {
	return id.peerOf(cert).admission.Sponsor
}

// Provisional reports whether the certificate in use is from an agent, and has yet to be replaced by one from HQ.
func (id *Identity) Provisional() bool { return sponsorOf(id.ca, id.Certificate()) != nil }
