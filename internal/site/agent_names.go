package site

import (
	"context"

	"kestrel/internal/pki"
)

// agentNames tells anyone which agents the plant has, since a machine's file must list them all before it has enrolled.
func (s *site) agentNames(context.Context, pki.Name, struct{}) ([]string, error) {
	if p := s.currentPlan(); p != nil {
		return p.Agents, nil
	}
	return nil, nil
}
