//go:build mutants

package sim

var variantMutants = []mutant{
	{"a variant without a basis marks its verdicts", "node/swap/duty.go", "d.Unpassed = t.servesUnpassed()", "d.Unpassed = false"},
	{"a retagged node loads its new variant", "node/swap/variants.go", `return due != "" && due != s.Variant`, `return due == "none"`},
}
