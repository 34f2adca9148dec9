package words

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Fact is one row of a report's summary.
type Fact struct{ Name, Text string }

// Release sums up the report on a release. when writes a time.
func Release(r api.ReleaseReport, when func(time.Time) string) []Fact {
	m := r.Model
	facts := []Fact{
		{"Model", fmt.Sprintf("%s of %s, published %s by %s", m.Version, m.Name, when(m.Published), m.By)},
		{"Digest", m.Digest.String()},
	}
	if r.Runner != "" {
		facts = append(facts, Fact{"Runner", r.Runner})
	}
	facts = append(facts, Variants(r.Variants)...)
	for _, key := range slices.Sorted(maps.Keys(m.Metadata)) {
		facts = append(facts, Fact{"Metadata", key + "=" + m.Metadata[key]})
	}
	facts = append(facts,
		Fact{"Started", fmt.Sprintf("%s by %s", when(r.Started), r.StartedBy)},
		Fact{"Passed", when(r.Passed)},
		Fact{"Gate", strings.Join(r.Gate, ", ")},
		Fact{"Exceptions", cmp.Or(strings.Join(exceptions(r), "; "), "none")},
		Fact{"In use or a fallback on", cmp.Or(allScopes(r.Taken), "no line")},
	)
	if len(r.Held) > 0 {
		facts = append(facts, Fact{"Now held on", allScopes(r.Held)})
	}
	if r.Withdrawn {
		facts = append(facts, Fact{"Withdrawn", "it has been rolled back since"})
	}
	return facts
}

var ungatedWords = map[plan.Basis]string{
	plan.Initial:         "given with --initial",
	plan.Inherited:       "added to the fleet later, with the versions of the plant's other lines",
	plan.NamedByRollback: "named with rollback --to",
	plan.CannotCompare:   "no labels or no second opinion to test it with",
	plan.Waived:          "the product was not running, and the last wave was waived",
}

// exceptions says where people set the gate aside, and which lines it never saw.
func exceptions(r api.ReleaseReport) (all []string) {
	if r.Emergency {
		all = append(all, "an emergency, which no change window or freeze holds up")
	}
	for _, wave := range r.Waived {
		all = append(all, fmt.Sprintf("the soak and evidence of wave %d were waived", wave))
	}
	for _, ground := range r.Overruled {
		all = append(all, fmt.Sprintf("a person overruled the gate (%s)", ground))
	}
	if len(r.Excused) > 0 {
		all = append(all, "excused from reporting: "+allScopes(r.Excused))
	}
	if len(r.Skipped) > 0 {
		all = append(all, "skipped: "+allScopes(r.Skipped))
	}
	for _, u := range r.Ungated {
		all = append(all, fmt.Sprintf("no gate tested it on %s (%s)", allScopes(u.On), cmp.Or(ungatedWords[u.Basis], string(u.Basis))))
	}
	for _, v := range r.Variants {
		if v.Basis != api.VariantPassed && len(v.Lines) > 0 {
			all = append(all, fmt.Sprintf("the variant %s %s", v.Name, variantBases[v.Basis]))
		}
	}
	for _, e := range r.Events {
		if e.Action == api.ActionLiftHold && e.Request != "" {
			all = append(all, e.By+" lifted a hold")
		}
	}
	return all
}

func allScopes(scopes []fleet.Scope) string {
	if slices.Contains(scopes, fleet.Everything) {
		return "all lines"
	}
	return prose.List(scopes, math.MaxInt32)
}
