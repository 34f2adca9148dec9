//go:build mutants

package sim

var revocationMutants = []mutant{
	{"machines pass lists of revocations on", "plant/host/revocations.go", "theirs != nil && !slices", "false && !slices"},
	{"a machine saves the plan key", "pki/lineage.go", "\tid.noteChange()\n", ""},
	{"a plan brings back the end of a session", "hq/trust/plan.go", "p.Ended.SignedOut = s.latestEndings()", ""},
	{"HQ takes revocations back from a plant", "hq/rollout/lost_trust.go", "d.relearn(c.PlanKey, c.Lists...)", ""},
	{"a plan without its list is kept as proof", "pki/revocations.go", "id.keep(planAsList(p, signed))", "id.End(says)"},
}
