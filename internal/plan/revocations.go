package plan

import (
	"crypto/sha256"
	"encoding/base64"
	"maps"

	"kestrel/internal/fleet"
)

// Revocations is the trust that HQ has ended in one plant. It only grows, so it holds whichever plan is in force, and any two
// merge by union. HQ signs it, so that any machine can pass it on. No map is changed once it is shared.
type Revocations struct {
	Plant  fleet.PlantID    `json:"plant,omitempty"`
	Tokens map[Digest]bool  `json:"tokens,omitempty"`
	Keys   map[KeyID]bool   `json:"keys,omitempty"`
	Barred map[string]Epoch `json:"barred,omitempty"`
	// Spent has, for each name that a person has revoked, the join tokens that the revoked machine may know.
	Spent map[fleet.NodeID]map[Digest]bool `json:"spent,omitempty"`
}

// Add merges other revocations in, and reports whether any was new.
func (r *Revocations) Add(other Revocations) (grown bool) {
	if r.Covers(other) {
		return false
	}
	r.Tokens, r.Keys = union(r.Tokens, other.Tokens), union(r.Keys, other.Keys)
	r.Barred, r.Spent = union(other.Barred, r.Barred), union(other.Spent, r.Spent)
	for name, epoch := range other.Barred {
		r.Barred[name] = max(r.Barred[name], epoch)
	}
	for node, tokens := range other.Spent {
		r.Spent[node] = union(r.Spent[node], tokens)
	}
	return true
}

// Covers reports whether the other revocations would add nothing.
func (r *Revocations) Covers(other Revocations) bool {
	for name, epoch := range other.Barred {
		if r.Barred[name] < epoch {
			return false
		}
	}
	for node, tokens := range other.Spent {
		if !hasAll(r.Spent[node], tokens) {
			return false
		}
	}
	return hasAll(r.Tokens, other.Tokens) && hasAll(r.Keys, other.Keys)
}

func union[K comparable, V any](a, b map[K]V) map[K]V {
	all := make(map[K]V, len(a)+len(b))
	maps.Copy(all, a)
	maps.Copy(all, b)
	return all
}

func hasAll[K comparable](set, members map[K]bool) bool {
	for member := range members {
		if !set[member] {
			return false
		}
	}
	return true
}

// SetOf returns the set of the members.
func SetOf[K comparable](members ...K) map[K]bool {
	set := make(map[K]bool, len(members))
	for _, member := range members {
		set[member] = true
	}
	return set
}

// Revocations returns those of its plant that the plan names.
func (p *Plan) Revocations() Revocations {
	r := Revocations{Plant: p.Plant, Tokens: map[Digest]bool{}, Keys: SetOf(p.Revoked...), Barred: p.Barred}
	for _, t := range p.Ended.Tokens {
		if t.Plant == p.Plant {
			r.Tokens[t.Hash] = true
		}
	}
	return r
}

// ListID names a signed list of revocations by what it says.
type ListID string

// ListID returns the name of a signed Revocations.
func (s Signed) ListID() ListID {
	sum := sha256.Sum256(s.Body)
	return ListID(base64.RawURLEncoding.EncodeToString(sum[:9]))
}

// Admission is what a plant has let a spare in on. If either is revoked before HQ hears of the spare, so is the spare.
type Admission struct {
	// Token is the hash of its join token, and Sponsor the key of the agent. Either is empty if release 4 has not recorded it.
	Token   Digest `json:"token,omitzero"`
	Sponsor KeyID  `json:"sponsor,omitempty"`
}

// Same reports whether two plans mean one join token.
func (j Join) Same(other Join) bool { return j.Hash == other.Hash }
