package journal

import (
	"net/http"
	"slices"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// This file says which agent each shipper reaches. An address's place in the node's file proves nothing.

// noteSender needs the shipper's turn.
func (s *shipper) noteSender(sender pki.Name) {
	if last := s.reached.Load(); last != nil && *last != sender {
		s.taken.Store(0)
		s.labelsTo.Store(nil)
	}
	s.reached.Store(&sender)
}

// listed returns the agent that the node's file means by the shipper's address.
func (s *shipper) listed() pki.Name { return pki.AgentName(s.journal.node.Plant(), s.agent+1) }

// presumed returns the agent that the next shipment should reach.
func (s *shipper) presumed() pki.Name {
	if last := s.reached.Load(); last != nil && last.Role == pki.Site {
		return *last
	}
	return s.listed()
}

// doubles reports whether the shipper's address has led to the agent that another shipper is for.
func (s *shipper) doubles() bool {
	same := func(other *shipper) bool { return other != s && other.presumed() == s.presumed() }
	return s.presumed() != s.listed() && slices.ContainsFunc(s.journal.shippers, same)
}

// everyAgent reports whether each of the plant's agents is reached by a shipper that matches.
func (j *Journal) everyAgent(matches func(*shipper) bool) bool {
	reached := make([]string, len(j.shippers))
	for i, s := range j.shippers {
		if name := s.reached.Load(); name != nil && matches(s) {
			reached[i] = name.ID
		}
	}
	return j.plan.Load().AllAgents(reached)
}

// shipperFor prefers a shipper that has reached the agent to one that has yet to reach any.
func (j *Journal) shipperFor(agent pki.Name) (*shipper, error) {
	reaches := func(s *shipper) bool { return s.reached.Load() != nil && s.presumed() == agent }
	listed := func(s *shipper) bool { return s.listed() == agent }
	both := func(s *shipper) bool { return reaches(s) && listed(s) }
	for _, fits := range []func(*shipper) bool{both, reaches, listed} {
		if i := slices.IndexFunc(j.shippers, fits); i >= 0 {
			return j.shippers[i], nil
		}
	}
	return nil, rpc.Errorf(http.StatusForbidden, "%s is not one of the site agents of %s", agent, j.node)
}
