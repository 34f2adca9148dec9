package trust

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// laterTokens is how many join tokens must have been made after one's expiry for a list to leave it out.
const laterTokens = 8

// Revocations returns all that is revoked in a plant. shown has the join tokens of its plan from another history, if any.
func (s *Records) Revocations(plant fleet.PlantID, shown []plan.Join) plan.Revocations {
	all := plan.Revocations{
		Plant: plant, Tokens: map[plan.Digest]bool{}, Keys: plan.SetOf(s.RevokedIn(plant)...), Barred: s.barredIn(plant),
		Spent: map[fleet.NodeID]map[plan.Digest]bool{},
	}
	joins := map[plan.Digest]api.Token{}
	for _, j := range shown {
		// One without a date counts as made at the earliest time that it can have been.
		joins[j.Hash] = api.Token{Created: cmp.Or(j.Created, j.Expires.Add(-MaxJoinLife)), Expires: j.Expires}
	}
	for _, t := range s.Tokens {
		if t.Plant == plant && !t.Revoked.IsZero() {
			all.Tokens[t.Hash] = true
		}
		if t.Plant == plant && t.Role == plan.JoinNode {
			joins[t.Hash] = t
		}
	}
	for key, r := range s.Revoked {
		if r.Plant != plant || IsAgent(r.Name) {
			continue
		}
		// Expired tokens are left out, or the list would grow with the square of the years. The clock may have been ahead at
		// the revocation, so it takes earlier readings too.
		readings := make([]time.Time, laterTokens)
		for _, t := range joins {
			if s.spends(key, t) {
				readings = append(readings, t.Created)
			}
		}
		slices.SortFunc(readings, time.Time.Compare)
		agreed := readings[len(readings)-laterTokens]
		for hash, t := range joins {
			if node, expired := fleet.NodeID(r.Name), t.Expired(r.Time) && t.Expired(agreed); !expired && s.spends(key, t) {
				if all.Spent[node] == nil {
					all.Spent[node] = map[plan.Digest]bool{}
				}
				all.Spent[node][hash] = true
			}
		}
	}
	return all
}

// spends reports whether a person has revoked the key while its machine could know the join token, and so could return with it.
// A key that a spare has ended does not count, or one token would replace each node only once.
func (s *Records) spends(key plan.KeyID, t api.Token) bool {
	r := s.Revoked[key]
	// Release 4 recorded no author. A key that no other has followed was not ended by a spare.
	byPerson := r.By == ByPerson || r.By == "" && s.Machines[r.Name].Key == key
	older := t.Since < r.Epoch
	if t.Name == "" {
		older = !t.Created.After(r.Time) // HQ has lost it, and its epoch
	}
	return byPerson && older
}

// spentFor reports whether the join token is from before a person revoked the name.
func (s *Records) spentFor(name string, t api.Token) bool {
	for key, r := range s.Revoked {
		if r.Name == name && s.spends(key, t) {
			return true
		}
	}
	return false
}
