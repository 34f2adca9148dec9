package trust

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
)

// Ratify settles a replacement that a plant's agents have made by themselves. It revokes the keys that they have ended, and
// gives the name to the spare's key, or else revokes that too.
type Ratify struct {
	Node fleet.NodeID
	Key  plan.KeyID
	// Token is the hash of the join token that the spare showed.
	Token plan.Digest
	// Sponsor is the key of the agent that admitted it.
	Sponsor plan.KeyID
	// Bar is the epoch of the last bar on the name that the plant knew of when it admitted the spare.
	Bar plan.Epoch
	// Ends has the keys that the agent knew to have held the name. It may have known none.
	Ends []plan.KeyID
	// Expires is when its first certificate from HQ ends.
	Expires time.Time
}

// Decide implements Command.
func (c Ratify) Decide(d *Draft) error {
	name := string(c.Node)
	d.Say(api.ActionEnrol, "the operator of %s replaced %s with a spare", c.Node.Plant(), name)
	if others := d.otherNames(c.Key, name); len(others) > 0 {
		return refusal.Refused("the spare for %s has the key of %s: empty its identity folder, and replace it again", name, others[0])
	}
	token, _ := d.TokenWith(c.Token)
	ends := c.Ends
	objection := d.objectTo(name, plan.Admission{Token: c.Token, Sponsor: c.Sponsor})
	switch old := d.Machines[name]; {
	case d.isRevoked(c.Key) || wasAdmitted(old, c.Key):
	case objection != "":
		d.revokeSpare(c.Node, c.Key, objection)
	case c.Bar < d.Barred[name]:
		d.revokeSpare(c.Node, c.Key, nameIsRevoked)
	default:
		if len(ends) == 0 && d.isFirstHolder(old) {
			ends = keysOf(old)
		}
		first, second := withoutKey(old, c.Key), api.MachineRecord{Name: name, Key: c.Key, Token: token.Name, Enrolled: d.Entry.Time, Expires: c.Expires, Spare: true}
		if old.Key == c.Key {
			first, second = second, old
		}
		d.Put(Records{Machines: map[string]api.MachineRecord{name: d.joined(first, second)}})
	}
	for _, key := range ends[:min(len(ends), maxEnds)] {
		// A key that also holds another name, as from a disk image, loses only this one.
		if len(d.otherNames(key, name)) > 0 {
			d.saveMachine(withoutKey(d.Machines[name], key))
		} else if key != c.Key {
			d.revokeKey(key, c.Node, BySpare)
		}
	}
	return nil
}

const nameIsRevoked = " before it heard that the name is revoked"

// objectTo says why a spare must be revoked, or returns "". HQ may have forgotten a token that the plant's plan lists, so
// only one that it knows to be revoked counts.
func (s *Records) objectTo(name string, a plan.Admission) string {
	switch token, _ := s.TokenWith(a.Token); {
	case s.isRevoked(a.Sponsor):
		return ", since the agent that admitted it is revoked"
	case token.Role != plan.JoinNode:
	case !token.Revoked.IsZero():
		return ", since its join token " + token.Name + " is revoked"
	case s.spentFor(name, token):
		return nameIsRevoked
	}
	return ""
}

func (d *Draft) revokeSpare(node fleet.NodeID, key plan.KeyID, why string) {
	d.revokeKey(key, node, BySpare)
	d.Say(api.ActionRevokeMachine, "revoked the spare that %s had admitted as %s%s", node.Plant(), node, why)
}

// wasAdmitted reports whether the key holds the name, and HQ has checked its join token. It has not if an agent without
// the spare's order reported the key.
func wasAdmitted(m api.MachineRecord, key plan.KeyID) bool {
	checked := func(r api.Rival) bool { return r.Key == key && (r.Spare || r.Token != "") }
	return checked(api.Rival{Key: m.Key, Token: m.Token, Spare: m.Spare}) || slices.ContainsFunc(m.Rivals, checked)
}

// maxEnds bounds the keys that one spare can have revoked.
const maxEnds = 100

// isFirstHolder reports whether the record has the only key that its name has ever had. Any spare comes after that one,
// even if its agent has never seen it.
func (s *Records) isFirstHolder(m api.MachineRecord) bool {
	for _, r := range s.Revoked {
		if r.Name == m.Name {
			return false
		}
	}
	return m.Key != "" && !m.Spare && len(m.Rivals) == 0
}
