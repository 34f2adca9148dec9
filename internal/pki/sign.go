package pki

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Sign stamps a committed plan with its format and cluster, and signs it.
func (a *Authority) Sign(p plan.Plan) (*plan.Signed, error) {
	p.Format, p.Cluster = plan.Format, a.Cluster()
	body, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	return &plan.Signed{Body: body, Signature: ed25519.Sign(a.planKey, body)}, nil
}

// OpenPlan returns the plan if this cluster's HQ signed it for the plant.
func (id *Identity) OpenPlan(signed *plan.Signed, plant fleet.PlantID) (*plan.Plan, error) {
	if !ed25519.Verify(id.planPublic, signed.Body, signed.Signature) {
		return nil, errors.New("the plan's signature is not HQ's")
	}
	var p plan.Plan
	if err := json.Unmarshal(signed.Body, &p); err != nil {
		return nil, fmt.Errorf("read plan: %w", err)
	}
	if p.Format > plan.Format {
		return nil, fmt.Errorf("the plan has format %d, and this release reads up to %d", p.Format, plan.Format)
	}
	if p.Cluster != id.Cluster() || p.Plant != plant {
		return nil, fmt.Errorf("the plan is for plant %s of %s, not %s of %s", p.Plant, p.Cluster, plant, id.Cluster())
	}
	return &p, nil
}
