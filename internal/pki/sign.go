package pki

import (
	"encoding/json"
	"fmt"

	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/klauspost/compress/s2"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Sign stamps a committed plan with its format and cluster, and signs it.
func (a *Authority) Sign(p plan.Plan) (*plan.Signed, error) {
	p.Format, p.Cluster = plan.Format, a.Cluster()
	text, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	body := s2.EncodeSnappyBetter(nil, text)
	signature, err := a.signature(body, p.Key)
	return &plan.Signed{Body: body, Signature: signature}, err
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
	var p plan.Plan
	text, err := s2.Decode(nil, signed.Body)
	if err == nil {
		// Every node reads every plan, and this follows the rules of encoding/json in half the time.
		err = jsonv1.Unmarshal(text, &p)
	}
	if err != nil {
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
