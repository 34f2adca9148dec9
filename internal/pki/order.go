package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"

	"kestrel/internal/plan"
)

// orderContext keeps a signature that a machine made for another purpose from passing as an order.
const orderContext = "kestrel stop order\x00"

// ErrBadOrder means that a stop order is not signed by a machine that may issue it here.
var ErrBadOrder = errors.New("the stop order is not valid")

// SignOrder issues a stop order with this machine's key.
func (id *Identity) SignOrder(d plan.Decision) (plan.Order, error) {
	o := plan.NewOrder(d)
	o.Signed.Certificate = id.Certificate().Raw
	var err error
	o.Signed.Signature, err = crypto.SignMessage(id.key, rand.Reader, orderMessage(o), crypto.SHA256)
	return o, err
}

// CheckOrder accepts a suspension from a replica, and any other stop order from an agent of this machine's plant.
//
// It ignores the certificate's dates and whether it has been revoked, since neither may lift an order that stands.
// A revoked machine cannot connect, and so cannot hand over a new one.
func (id *Identity) CheckOrder(o plan.Order) error {
	cert, err := x509.ParseCertificate(o.Signed.Certificate)
	if err != nil || cert.CheckSignatureFrom(id.ca) != nil {
		return fmt.Errorf("%w: its certificate is not from cluster %s", ErrBadOrder, id.Cluster())
	}
	if cert.CheckSignature(x509.ECDSAWithSHA256, orderMessage(o), o.Signed.Signature) != nil {
		return fmt.Errorf("%w: its signature is wrong", ErrBadOrder)
	}
	issuer := nameOf(cert.URIs)
	fromReplica := issuer.Role == HQ && o.Kind == plan.Suspension
	fromAgent := issuer.Role == Site && issuer.Plant() == id.Name.Plant() && (o.Withdraws() || o.Kind == plan.Held || o.Kind == plan.DisagreementAlarm)
	if !fromReplica && !fromAgent {
		return fmt.Errorf("%w: %s may not issue a %.40q for %s", ErrBadOrder, issuer, o.Kind, id.Name)
	}
	return nil
}

func orderMessage(o plan.Order) []byte { return append([]byte(orderContext), o.Signed.Body...) }
