//go:build mutants

package sim

var rewindMutants = []mutant{
	{"an epoch alone does not show a plan's history", "hq/rollout/marks.go", "at.Mark == 0 || at.Mark == markOf(s.History[i])", "i >= 0"},
	{"a line keeps a version that HQ has forgotten", "hq/rollout/merge_lines.go", "moved[line.ID] = true", "moved[line.ID] = !listed"},
	{"a merge takes the plant's withdrawals", "hq/rollout/merge.go", "\tm.takeWithdrawals()\n", ""},
	{"a booted agent hears its plant before it polls HQ", "site/relay/history.go", "heard && newest <= a.memory.Epoch()", "heard || newest >= 0"},
}
