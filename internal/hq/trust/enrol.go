package trust

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// MaxApplicants is the most machines in one Enrol, so that the history has room to name each.
const MaxApplicants = 50

// Revocation ends a machine's key for ever.
type Revocation struct {
	// Name is the machine's. It is empty in a revocation of release 1, or one that HQ has from a plan.
	Name  string        `json:"name,omitempty"`
	Plant fleet.PlantID `json:"plant"`
	Epoch plan.Epoch    `json:"epoch"`
	Time  time.Time     `json:"time"`
	// By is empty in a revocation from before release 5, or one that HQ has from a plan.
	By Revoker `json:"by,omitempty"`
}

// Revoker says who has ended a key.
type Revoker string

// The revokers.
const (
	ByPerson Revoker = "person"
	BySpare  Revoker = "spare"
)

// Applicant is a machine that asks for a certificate, and has proved that it holds the key.
type Applicant struct {
	Name string
	// Role is that of the join tokens that are for it.
	Role plan.Role
	Key  plan.KeyID
	// Host is what a site agent would have its certificate name, in canonical form.
	Host string
	// Loopback says that Host means the caller's own machine, so that any number of plants may have it.
	Loopback bool
	// Token is the hash of the token that it shows, if any.
	Token plan.Digest
	// Certified says that it shows a certificate of this cluster for the name and key.
	Certified bool
	// Bar is the epoch of the last bar on the name that such a certificate has passed.
	Bar plan.Epoch
}

// Enrol records those of the applicants that Admit accepts. Only a new site agent changes a plan.
type Enrol struct {
	Applicants []Applicant
	// New certificates end at Expires. A known machine gets one if its own ends before RenewBefore.
	Expires, RenewBefore time.Time
}

// RotatePlanKey has the next plan key sign from now on. It needs a reason.
type RotatePlanKey struct{}

// IsAgent reports whether the name is a site agent's.
func IsAgent(name string) bool {
	id := fleet.NodeID(name)
	return id.Line() == fleet.LineID(id.Plant()+"/site")
}

func agentNames(plant fleet.PlantID) []string {
	return []string{string(plant) + "/site/1", string(plant) + "/site/2"}
}

// InFleet reports whether the fleet has the named node, or the plant of the named site agent.
func (s View) InFleet(name string) bool {
	id := fleet.NodeID(name)
	if IsAgent(name) {
		return s.Fleet.Plant(id.Plant()) != nil && slices.Contains(agentNames(id.Plant()), name)
	}
	return strings.Count(name, "/") == 2 && s.Fleet.Has(fleet.Scope(name))
}

// Admit returns the name of the join token that lets the applicant in, "" if it needs none, or why it is refused.
func (s View) Admit(a Applicant, now time.Time) (token string, err error) {
	return s.admitAmong(a, now, s.namesOf)
}

// Screen is Admit without the search for another holder of the key, which would let a plant that starts in a large fleet
// take all of the leader's cores. Enrol makes that search once for a whole batch.
func (s View) Screen(a Applicant, now time.Time) (token string, err error) {
	return s.admitAmong(a, now, func(plan.KeyID) []string { return nil })
}

// admitAmong asks namesOf who else holds the key, which takes a pass over all machines.
func (s View) admitAmong(a Applicant, now time.Time, namesOf func(plan.KeyID) []string) (token string, err error) {
	holder, taken := s.Machines[a.Name]
	vacated, free := s.Revoked[holder.Key]
	barred := s.Barred[a.Name]
	if holder.Key == a.Key {
		a.Bar = max(a.Bar, s.Tokens[holder.Token].Since)
	}
	if _, revoked := s.Revoked[a.Key]; revoked || a.Certified && a.Bar < barred {
		return "", refusal.Refused("this machine was revoked as %s: to enrol it anew, empty its identity folder and give it a new join token", a.Name)
	}
	var t api.Token
	var twins []string
	holds := slices.Contains(keysOf(holder), a.Key)
	if !holds && !a.Certified {
		if t, err = s.joinToken(a, now); err != nil {
			return "", err
		}
	}
	if !holds && (!a.Certified || taken && !free) {
		twins = namesOf(a.Key)
	}
	switch {
	case holder.Key == a.Key && a.Role == plan.JoinSite && s.knows(fleet.NodeID(a.Name).Plant()):
		// A closed plant's agents renew their certificates, or they would stop hearing of revocations.
	case !s.InFleet(a.Name):
		return "", refusal.Refused("the fleet file has no place for %s: correct the name, or add it and run 'kestrel fleet apply'", a.Name)
	case holds:
	case len(twins) > 0:
		return "", refusal.Refused("this machine has the same key as %s, most likely from a disk image: empty its identity folder and start it again", twins[0])
	case taken && !free && !a.Certified:
		return "", refusal.Refused(api.NameTaken+" %s: if this one replaces it, run 'kestrel machine revoke %[1]s' and then make a new join token, "+
			"or for a node 'kestrel plant replace-node' in its plant", a.Name)
	case !a.Certified && t.Since < max(vacated.Epoch, barred):
		// The revoked machine knows the older tokens, and could otherwise come back with a new key.
		return "", refusal.Refused("the join token %s was made before %s was revoked: make a new one for its replacement", t.Name, a.Name)
	}
	return t.Name, nil
}

func (s *Records) joinToken(a Applicant, now time.Time) (api.Token, error) {
	t, known := s.Authenticate(a.Token)
	switch {
	case !known:
		return t, refusal.Refused("the join token is unknown or revoked: make a new one with 'kestrel token create'")
	case t.Role != a.Role || t.Plant != fleet.NodeID(a.Name).Plant():
		return t, refusal.Refused("the token %s cannot enrol %s, which needs the role %s in its own plant", t.Name, a.Name, a.Role)
	case t.Expired(now):
		return t, refusal.Refused("the join token %s expired at %s: make a new one with 'kestrel token create'", t.Name, t.Expires.Format(time.RFC3339))
	}
	return t, nil
}

// Decide implements Command.
func (c Enrol) Decide(d *Draft) error {
	changed := map[string]api.MachineRecord{}
	enrolled, keys := 0, map[plan.KeyID]bool{}
	holders := d.holdersOf(c.Applicants)
	for _, a := range c.Applicants {
		token, err := d.admitAmong(a, d.Entry.Time, func(key plan.KeyID) []string { return holders[key] })
		if _, twice := changed[a.Name]; err != nil || twice || keys[a.Key] && !a.Certified {
			continue
		}
		keys[a.Key] = true
		m := d.Machines[a.Name]
		host, naming := d.hostFor(a, d.Tokens[token], changed)
		rival := slices.IndexFunc(m.Rivals, func(r api.Rival) bool { return r.Key == a.Key })
		next := api.MachineRecord{Name: a.Name, Key: a.Key, Host: host, Token: token, Enrolled: d.Entry.Time}
		switch {
		case rival >= 0:
			next.Token, next.Enrolled, next.Spare = m.Rivals[rival].Token, m.Rivals[rival].Enrolled, m.Rivals[rival].Spare
			d.Detail("%s runs with the key %s", a.Name, a.Key)
		case m.Key != a.Key && token == "":
			d.Detail("%s is known again by its certificate%s", a.Name, naming)
		case m.Key != a.Key:
			d.Detail("%s enrolled with the token %s%s", a.Name, token, naming)
		case m.Expires.Before(c.RenewBefore):
			d.Detail("%s renewed its certificate", a.Name)
		default:
			continue
		}
		if m.Key != a.Key {
			if m = d.joined(next, m); IsAgent(a.Name) {
				d.Raise() // plans list the agents
			}
			enrolled++
		}
		m.Expires = c.Expires
		changed[a.Name] = m
	}
	if len(changed) > 0 {
		d.Put(Records{Machines: changed})
	}
	var words []string
	if enrolled > 0 {
		words = append(words, "enrolled "+prose.Count(enrolled, "machine"))
	}
	if renewed := len(changed) - enrolled; renewed > 0 {
		words = append(words, "renewed "+prose.Count(renewed, "certificate"))
	}
	d.Say(api.ActionEnrol, "%s", strings.Join(words, " and "))
	return nil
}

// hostFor returns the host that a new machine gets, and words for the history. batch has those that enrol with it.
func (s *Records) hostFor(a Applicant, token api.Token, batch map[string]api.MachineRecord) (host, words string) {
	if a.Host == "" {
		return "", ""
	}
	if token.Hosts != nil && !a.Loopback && !slices.Contains(token.Hosts, a.Host) {
		return "", fmt.Sprintf(", without the host %s, which that token does not name", a.Host)
	}
	var rivals []string
	for _, machines := range []map[string]api.MachineRecord{s.Machines, batch} {
		for _, m := range machines {
			if _, revoked := s.Revoked[m.Key]; m.Host == a.Host && !revoked && fleet.NodeID(m.Name).Plant() != fleet.NodeID(a.Name).Plant() {
				rivals = append(rivals, m.Name)
			}
		}
	}
	if len(rivals) > 0 && !a.Loopback {
		return "", fmt.Sprintf(", without the host %s, which %s has", a.Host, slices.Min(rivals))
	}
	return a.Host, ", for the host " + a.Host
}

// maxPlanKey bounds the proof of succession that goes with every plan.
const maxPlanKey = 200

// Decide implements Command.
func (RotatePlanKey) Decide(d *Draft) error {
	if err := d.NeedReason(); err != nil {
		return err
	}
	if d.PlanKey >= maxPlanKey {
		return refusal.Refused("the plan key has been rotated %d times, which is the limit", maxPlanKey)
	}
	d.Raise()
	d.Put(Records{PlanKey: d.PlanKey + 1})
	d.Say(api.ActionRotateKey, "plans are now signed with key %d", d.PlanKey)
	return nil
}
