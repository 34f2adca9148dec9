package rollout

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Ratify settles a replacement that a plant's agents have made by themselves. It gives the name to the spare's key and
// revokes the old one, or else revokes the spare.
type Ratify struct {
	Node fleet.NodeID
	Key  plan.KeyID
	// Token is the hash of the join token that the spare showed.
	Token plan.Digest
	// Bar is the epoch of the last bar on the name that the plant knew of when it admitted the spare.
	Bar plan.Epoch
	// Superseded has the keys of the name's earlier spares, which the plant has ended.
	Superseded []plan.KeyID
	// Expires is when its first certificate from HQ ends.
	Expires time.Time
}

func (c Ratify) decide(d *draft) error {
	name := string(c.Node)
	old, enrolled := d.Machines[name]
	d.say(api.ActionEnrol, "", "the operator of %s replaced %s with a spare", c.Node.Plant(), name)
	for _, key := range c.Superseded {
		// One that has the key of another machine, as from a disk image, must not end that.
		if _, revoked := d.Revoked[key]; !revoked && key != c.Key && len(d.namesOf(key)) == 0 {
			d.revokeKey(key, c.Node)
			d.detail("revoked the key %s of an earlier spare", key)
		}
	}
	if _, revoked := d.Revoked[c.Key]; revoked || old.Key == c.Key {
		return nil
	}
	if others := d.namesOf(c.Key); len(others) > 0 {
		return refused("the spare for %s has the key of %s: empty its identity folder, and replace it again", name, others[0])
	}
	// HQ may have forgotten a token that the plant's plan lists, so only one that it knows to be revoked counts.
	var token api.Token
	for _, t := range d.Tokens {
		if t.Hash == c.Token {
			token = t
		}
	}
	if !token.Revoked.IsZero() {
		d.revokeKey(c.Key, c.Node)
		d.say(api.ActionRevokeMachine, "", "revoked the spare that %s had admitted as %s, since its join token %s is revoked", c.Node.Plant(), name, token.Name)
		return nil
	}
	// An agent of release 2 names no bar, but a token from after one shows as much.
	if max(c.Bar, token.Since) < d.Barred[name] {
		d.revokeKey(c.Key, c.Node)
		d.say(api.ActionRevokeMachine, "", "revoked the spare that %s had admitted as %s before it heard that the name is revoked", c.Node.Plant(), name)
		return nil
	}
	if _, revoked := d.Revoked[old.Key]; enrolled && !revoked && len(d.namesOf(old.Key)) == 1 {
		d.revokeKey(old.Key, c.Node)
		d.detail("revoked the old key %s", old.Key)
	}
	spare := api.MachineRecord{Name: name, Key: c.Key, Token: token.Name, Enrolled: d.entry.Time, Expires: c.Expires}
	d.put(Patch{Machines: map[string]api.MachineRecord{name: spare}})
	return nil
}

func (d *draft) revokeKey(key plan.KeyID, node fleet.NodeID) {
	d.put(Patch{Revoked: map[plan.KeyID]Revocation{key: {Name: string(node), Plant: node.Plant(), Epoch: d.raise(), Time: d.entry.Time}}})
}

// namesOf returns the names that hold the key. Only release 1 let a key have several.
func (s *State) namesOf(key plan.KeyID) []string {
	var names []string
	for name, m := range s.Machines {
		if m.Key == key {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// joinTokens returns the plant's join tokens for nodes that had not expired when the epoch began.
func (s *State) joinTokens(plant fleet.PlantID) []plan.Join {
	var began time.Time
	if i, found := s.opening(s.Epoch); found {
		began = s.History[i].Time
	}
	var joins []plan.Join
	for _, t := range s.Tokens {
		if t.Plant == plant && t.Role == plan.JoinNode && t.Revoked.IsZero() && !t.Expired(began) {
			joins = append(joins, plan.Join{Name: t.Name, Hash: t.Hash, Expires: t.Expires})
		}
	}
	slices.SortFunc(joins, func(a, b plan.Join) int { return cmp.Compare(a.Hash.String(), b.Hash.String()) })
	return joins
}
