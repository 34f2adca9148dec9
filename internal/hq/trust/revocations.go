package trust

import (
	"cmp"
	"slices"
	"sort"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Revocations returns all that is revoked in a plant. shown has the join tokens of its plan from another history, if any.
func (s *Records) Revocations(plant fleet.PlantID, shown []plan.Join) plan.Revocations {
	all := plan.Revocations{
		Plant: plant, Tokens: map[plan.Digest]bool{}, Keys: plan.SetOf(s.RevokedIn(plant)...), Barred: s.barredIn(plant),
		AtHQ: plan.Ended{Tokens: s.TokensOf("").ended(len(s.Tokens)), SignedOut: s.SignedOut},
	}
	var own, lost []api.Token
	for _, t := range s.Tokens {
		if t.Plant == plant && !t.Revoked.IsZero() {
			all.Tokens[t.Hash] = true
		}
		if t.Plant == plant && t.Role == plan.JoinNode {
			own = append(own, t)
		}
	}
	for _, j := range shown {
		if _, known := s.TokenWith(j.Hash); !known {
			// One without a date counts as made at the earliest time that it can have been.
			lost = append(lost, api.Token{Token: plan.Token{Hash: j.Hash}, Created: cmp.Or(j.Created, j.Expires.Add(-MaxJoinLife))})
		}
	}
	for _, joins := range [][]api.Token{own, lost} {
		if series := s.spent(plant, joins); len(series.Known) > 0 {
			all.Spent = append(all.Spent, series)
		}
	}
	return all
}

// spent says which of the join tokens the plant's revoked nodes may know. It keeps those that have expired, since the clock
// that says so may be wrong.
func (s *Records) spent(plant fleet.PlantID, joins []api.Token) plan.SpentSeries {
	slices.SortFunc(joins, func(a, b api.Token) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), a.Created.Compare(b.Created), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	series, most := plan.SpentSeries{Known: map[fleet.NodeID]int{}}, 0
	for key, r := range s.Revoked {
		if r.Plant != plant || IsAgent(r.Name) {
			continue
		}
		if known := sort.Search(len(joins), func(i int) bool { return !s.spends(key, joins[i]) }); known > 0 {
			node := fleet.NodeID(r.Name)
			series.Known[node], most = max(series.Known[node], known), max(most, known)
		}
	}
	for _, t := range joins[:most] {
		series.Tokens = append(series.Tokens, t.Hash)
	}
	return series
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
