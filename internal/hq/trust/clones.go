package trust

import (
	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// Cloned records that two machines have run with the key that holds a name. The next key to hold it starts clean.
type Cloned struct {
	Name string
	Key  plan.KeyID
}

// Decide implements Command.
func (c Cloned) Decide(d *Draft) error {
	d.Say(api.ActionCloned, "two machines have run as %s at once", c.Name)
	if m, enrolled := d.Machines[c.Name]; enrolled && m.Key == c.Key && !m.Cloned {
		m.Cloned = true
		d.Put(Records{Machines: map[string]api.MachineRecord{c.Name: m}})
	}
	return nil
}
