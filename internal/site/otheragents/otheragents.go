// Package otheragents has the rule that says when a site agent has all that its plant's other agents have. Records, labels,
// references and mappings are each copied on their own, and every answer from them goes by this rule. It does no I/O.
package otheragents

import (
	"slices"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// Progress is how the last try to copy from another agent has ended.
type Progress int

const (
	// Silent is an agent that did not answer, or has not been asked.
	Silent Progress = iota
	// Copying is one that has more to give.
	Copying
	// Copied is one that has given all that it had.
	Copied
)

// Set is a plant's agents, as one of them is configured. Its methods take a nil plan too.
type Set struct {
	// Addrs has every agent's address, site/1 first, and Self is this one's number.
	Addrs []string
	Self  int
}

// Whole reports whether what a store lacks does not exist. Otherwise an answer from it must say that it is partial.
func (s Set) Whole(p *plan.Plan, damaged bool, progress func(addr string) Progress) bool {
	return !damaged && p != nil && s.Unlisted(p) == "" && !slices.ContainsFunc(s.Others(), func(addr string) bool {
		last := progress(addr)
		return last != Copied && s.Counts(p, addr, last)
	})
}

// Counts reports whether another agent is waited for. A revoked one is, for as long as it answers.
func (s Set) Counts(p *plan.Plan, addr string, last Progress) bool {
	return last != Silent || !s.Revoked(p, addr)
}

// Others returns the addresses of all agents but this one.
func (s Set) Others() (others []string) {
	for i, addr := range s.Addrs {
		if i+1 != s.Self {
			others = append(others, addr)
		}
	}
	return others
}

// Unrevoked returns those of the Others that the plant still has.
func (s Set) Unrevoked(p *plan.Plan) []string {
	return slices.DeleteFunc(s.Others(), func(addr string) bool { return s.Revoked(p, addr) })
}

// Revoked reports whether the plant goes on without an agent. A plan names revoked keys and not their machines, but one
// with none only predates the agent's enrolment.
func (s Set) Revoked(p *plan.Plan, addr string) bool {
	if p == nil || len(p.Agents) == 0 {
		return false
	}
	name := pki.AgentName(p.Plant, slices.Index(s.Addrs, addr)+1).ID
	return !slices.Contains(p.Agents, name) && (len(p.Revoked) > 0 || p.Barred[name] != 0)
}

// Unlisted returns an agent of the plan for which the set has no address, or "".
func (s Set) Unlisted(p *plan.Plan) string {
	if p == nil {
		return ""
	}
	for _, agent := range p.Agents {
		if name, _ := pki.ParseName(agent); name.Number() > len(s.Addrs) {
			return agent
		}
	}
	return ""
}
