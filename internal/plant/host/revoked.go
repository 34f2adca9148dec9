package host

import (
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

// Revoked reports whether the machine knows its own key to be revoked.
func (m *Machine) Revoked() bool { return m.revoked.Load() }

// AskIfRevoked asks an agent that does not answer the machine's calls whether a revocation is why. The machine never forgets a yes.
func (m *Machine) AskIfRevoked(ctx context.Context, agent string) {
	if m.Revoked() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, poll.Window)
	defer cancel()
	if revoked, err := rpc.Call[bool](ctx, m.anonymous, agent, rpc.PathRevoked, m.Identity.Certificate().Raw); err != nil || !revoked {
		return
	}
	m.revoked.Store(true)
	slog.Error("this machine's key is revoked, so it hears of no rollback, and marks every verdict reinspect: switch it off")
	m.Identity.Revoke(m.Identity.KeyID())
}
