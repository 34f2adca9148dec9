//go:build mutants

package sim

// directTestOf has the mutants that thousands of schedules miss, each with the test in its own package that catches it.
var directTestOf = map[mutant]string{
	{"a fleet file touches the plants that it changes", "hq/rollout/touched.go", "		r.addFleet()\n", "		return\n"}:                        "TestAChangeRaisesOnlyTheEpochsOfThePlantsThatItTouches",
	{"the answer to a dropped poll is not read", "node/swap/agents.go", "if q.Poll.Report.Seq != n.statement.Report.Seq {", "if false {"}: "TestTheAnswerToAPollWithAnOldStatementIsNotRead",
}
