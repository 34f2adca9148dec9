package fleet

import (
	"fmt"
	"strings"
)

// Scope selects part of the fleet: "*", a plant, a line or a node. Where ParseSelector reads it, it may be a tag too.
type Scope string

// Everything is the scope of the whole fleet.
const Everything Scope = "*"

// ParseScope checks the form of a scope. It does not check that the fleet has it.
func ParseScope(s string) (Scope, error) {
	if Scope(s) == Everything {
		return Everything, nil
	}
	parts := strings.Split(s, "/")
	if len(parts) > 3 {
		return "", fmt.Errorf("%.80q is not a scope: use *, PLANT, PLANT/LINE or PLANT/LINE/NODE", s)
	}
	for _, part := range parts {
		if err := CheckName(part); err != nil {
			return "", fmt.Errorf("scope %.80q: %w", s, err)
		}
	}
	return Scope(s), nil
}

// Covers reports whether the plant, line or node named id lies wholly within the scope.
func (s Scope) Covers(id string) bool {
	rest, ok := strings.CutPrefix(id, string(s))
	return s == Everything || ok && (rest == "" || rest[0] == '/')
}

// Touches reports whether the scope covers the plant, line or node named id, or lies within it.
func (s Scope) Touches(id string) bool { return s.Covers(id) || Scope(id).Covers(string(s)) }

// Kind returns "plant", "line", "node" or "tag", by the scope's form.
func (s Scope) Kind() string {
	if _, _, tagged := s.Tag(); tagged {
		return "tag"
	}
	return [...]string{"plant", "line", "node"}[min(2, strings.Count(string(s), "/"))]
}

// Scopes is a set of scopes.
type Scopes map[Scope]bool

// NewScopes returns the set of the given scopes.
func NewScopes(list ...Scope) Scopes {
	set := make(Scopes, len(list))
	for _, s := range list {
		set[s] = true
	}
	return set
}

// CoversLine reports whether any of the scopes covers the whole line.
func (s Scopes) CoversLine(l LineID) bool { return s[Everything] || s[Scope(l.Plant())] || s[Scope(l)] }

// CoversNode reports whether any of the scopes covers the node.
func (s Scopes) CoversNode(n NodeID) bool {
	return len(s) > 0 && (s[Scope(n)] || s.CoversLine(n.Line()))
}
