package pki

import (
	"fmt"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Sign stamps a committed plan with its format and cluster, and signs it.
func (a *Authority) Sign(p plan.Plan) (*plan.Signed, error) {
	p.Format, p.Cluster = plan.Format, a.Cluster()
	return a.SignPacked(plan.Signed{Body: plan.Pack(p).Bytes()}, p.Key)
}

// SignInSections is Sign for a header with sections.
func (a *Authority) SignInSections(p plan.Plan) (*plan.Signed, error) {
	p.Cluster = a.Cluster()
	return a.SignPacked(p.Split().Pack(), p.Key)
}

// SignPacked signs a plan that is encoded already, with the numbered key.
func (a *Authority) SignPacked(packed plan.Signed, key int) (_ *plan.Signed, err error) {
	if packed.Signature, err = a.signature(packed.Body, key); err != nil {
		return nil, err
	}
	return &packed, nil
}

// OpenPlan returns the plan if this cluster's HQ signed it for the plant, with the newest key that the machine knows
// or a successor. The error for an earlier key is ErrRetiredKey.
func (id *Identity) OpenPlan(signed *plan.Signed, plant fleet.PlantID) (*plan.Plan, error) {
	retired, err := id.checkSignature(signed)
	if retired {
		err = ErrRetiredKey
	}
	if err != nil {
		return nil, err
	}
	return id.readPlan(signed, plant)
}

// OpenPastPlan is OpenPlan for a record of what was once in force, such as a machine's own disk. Any of HQ's keys will do.
func (id *Identity) OpenPastPlan(signed *plan.Signed, plant fleet.PlantID) (*plan.Plan, error) {
	if _, err := id.checkSignature(signed); err != nil {
		return nil, err
	}
	return id.readPlan(signed, plant)
}

func (id *Identity) readPlan(signed *plan.Signed, plant fleet.PlantID) (*plan.Plan, error) {
	p, err := signed.Unpack()
	if err != nil {
		return nil, err
	}
	if len(p.Lacks) > 0 && (id.Name.Role != Node || !p.Suits(fleet.NodeID(id.Name.ID).Line())) {
		return nil, plan.ErrLacksSection
	}
	if p.Cluster != id.Cluster() || p.Plant != plant {
		return nil, fmt.Errorf("the plan is for plant %s of %s, not %s of %s", p.Plant, p.Cluster, plant, id.Cluster())
	}
	return p, nil
}
