package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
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

// Seen adds the keys with which a plant's nodes have called its agent.
type Seen struct {
	Holders map[fleet.NodeID][]plan.KeyID
	// Expires is when the next certificates of the new ones end.
	Expires time.Time
}

func (s *State) isRevoked(key plan.KeyID) bool {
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
func (s *State) namesOf(key plan.KeyID) []string {
	return s.holdersOf([]Applicant{{Key: key}})[key]
}

// holdersOf returns the names that hold the applicants' keys, in one pass over all machines.
func (s *State) holdersOf(applicants []Applicant) map[plan.KeyID][]string {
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
func (s *State) joined(first, second api.MachineRecord) api.MachineRecord {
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
	m.Rivals = without(m.Rivals, func(r api.Rival) bool { return r.Key == key })
	if m.Key == key && len(m.Rivals) > 0 {
		next := m.Rivals[0]
		m.Key, m.Token, m.Enrolled, m.Spare = next.Key, next.Token, next.Enrolled, next.Spare
		m.Cloned, m.Rivals = false, m.Rivals[1:]
	}
	return m
}

func (d *draft) saveMachine(m api.MachineRecord) {
	if old, known := d.Machines[m.Name]; m.Key != "" && (!known || !slices.Equal(keysOf(old), keysOf(m)) || old.Cloned != m.Cloned) {
		d.put(Patch{Machines: map[string]api.MachineRecord{m.Name: m}})
	}
}

// revokeKey ends a key that holds the name, or has held it.
func (d *draft) revokeKey(key plan.KeyID, machine fleet.NodeID) {
	if d.isRevoked(key) {
		return
	}
	name := string(machine)
	d.put(Patch{Revoked: map[plan.KeyID]Revocation{key: {Name: name, Plant: machine.Plant(), Epoch: d.raise(), Time: d.entry.Time}}})
	d.saveMachine(withoutKey(d.Machines[name], key))
	d.detail("%s had the key %s", name, key)
}

func (c RevokeMachines) decide(d *draft) error {
	if err := d.needReason(); err != nil {
		return err
	}
	for _, name := range c.Names {
		m, known := d.Machines[name]
		switch {
		case !known && strings.HasPrefix(name, "hq/"):
			return BadInput("a replica holds the CA's key, so revoking it would end nothing: erase a retired one's disk, and after a theft found a new cluster (docs/hq.md)")
		case !known:
			return BadInput("no site agent or node has enrolled as %.80q: see 'kestrel machine list'", name)
		}
		for _, key := range without(keysOf(m), d.isRevoked) {
			if err := d.revokeAmong(c.Names, name, key); err != nil {
				return err
			}
		}
	}
	d.say(api.ActionRevokeMachine, "", "revoked %s", prose.Some(c.Names))
	return nil
}

func (c RevokeKey) decide(d *draft) error {
	if err := d.needReason(); err != nil {
		return err
	}
	if !slices.Contains(keysOf(d.Machines[c.Name]), c.Key) && d.Revoked[c.Key].Name != c.Name {
		return BadInput("%.80q has no key %.80q: see 'kestrel machine list -o json'", c.Name, c.Key)
	}
	d.say(api.ActionRevokeMachine, "", "revoked a key of %s", c.Name)
	return d.revokeAmong([]string{c.Name}, c.Name, c.Key)
}

// revokeAmong ends a key, unless it also holds a name that the person has not given.
func (d *draft) revokeAmong(given []string, name string, key plan.KeyID) error {
	if others := without(d.namesOf(key), among(given)); len(others) > 0 {
		return refused("%s has the same key as %s, which would be revoked too: name them all, "+
			"or give each a key of its own with 'kestrel plant replace-node'", name, prose.Some(others))
	}
	d.revokeKey(key, fleet.NodeID(name))
	return nil
}

func (c Seen) decide(d *draft) error { //nolint:unparam // Command needs the result
	for _, node := range slices.Sorted(maps.Keys(c.Holders)) {
		name := string(node)
		for _, key := range without(c.Holders[node], d.isRevoked) {
			if m := d.Machines[name]; !slices.Contains(keysOf(m), key) && len(m.Rivals) < maxRivals && len(d.namesOf(key)) == 0 {
				d.saveMachine(d.joined(m, api.MachineRecord{Name: name, Key: key, Enrolled: d.entry.Time, Expires: c.Expires}))
				d.detail("%s is known again by its certificate, with the key %s", name, key)
			}
		}
	}
	d.say(api.ActionEnrol, "", "learned of %s that HQ had lost", prose.Count(len(d.entry.Details), "key"))
	return nil
}

// buryKeys takes over the keys that another history has enrolled or ended, and its bars.
func (d *draft) buryKeys(other *State) {
	revoked := maps.Clone(other.Revoked)
	maps.DeleteFunc(revoked, func(key plan.KeyID, _ Revocation) bool { return d.isRevoked(key) })
	barred := maps.Clone(other.Barred)
	maps.DeleteFunc(barred, func(name string, epoch plan.Epoch) bool { return epoch <= d.Barred[name] })
	if len(revoked)+len(barred) > 0 {
		// The epoch is this history's, so that each of its join tokens counts as known to the revoked machine.
		epoch := d.raise()
		for key, r := range revoked {
			r.Epoch = epoch
			revoked[key] = r
		}
		d.put(Patch{Revoked: revoked, Barred: barred})
		d.detail("the revocation of %s still holds", prose.Count(len(revoked)+len(barred), "machine"))
	}
	d.joinMachines(other.Machines)
}

// joinMachines adds other records, and takes the revoked keys out of each name that has another.
func (d *draft) joinMachines(others map[string]api.MachineRecord) {
	changed := map[string]api.MachineRecord{}
	for name := range overlay(d.Machines, others) {
		old := d.Machines[name]
		if m := d.joined(old, others[name]); !slices.Equal(keysOf(old), keysOf(m)) || m.Cloned != old.Cloned {
			changed[name] = m
		}
	}
	if len(changed) > 0 {
		d.put(Patch{Machines: changed})
	}
}

// Rivalries names the keys in the scope that share their name with a machine which HQ has heard since.
func (s *State) Rivalries(scope fleet.Scope) (found []api.Obstacle) {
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
