package words

import (
	"cmp"
	"fmt"

	"kestrel/internal/api"
)

var variantBases = map[api.VariantBasis]string{
	"":                 "has passed no gate",
	api.VariantPassed:  "has passed on its own parts",
	api.VariantWaived:  "was let through by a person, and has passed no gate",
	api.VariantInitial: "was given with --initial, and has passed no gate",
}

// Variants gives a row to each of a version's variants.
func Variants(variants []api.Variant) (facts []Fact) {
	for _, v := range variants {
		tags := cmp.Or(v.Tags.String(), "other nodes")
		text := fmt.Sprintf("for %s, %s, %s, on %s; %s", tags, Size(v.Size), Runner(v.Runner), cmp.Or(allScopes(v.Lines), "no line"), variantBases[v.Basis])
		facts = append(facts, Fact{"Variant " + string(v.Name), text})
	}
	return facts
}

// Runner names the one that a version brings.
func Runner(name string) string {
	if name == "" {
		return "the node's own runner"
	}
	return "the runner " + name
}
