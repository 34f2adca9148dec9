//go:build mutants

package sim

var rewindMutants = []mutant{
	{"a line keeps a plan that HQ has lost", "hq/rollout/marks.go", "return !found || at.Mark != 0 && at.Mark != markOf(s.History[i])", "return !found && i < 0"},
}
