package host

import (
	"cmp"
	"context"
	"crypto/x509"
	"log/slog"

	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
)

// A revoked machine is refused before it can be shown the plan that revokes it, so it has to ask without its certificate.

func (m *Machine) answerRevoked(_ context.Context, _ pki.Name, certificate []byte) (bool, error) {
	cert, err := x509.ParseCertificate(certificate)
	return err == nil && m.Identity.Ended(cert), err
}

// Revoked reports whether the machine knows its own certificate to be revoked.
func (m *Machine) Revoked() bool {
	refused := m.refused.Load()
	return refused != nil && (refused == m.Identity.Certificate() || m.Identity.IsRevoked(m.Identity.KeyID()))
}

// AskIfRevoked asks an agent that does not answer the machine's calls whether a revocation is why. The machine never forgets a yes.
// For a spare it may be about the agent that admitted it, and so lasts only until HQ certifies the spare.
func (m *Machine) AskIfRevoked(ctx context.Context, agent string) {
	if m.Revoked() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, poll.Window)
	defer cancel()
	cert := m.Identity.Certificate()
	if revoked, err := rpc.Call[bool](ctx, m.anonymous, agent, rpc.PathRevoked, cert.Raw); err != nil || !revoked {
		return
	}
	m.refused.Store(cert)
	slog.Error("this machine's key is revoked, so it hears of no rollback, and marks every verdict reinspect: switch it off")
	m.Identity.Revoke(cmp.Or(m.Identity.SponsorKey(cert), m.Identity.KeyID()))
}
