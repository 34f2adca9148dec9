package hq

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
)

const (
	// renewalGap is how long renewals are gathered.
	renewalGap = 10 * time.Minute
	// urgentLife is the life below which a certificate is renewed while its machine waits.
	urgentLife = pki.CertificateLife / 4
	// renewalCheck is how often a replica looks at its own certificate. One that it made while its clock was wrong keeps it
	// out of HQ until the next look.
	renewalCheck = 5 * time.Second
)

// renewals gathers the machines that have asked for a new certificate with months to spare. They call one by one, and an
// entry for each would bury the history twice a year. Each gets its certificate at a later call, or is noted again then.
type renewals struct {
	mu  sync.Mutex
	due map[string]trust.Applicant
}

// renewBefore leaves a margin: a machine whose clock is somewhat ahead asks early, and must not be sent away with the old date.
func renewBefore(now time.Time) time.Time { return now.Add(pki.CertificateLife/2 + pki.Backdate) }

// canWait reports whether the record will do for the applicant for now, and notes a renewal that is due.
func (r *renewals) canWait(record api.MachineRecord, a trust.Applicant, now time.Time) bool {
	if record.Key != a.Key || record.Expires.Sub(now) < urgentLife {
		return false
	}
	if record.Expires.Before(renewBefore(now)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.due == nil {
			r.due = map[string]trust.Applicant{}
		}
		r.due[a.Name] = a
	}
	return true
}

// take returns what has been gathered, in batches that each fit one entry.
func (r *renewals) take() [][]trust.Applicant {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := slices.Collect(maps.Values(r.due))
	r.due = nil
	return slices.Collect(slices.Chunk(due, trust.MaxApplicants))
}

func (s *server) renew(ctx context.Context) error {
	for clock.Sleep(ctx, renewalGap) {
		for _, batch := range s.renewals.take() {
			if _, err := s.commitEnrolment(ctx, batch); err != nil {
				slog.Debug("renewals dropped; the machines ask again", "error", err)
				break
			}
		}
	}
	return nil
}

// renewSelf needs nobody else, since a replica holds the CA's key.
func (s *server) renewSelf(ctx context.Context) error {
	for clock.Sleep(ctx, renewalCheck) {
		s.renewOwnCertificate()
	}
	return nil
}

// renewOwnCertificate replaces a certificate that is due, or that lacks the host at which the replica is now listed.
func (s *server) renewOwnCertificate() {
	now, cert, claim := time.Now(), s.identity.Certificate(), s.identity.Claim()
	host, _, _ := net.SplitHostPort(s.replicas[s.number-1])
	moved := host != "" && cert.VerifyHostname(host) != nil
	// A certificate from the future was made while the clock was wrong.
	if !moved && !pki.RenewalDue(cert.NotAfter, now) && now.After(cert.NotBefore) {
		return
	}
	if moved {
		claim.Hosts = append(claim.Hosts, host) // a client may still reach it under an earlier name
	}
	grant, err := s.authority.Grant(claim, now.Add(pki.CertificateLife), 0)
	if err == nil {
		err = s.identity.Renew(grant.Certificate)
	}
	if err != nil {
		slog.Error("cannot renew the certificate", "error", err)
	} else {
		slog.Info("certificate renewed", "expires", s.identity.Expires(), "hosts", claim.Hosts)
	}
}
