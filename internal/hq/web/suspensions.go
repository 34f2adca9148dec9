package web

import (
	"fmt"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Suspension is a rollback that has been ordered, and that HQ has yet to save.
type Suspension struct {
	plan.Decision
	// Obeying has the plants that have told this replica that they obey it, and Missed all others.
	Obeying, Missed []fleet.PlantID
}

// Reach says where the version is suspended.
func (s Suspension) Reach() string {
	const named = 8
	if len(s.Obeying) == 0 {
		return fmt.Sprintf("%s is to be suspended, and this replica has reached no plant", s.subject())
	}
	text := fmt.Sprintf("%s is suspended in %s", s.subject(), prose.List(s.Obeying, named))
	if len(s.Missed) > 0 {
		text += "; this replica has not reached " + prose.List(s.Missed, named)
	}
	return text
}

func (s Suspension) subject() string {
	if s.Set != nil {
		return "A set of " + prose.Count(s.Set.Size, "version")
	}
	return string(s.Version)
}

// suspensionsOf returns the orders against a version, the one that reaches furthest first.
func (p *pages) suspensionsOf(name plan.Version) []Suspension {
	orders := slices.DeleteFunc(p.replica.Suspensions(), func(s Suspension) bool { return s.Version != name })
	slices.SortStableFunc(orders, func(a, b Suspension) int { return len(b.Obeying) - len(a.Obeying) })
	return orders
}

// suspended returns a sentence on each suspended version, to follow the cause of a lost majority on every page.
func (p *pages) suspended() (text string) {
	var named []string
	for _, s := range p.replica.Suspensions() {
		if !slices.Contains(named, s.subject()) {
			named, text = append(named, s.subject()), text+". "+s.Reach()
		}
	}
	return text
}
