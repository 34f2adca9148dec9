//go:build mutants

package sim

var withdrawalMutants = []mutant{
	{"a node confirms only a rollback that it has saved", "node/swap/withdrawn.go", "if unsaved {", "if unsaved || true {"},
}

// keyMutants are for the searches on the rules alone.
var keyMutants = []mutant{
	{"a machine checks withdrawn files by itself", "plan/fence/memory.go", "return !m.Withdrawals.End(m.Plan.Files(v))", "return true"},
	{"a plant's order stops its files under any name", "plan/fence/orders.go", "o.Files().Ends(files)", "o.Files().Ends(files) && false"},
	{"a withdrawal spares later generations", "plan/withdrawal.go", " && other.Generation <= f.Generation", ""},
	{"files that are brought back outlive a plant's rollback", "hq/rollout/withdrawals.go", "known = known.With(s.Files(l.Version))", "continue"},
	{"HQ knows a plant's rollback by its files", "hq/rollout/withdrawals.go", "s.Files(l.Version).Ends(s.Files(v))", "false"},
	{"HQ ends only the keys that a spare's agent knew", "hq/trust/spares.go", "len(ends) == 0 && d.isFirstHolder(old)", "true"},
	{"an agent that knew no key ends no spare", "hq/trust/spares.go", " && !m.Spare", ""},
	{"HQ ends the keys that a spare has replaced", "hq/trust/spares.go", "ends := c.Ends", "ends := c.Ends[:0]"},
	{"two spares both stand", "hq/trust/keys.go", "m.Rivals = append(m.Rivals, r)", "continue"},
	{"an admission ends only what its agent knew", "site/spare/spare.go", "slices.Contains(o.Ends, h.Key)", "o.Key != h.Key"},
}
