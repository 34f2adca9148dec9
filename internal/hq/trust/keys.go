package trust

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// HQ learns of keys that hold a name, and ends keys. It never ends a name, and never picks one of two keys by itself:
// whoever ends a key must have known of it, so no late message shuts out a working machine.

// maxRivals bounds what an agent can add to a name.
const maxRivals = 8

// RevokeMachines ends the keys that hold the names, and frees the names for replacements. It needs a reason.
type RevokeMachines struct{ Names []string }

// RevokeKey ends one of the keys that hold a name. It needs a reason.
type RevokeKey struct {
	Name string
	Key  plan.KeyID
}

// Seen adds the keys with which a plant's nodes have called its agent, and those of its agents.
type Seen struct {
	Holders map[fleet.NodeID][]plan.KeyID
	// Admitted has those of them that are spares, whose orders may have been lost.
	Admitted map[plan.KeyID]plan.Admission `json:",omitempty"`
	// Agents have all shown a certificate.
	Agents []Applicant `json:",omitempty"`
	// Expires is when the next certificates of the new ones end.
	Expires time.Time
}

func (s *Records) isRevoked(key plan.KeyID) bool {
	_, revoked := s.Revoked[key]
	return revoked
}

// keysOf returns the keys in a record, its own first.
func keysOf(m api.MachineRecord) (keys []plan.KeyID) {
	if m.Key != "" {
		keys = append(keys, m.Key)
	}
	for _, r := range m.Rivals {
		keys = append(keys, r.Key)
	}
	return keys
}

// namesOf returns the names that hold the key. Only release 1 let a key have several.
func (s *Records) namesOf(key plan.KeyID) []string {
	return s.holdersOf([]Applicant{{Key: key}})[key]
}

// otherNames returns the names that hold the key, besides the given ones.
func (s *Records) otherNames(key plan.KeyID, given ...string) []string {
	return slices.DeleteFunc(s.namesOf(key), func(name string) bool { return slices.Contains(given, name) })
}

// holdersOf returns the names that hold the applicants' keys, in one pass over all machines.
func (s *Records) holdersOf(applicants []Applicant) map[plan.KeyID][]string {
	holders := map[plan.KeyID][]string{}
	for _, a := range applicants {
		holders[a.Key] = nil
	}
	for name, m := range s.Machines {
		for _, key := range keysOf(m) {
			if names, wanted := holders[key]; wanted {
				holders[key] = append(names, name)
			}
		}
	}
	for _, names := range holders {
		slices.Sort(names)
	}
	return holders
}

// joined returns the record with which two share a name. The first stays in front, unless its key is revoked.
func (s *Records) joined(first, second api.MachineRecord) api.MachineRecord {
	if first.Key == "" || s.isRevoked(first.Key) && second.Key != "" && !s.isRevoked(second.Key) {
		first, second = second, first
	}
	m := first
	m.Rivals, m.Cloned = nil, first.Cloned || second.Cloned && second.Key == first.Key
	for _, r := range slices.Concat(first.Rivals, []api.Rival{{Key: second.Key, Token: second.Token, Enrolled: second.Enrolled, Spare: second.Spare}}, second.Rivals) {
		if r.Key != "" && !s.isRevoked(r.Key) && !slices.Contains(keysOf(m), r.Key) {
			m.Rivals = append(m.Rivals, r)
		}
	}
	if s.isRevoked(m.Key) && len(m.Rivals) > 0 {
		return withoutKey(m, m.Key)
	}
	return m
}

// withoutKey takes a key out of a record. A rival then moves to the front.
func withoutKey(m api.MachineRecord, key plan.KeyID) api.MachineRecord {
	m.Rivals = slices.DeleteFunc(slices.Clone(m.Rivals), func(r api.Rival) bool { return r.Key == key })
	if m.Key == key && len(m.Rivals) > 0 {
		next := m.Rivals[0]
		m.Key, m.Token, m.Enrolled, m.Spare = next.Key, next.Token, next.Enrolled, next.Spare
		m.Cloned, m.Rivals = false, m.Rivals[1:]
	}
	return m
}

func (d *Draft) saveMachine(m api.MachineRecord) {
	if old, known := d.Machines[m.Name]; m.Key != "" && (!known || !slices.Equal(keysOf(old), keysOf(m)) || old.Cloned != m.Cloned) {
		d.Put(Records{Machines: map[string]api.MachineRecord{m.Name: m}})
	}
}

// revokeKey ends a key that holds the name, or has held it.
func (d *Draft) revokeKey(key plan.KeyID, machine fleet.NodeID, by Revoker) {
	if d.isRevoked(key) {
		return
	}
	name := string(machine)
	d.Put(Records{Revoked: map[plan.KeyID]Revocation{key: {Name: name, Plant: machine.Plant(), Epoch: d.Raise(), Time: d.Entry.Time, By: by}}})
	d.saveMachine(withoutKey(d.Machines[name], key))
	d.Detail("%s had the key %s", name, key)
}

// Decide implements Command.
func (c RevokeMachines) Decide(d *Draft) error {
	if err := d.NeedReason(); err != nil {
		return err
	}
	for _, name := range c.Names {
		m, known := d.Machines[name]
		switch {
		case !known && strings.HasPrefix(name, "hq/"):
			return refusal.BadInput("a replica holds the CA's key, so revoking it would end nothing: erase a retired one's disk, and after a theft found a new cluster (docs/security.md)")
		case !known:
			return refusal.BadInput("no site agent or node has enrolled as %.80q: see 'kestrel machine list'", name)
		}
		for _, key := range slices.DeleteFunc(keysOf(m), d.isRevoked) {
			if err := d.revokeAmong(c.Names, name, key); err != nil {
				return err
			}
		}
	}
	d.Say(api.ActionRevokeMachine, "revoked %s", prose.Some(c.Names))
	return nil
}

// Decide implements Command.
func (c RevokeKey) Decide(d *Draft) error {
	if err := d.NeedReason(); err != nil {
		return err
	}
	if !slices.Contains(keysOf(d.Machines[c.Name]), c.Key) && d.Revoked[c.Key].Name != c.Name {
		return refusal.BadInput("%.80q has no key %.80q: see 'kestrel machine list -o json'", c.Name, c.Key)
	}
	d.Say(api.ActionRevokeMachine, "revoked a key of %s", c.Name)
	return d.revokeAmong([]string{c.Name}, c.Name, c.Key)
}

// revokeAmong ends a key, unless it also holds a name that the person has not given.
func (d *Draft) revokeAmong(given []string, name string, key plan.KeyID) error {
	if others := d.otherNames(key, given...); len(others) > 0 {
		return refusal.Refused("%s has the same key as %s, which would be revoked too: name them all, "+
			"or give each a key of its own with 'kestrel plant replace-node'", name, prose.Some(others))
	}
	d.revokeKey(key, fleet.NodeID(name), ByPerson)
	return nil
}

// Decide implements Command.
func (c Seen) Decide(d *Draft) error {
	add := func(name string, key plan.KeyID, host string) bool {
		m := d.Machines[name]
		if d.isRevoked(key) || slices.Contains(keysOf(m), key) || len(m.Rivals) >= maxRivals || len(d.namesOf(key)) > 0 {
			return false
		}
		d.saveMachine(d.joined(m, api.MachineRecord{Name: name, Key: key, Host: host, Enrolled: d.Entry.Time, Expires: c.Expires}))
		d.Detail("%s is known again by its certificate, with the key %s", name, key)
		return true
	}
	for _, node := range slices.Sorted(maps.Keys(c.Holders)) {
		for _, key := range c.Holders[node] {
			if why := d.objectTo(string(node), c.Admitted[key]); why != "" && !d.isRevoked(key) && len(d.namesOf(key)) == 0 {
				d.revokeSpare(node, key, why)
			}
			add(string(node), key, "")
		}
	}
	for _, a := range c.Agents {
		if _, err := d.Screen(a, d.Entry.Time); err == nil && add(a.Name, a.Key, a.Host) {
			d.Raise() // plans list the agents
		}
	}
	if d.Entry.Action == "" {
		d.Say(api.ActionEnrol, "learned of %s that HQ had lost", prose.Count(len(d.Entry.Details), "key"))
	}
	return nil
}

// BuryKeys takes over the keys that another history has enrolled or ended, and its bars.
func (d *Draft) BuryKeys(other *Records) {
	revoked := maps.Clone(other.Revoked)
	maps.DeleteFunc(revoked, func(key plan.KeyID, _ Revocation) bool { return d.isRevoked(key) })
	barred := maps.Clone(other.Barred)
	maps.DeleteFunc(barred, func(name string, epoch plan.Epoch) bool { return epoch <= d.Barred[name] })
	if len(revoked)+len(barred) > 0 {
		// The epoch is this history's, so that each of its join tokens counts as known to the revoked machine.
		epoch := d.Raise()
		for key, r := range revoked {
			r.Epoch = epoch
			revoked[key] = r
		}
		d.Put(Records{Revoked: revoked, Barred: barred})
		d.Detail("the revocation of %s still holds", prose.Count(len(revoked)+len(barred), "machine"))
	}
	d.JoinMachines(other.Machines)
}

// JoinMachines adds other records, and takes the revoked keys out of each name that has another.
func (d *Draft) JoinMachines(others map[string]api.MachineRecord) {
	changed := map[string]api.MachineRecord{}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(d.Machines)), maps.Keys(others)) {
		old := d.Machines[name]
		if m := d.joined(old, others[name]); !slices.Equal(keysOf(old), keysOf(m)) || m.Cloned != old.Cloned {
			changed[name] = m
		}
	}
	if len(changed) > 0 {
		d.Put(Records{Machines: changed})
	}
}

// NodeKeys returns the keys in force of the plant's nodes.
func (s *Records) NodeKeys(plant fleet.PlantID) map[fleet.NodeID][]plan.KeyID {
	keys := map[fleet.NodeID][]plan.KeyID{}
	for name, m := range s.Machines {
		if node := fleet.NodeID(name); node.Plant() == plant && !IsAgent(name) {
			keys[node] = slices.DeleteFunc(keysOf(m), s.isRevoked)
		}
	}
	return keys
}

// Rivalries names the keys in the scope that share their name with a machine which HQ has heard since.
func (s *Records) Rivalries(scope fleet.Scope) (found []api.Obstacle) {
	for name, m := range s.Machines {
		for _, r := range m.Rivals {
			if scope.Covers(name) {
				found = append(found, api.Obstacle{Scope: fleet.Scope(name), Reason: fmt.Sprintf("has a second key, which is still trusted: "+
					"if only one machine runs under this name, run 'kestrel machine revoke %s --key=%s'", name, r.Key)})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b api.Obstacle) int { return cmp.Compare(a.Scope, b.Scope) })
	return found
}
