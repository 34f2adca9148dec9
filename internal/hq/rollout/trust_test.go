package rollout

import "kestrel/internal/hq/trust"

// The tests give the commands of package trust under their bare names, beside those of this one.
type (
	CreateToken    trust.CreateToken
	RevokeToken    trust.RevokeToken
	Enrol          trust.Enrol
	Ratify         trust.Ratify
	Seen           trust.Seen
	RevokeMachines trust.RevokeMachines
	RevokeKey      trust.RevokeKey
	Cloned         trust.Cloned
	RotatePlanKey  trust.RotatePlanKey
	AddWebhook     trust.AddWebhook
	RemoveWebhook  trust.RemoveWebhook
)

func (c CreateToken) decide(d *draft) error    { return Trust(trust.CreateToken(c)).decide(d) }
func (c RevokeToken) decide(d *draft) error    { return Trust(trust.RevokeToken(c)).decide(d) }
func (c Enrol) decide(d *draft) error          { return Trust(trust.Enrol(c)).decide(d) }
func (c Ratify) decide(d *draft) error         { return Trust(trust.Ratify(c)).decide(d) }
func (c Seen) decide(d *draft) error           { return Trust(trust.Seen(c)).decide(d) }
func (c RevokeMachines) decide(d *draft) error { return Trust(trust.RevokeMachines(c)).decide(d) }
func (c RevokeKey) decide(d *draft) error      { return Trust(trust.RevokeKey(c)).decide(d) }
func (c Cloned) decide(d *draft) error         { return Trust(trust.Cloned(c)).decide(d) }
func (c RotatePlanKey) decide(d *draft) error  { return Trust(trust.RotatePlanKey(c)).decide(d) }
func (c AddWebhook) decide(d *draft) error     { return Trust(trust.AddWebhook(c)).decide(d) }
func (c RemoveWebhook) decide(d *draft) error  { return Trust(trust.RemoveWebhook(c)).decide(d) }
