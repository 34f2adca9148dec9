package site

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// relayEnrolment passes a node's request on, since nodes cannot reach HQ. HQ decides, and knows which plant asks.
// Only a spare that the plant's operator has asked for is admitted here.
func (s *site) relayEnrolment(ctx context.Context, _ pki.Name, e rpc.Enrolment) (pki.Grant, error) {
	before := s.currentPlan() // the next may come while HQ is asked
	if grant, admitted, err := s.admitSpare(ctx, e); admitted {
		return grant, err
	}
	grant, err := enrol.UpstreamOf(s.Config, pki.Site).Ask(ctx, s.link, e)
	if enrol.Refused(err) && strings.HasPrefix(err.Error(), api.NameTaken) && s.outran(before, e) {
		return grant, rpc.Errorf(http.StatusServiceUnavailable, "a spare may enrol once the plan with its new join token has reached the plant")
	}
	if err != nil && !enrol.Refused(err) && len(e.Held) == 0 {
		err = fmt.Errorf("without HQ, only a spare can enrol, after 'kestrel plant replace-node' and with a join token that "+
			"the plant knows and that has not expired; HQ does not answer: %w", err)
	}
	return grant, err
}

// outran reports whether an order waits for the applicant, which HQ cannot know, and the plan has yet to list its join token.
func (s *site) outran(p *plan.Plan, e rpc.Enrolment) bool {
	claim, err := s.Identity.Examine(e.Application)
	if err != nil {
		return false
	}
	_, waits := s.spares.get().Waiting(fleet.NodeID(claim.Name.ID))
	token := pki.HashToken(e.Token)
	return waits && (p == nil || !slices.ContainsFunc(p.Joins, func(j plan.Join) bool { return j.Hash == token }))
}
