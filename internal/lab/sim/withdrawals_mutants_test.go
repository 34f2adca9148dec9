//go:build mutants

package sim

var withdrawalMutants = []mutant{
	{"a node confirms only a rollback that it has saved", "node/swap/withdrawn.go", "if unsaved {", "if unsaved || true {"},
}
