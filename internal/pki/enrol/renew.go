package enrol

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// checkIn is the mean time between a machine's calls. Besides renewing, they refill HQ's list after a restore.
const checkIn = time.Hour

func reapply(ctx context.Context, cfg config.Machine, id *pki.Identity, trial bool) (pki.Grant, error) {
	application, err := id.Reapply(Hosts(cfg, id.Name))
	if err != nil {
		return pki.Grant{}, err
	}
	up := UpstreamOf(cfg, id.Name.Role)
	return up.askOnce(ctx, id.AnonymousTLS(up.Role), rpc.Enrolment{Application: application, Trial: trial})
}

// Keep renews the certificate until ctx ends. The key is the proof, so a certificate that has expired is renewed too.
func Keep(ctx context.Context, cfg config.Machine, id *pki.Identity) {
	due := func() bool {
		return id.Provisional() || pki.RenewalDue(id.Expires(), time.Now()) || time.Now().Before(id.Certificate().NotBefore)
	}
	if host := Hosts(cfg, id.Name)[0]; id.Name.Role == pki.Site && id.Certificate().VerifyHostname(host) != nil {
		slog.Warn("the certificate does not name this agent's host, so browsers and ordinary HTTPS clients will refuse it: "+
			"revoke it, and enrol it anew with a token whose --host neither HQ nor another plant has", "host", host, "certified", id.Claim().Hosts)
	}
	urgent := due()
	var retry time.Duration
	for {
		if !urgent {
			retry = 0
			awaitCheckIn(ctx, id)
		}
		if !clock.Sleep(ctx, retry) {
			return
		}
		err := renew(ctx, cfg, id, urgent || due())
		if err != nil && ctx.Err() == nil && retry == 0 && (due() || Refused(err)) {
			slog.Warn("cannot renew the certificate", "expires", id.Expires(), "error", err)
		}
		urgent, retry = err != nil && (urgent || due()), min(max(2*retry, time.Second), maxRetry)
	}
}

// awaitCheckIn returns early for an agent whose certificate is not valid now, as after some clock has been set right.
// HQ refuses such an agent, so its plant would hear of no rollback.
func awaitCheckIn(ctx context.Context, id *pki.Identity) {
	const pace = 15 * time.Second
	for end := clock.Now() + checkIn/2 + rand.N(checkIn); clock.Now() < end && clock.Sleep(ctx, pace); {
		if now := time.Now(); id.Name.Role == pki.Site && (now.Before(id.Certificate().NotBefore) || now.After(id.Expires())) {
			return
		}
	}
}

func renew(ctx context.Context, cfg config.Machine, id *pki.Identity, wanted bool) error {
	grant, err := reapply(ctx, cfg, id, false)
	if err != nil || !wanted {
		return err
	}
	if err := id.Renew(grant.Certificate); err != nil {
		return err
	}
	slog.Info("certificate renewed", "expires", id.Expires())
	return nil
}
