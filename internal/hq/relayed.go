package hq

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"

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

// trustedBarrier waits until the state is current, and then refuses a calling machine that it has revoked.
func (s *server) trustedBarrier(ctx context.Context) error {
	err := s.log.Barrier(ctx)
	s.refuseEnded()
	if cause := context.Cause(ctx); errors.Is(cause, pki.ErrRevoked) {
		return rpc.Errorf(http.StatusForbidden, "%v", cause)
	}
	return err
}
