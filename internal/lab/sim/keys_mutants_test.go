//go:build mutants

package sim

var withdrawalMutants = []mutant{
	{"a node confirms only a rollback that it has saved", "node/swap/withdrawn.go", "if unsaved {", "if unsaved || true {"},
}

var keyMutants = []mutant{
	{"HQ ends only the keys that a spare's agent knew", "hq/rollout/spares.go", "len(ends) == 0 && d.isFirstHolder(old)", "true"},
	{"an agent that knew no key ends no spare", "hq/rollout/spares.go", " && !m.Spare", ""},
	{"HQ ends the keys that a spare has replaced", "hq/rollout/spares.go", "ends := c.Ends", "ends := c.Ends[:0]"},
	{"two spares both stand", "hq/rollout/keys.go", "m.Rivals = append(m.Rivals, r)", "continue"},
	{"an admission ends only what its agent knew", "site/spare/spare.go", "slices.Contains(o.Ends, h.Key)", "o.Key != h.Key"},
}
