package hq

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// A follower may lag behind a revocation. So it sends an agent's certificate along with the call, and the leader judges that.

type certificateKey struct{}

// keepCertificate lets certificateOf find the caller's certificate.
func keepCertificate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), certificateKey{}, r.TLS.PeerCertificates[0].Raw)))
	})
}

func certificateOf(ctx context.Context) []byte {
	der, _ := ctx.Value(certificateKey{}).([]byte)
	return der
}

// onBehalfOf returns a context that ends once the certificate's holder is revoked, as that of its own call would.
func (s *server) onBehalfOf(ctx context.Context, der []byte) (context.Context, context.CancelFunc) {
	certificates, _ := x509.ParseCertificates(der) // a replica of release 4 sends none
	return s.identity.WhileTrusted(ctx, &tls.ConnectionState{PeerCertificates: certificates})
}

// relayedFor says which agent a follower passes a call on for.
type relayedFor struct {
	Plant       fleet.PlantID `json:"plant"`
	Agent       int           `json:"agent"`
	Certificate []byte        `json:"certificate,omitempty"`
}

func relayFor(ctx context.Context, agent pki.Name) relayedFor {
	return relayedFor{agent.Plant(), agent.Number(), certificateOf(ctx)}
}

func (r relayedFor) agent() catchup.Agent { return catchup.Agent{Plant: r.Plant, Number: r.Agent} }

// admitAgent returns the tenure once the state is current, unless that has revoked the certificate.
func (s *server) admitAgent(ctx context.Context, certificate []byte) (*tenure, error) {
	t, _ := s.leading()
	if t == nil {
		return nil, errNotLeader
	}
	ctx, release := s.onBehalfOf(ctx, certificate)
	defer release()
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	return t, s.trustedBarrier(ctx)
}

// trustedBarrier waits until the state is current, and then refuses a calling machine that it has revoked.
func (s *server) trustedBarrier(ctx context.Context) error {
	err := s.log.Barrier(ctx)
	s.refuseEnded()
	if cause := context.Cause(ctx); errors.Is(cause, pki.ErrRevoked) {
		return rpc.Errorf(http.StatusForbidden, "%v", cause)
	}
	return err
}
