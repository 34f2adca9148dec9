package trust

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PlantTokens lists all tokens that one plant has had.
type PlantTokens []*api.Token

// TokensOf returns those of a plant, or HQ's own for "".
func (s *Records) TokensOf(plant fleet.PlantID) (own PlantTokens) {
	for _, t := range s.Tokens {
		if t.Plant == plant {
			own = append(own, new(t))
		}
	}
	return own
}

// AddTo tells a plant whom to trust. began is when the plan's epoch did.
func (s *Records) AddTo(p *plan.Plan, tokens, atHQ PlantTokens, began time.Time) {
	p.Tokens, p.Joins, p.Ended.Tokens = tokens.inForce(), tokens.joins(began), slices.Concat(tokens.ended(maxEndedInPlan), atHQ.ended(maxEndedAtHQ))
	p.Ended.SignedOut = s.latestEndings()
	p.Agents, p.Revoked, p.Barred, p.Key = s.agentsIn(p.Plant), s.RevokedIn(p.Plant), s.barredIn(p.Plant), s.PlanKey
}

func (own PlantTokens) inForce() []plan.Token {
	var tokens []plan.Token
	for _, t := range own {
		if t.Revoked.IsZero() && !t.Role.Joins() {
			tokens = append(tokens, t.Token)
		}
	}
	slices.SortFunc(tokens, func(a, b plan.Token) int { return cmp.Compare(a.Name, b.Name) })
	return tokens
}

// joins returns the plant's join tokens for nodes that had not expired when the epoch began.
func (own PlantTokens) joins(began time.Time) []plan.Join {
	var joins []plan.Join
	for _, t := range own {
		if t.Role == plan.JoinNode && t.Revoked.IsZero() && !t.Expired(began) {
			joins = append(joins, plan.Join{Name: t.Name, Hash: t.Hash, Expires: t.Expires, Created: t.Created})
		}
	}
	slices.SortFunc(joins, func(a, b plan.Join) int { return cmp.Compare(a.Hash.String(), b.Hash.String()) })
	return joins
}

const (
	// maxEndedInPlan bounds the plant's revoked tokens that a plan names. Its signed list has them all.
	maxEndedInPlan = 100
	// maxEndedAtHQ bounds HQ's own tokens, and the people. The list has all of those too, but no agent of release 4 keeps it.
	maxEndedAtHQ = 16
)

// latestEndings returns the latest of SignedOut, or nil.
func (s *Records) latestEndings() map[string]plan.Epoch {
	if len(s.SignedOut) <= maxEndedAtHQ {
		return s.SignedOut
	}
	latest, least := maps.Clone(s.SignedOut), slices.Sorted(maps.Values(s.SignedOut))[len(s.SignedOut)-maxEndedAtHQ]
	maps.DeleteFunc(latest, func(_ string, ending plan.Epoch) bool { return ending < least })
	return latest
}

// ended returns the latest of the tokens that are revoked.
func (own PlantTokens) ended(most int) (ended []plan.EndedToken) {
	var tokens PlantTokens
	for _, t := range own {
		if !t.Revoked.IsZero() {
			tokens = append(tokens, t)
		}
	}
	slices.SortFunc(tokens, func(a, b *api.Token) int { return cmp.Or(b.Revoked.Compare(a.Revoked), cmp.Compare(a.Name, b.Name)) })
	for _, t := range tokens[:min(len(tokens), most)] {
		named := plan.EndedToken{Hash: t.Hash, Plant: t.Plant, Ousted: t.Ousted}
		if t.Role == plan.Admin && !t.Relearnt {
			named.Time = t.Revoked
		}
		ended = append(ended, named)
	}
	return ended
}

// agentsIn names the plant's site agents that have enrolled and are not revoked.
func (s *Records) agentsIn(plant fleet.PlantID) []string {
	return slices.DeleteFunc(agentNames(plant), func(name string) bool {
		m, enrolled := s.Machines[name]
		return !enrolled || s.isRevoked(m.Key)
	})
}

// RevokedIn returns the keys of the plant's machines that are revoked.
func (s *Records) RevokedIn(plant fleet.PlantID) []plan.KeyID {
	var keys []plan.KeyID
	for key, r := range s.Revoked {
		if r.Plant == plant {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (s *Records) barredIn(plant fleet.PlantID) map[string]plan.Epoch {
	names := maps.Clone(s.Barred)
	maps.DeleteFunc(names, func(name string, _ plan.Epoch) bool { return fleet.NodeID(name).Plant() != plant })
	return names
}
