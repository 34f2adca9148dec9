package site

import (
	"context"

	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/rpc"
)

// relayEnrolment passes a node's request on, since nodes cannot reach HQ. HQ decides, and knows which plant asks.
func (s *site) relayEnrolment(ctx context.Context, _ pki.Name, e rpc.Enrolment) (pki.Grant, error) {
	return enrol.UpstreamOf(s.Config, pki.Site).Ask(ctx, s.link, e)
}
