package plan

import (
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// Revocations is the trust that HQ has ended in one plant. It only grows, so it holds whichever plan is in force, and any two
// merge by union. HQ signs it, so that any machine can pass it on. No map is changed once it is shared.
type Revocations struct {
	Plant  fleet.PlantID    `json:"plant,omitempty"`
	Tokens map[Digest]bool  `json:"tokens,omitempty"`
	Keys   map[KeyID]bool   `json:"keys,omitempty"`
	Barred map[string]Epoch `json:"barred,omitempty"`
	Spent  Spent            `json:"spent_tokens,omitempty"`
	// AtHQ has HQ's own tokens and sessions. The plant only keeps them for an HQ that has lost them.
	AtHQ Ended `json:"at_hq,omitzero"`
	// Runs has an epoch of each run that had begun one in the signer's history. No merge changes it.
	Runs Runs `json:"runs,omitempty"`
}

// Add merges other revocations in, and reports whether any was new.
func (r *Revocations) Add(other Revocations) (grown bool) {
	if r.Covers(other) {
		return false
	}
	r.Tokens, r.Keys = union(r.Tokens, other.Tokens), union(r.Keys, other.Keys)
	r.Barred, r.Spent = union(other.Barred, r.Barred), r.Spent.with(other.Spent)
	for name, epoch := range other.Barred {
		r.Barred[name] = max(r.Barred[name], epoch)
	}
	r.AtHQ = r.AtHQ.with(other.AtHQ)
	return true
}

// Covers reports whether the other revocations would add nothing.
func (r *Revocations) Covers(other Revocations) bool {
	for name, epoch := range other.Barred {
		if r.Barred[name] < epoch {
			return false
		}
	}
	for _, series := range other.Spent {
		if !r.Spent.covers(series) {
			return false
		}
	}
	return hasAll(r.Tokens, other.Tokens) && hasAll(r.Keys, other.Keys) && r.AtHQ.covers(other.AtHQ)
}

// Proves reports whether the revocations cover the other's, and tell HQ as much of when those were made. To revoke a token
// again, or to end a person's sessions again, does not show that what they have done since the first time is void.
func (r *Revocations) Proves(other Revocations) bool {
	if !r.Covers(other) {
		return false
	}
	if r.Runs.Last() == other.Runs.Last() {
		return true // within one run, HQ loses nothing
	}
	for person, ending := range other.AtHQ.SignedOut {
		if r.AtHQ.SignedOut[person] != ending {
			return false
		}
	}
	for _, theirs := range other.AtHQ.Tokens {
		same := func(own EndedToken) bool { return own.Hash == theirs.Hash && own.Time.Equal(theirs.Time) }
		if !theirs.Time.IsZero() && !slices.ContainsFunc(r.AtHQ.Tokens, same) {
			return false
		}
	}
	return true
}

// lacks returns the part of the other that is new.
func (e Ended) lacks(other Ended) Ended {
	known := map[Digest]bool{}
	for _, t := range e.Tokens {
		known[t.Hash] = true
	}
	news := Ended{slices.DeleteFunc(slices.Clone(other.Tokens), func(t EndedToken) bool { return known[t.Hash] }), maps.Clone(other.SignedOut)}
	maps.DeleteFunc(news.SignedOut, func(person string, ending Epoch) bool { return ending <= e.SignedOut[person] })
	return news
}

func (e Ended) covers(other Ended) bool {
	news := e.lacks(other)
	return len(news.Tokens)+len(news.SignedOut) == 0
}

func (e Ended) with(other Ended) Ended {
	news := e.lacks(other)
	return Ended{slices.Concat(e.Tokens, news.Tokens), union(e.SignedOut, news.SignedOut)}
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

// Revocations returns those that the plan names.
func (p *Plan) Revocations() Revocations {
	r := Revocations{Plant: p.Plant, Tokens: map[Digest]bool{}, Keys: SetOf(p.Revoked...), Barred: p.Barred}
	r.AtHQ.SignedOut, r.Runs = p.Ended.SignedOut, union(p.Runs, Runs{p.Run: p.Epoch})
	for _, t := range p.Ended.Tokens {
		switch t.Plant {
		case p.Plant:
			r.Tokens[t.Hash] = true
		case "":
			r.AtHQ.Tokens = append(r.AtHQ.Tokens, t)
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
