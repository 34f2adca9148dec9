package site

import (
	"context"
	"fmt"

	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/rpc"
)

// relayEnrolment passes a node's request on, since nodes cannot reach HQ. HQ decides, and knows which plant asks.
// Only a spare that the plant's operator has asked for is admitted here.
func (s *site) relayEnrolment(ctx context.Context, _ pki.Name, e rpc.Enrolment) (pki.Grant, error) {
	if grant, admitted, err := s.admitSpare(ctx, e); admitted {
		return grant, err
	}
	grant, err := enrol.UpstreamOf(s.Config, pki.Site).Ask(ctx, s.link, e)
	if err != nil && !enrol.Refused(err) && len(e.Held) == 0 {
		err = fmt.Errorf("without HQ, only a spare can enrol, after 'kestrel plant replace-node' and with a join token that "+
			"the plant knows and that has not expired; HQ does not answer: %w", err)
	}
	return grant, err
}
