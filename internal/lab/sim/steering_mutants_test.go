//go:build mutants

package sim

// steeringMutants are missed by TestSteering.
var steeringMutants = []mutant{
	{"an old reason sends no line back", "hq/rollout/sendback.go", `d.entry.Reason != "" && d.startedFor`, "false && d.startedFor"},
	{"status lists a line in the next version's shadow", "hq/tracker/unwatched.go", "blindSpot{inShadow, release.Version}", "blindSpot{}"},
}
