package words

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
)

func TestAReportTellsThePlantsCountsThatDecidedFromThoseThatHQHad(t *testing.T) {
	for says, proofs := range map[string][]health.Proof{
		"have not reached HQ":                      nil,
		"v2 missed at least 17 of 100 labelled":    {{Scope: "p01/l01", Defects: 100, Missed: 17}},
		"v2 rejected 170 of 1,000 good parts":      {{Scope: "p01", Good: 1000, Rejected: 170}},
		"v2 missed 17 that the version before it ": {{Scope: "p01", Defects: 100, Lost: 17}},
	} {
		r := api.Report{Proofs: proofs, Decision: &api.Entry{By: api.ByPlant("p01"), Action: api.ActionRollback, Evidence: &gate.Evidence{Wave: 2}}}
		r.Rollback.Version, r.Unreported = "v2", []fleet.PlantID{"p01"}
		if got := strings.Join(Grounds(r, time.Time.String), "\n"); !strings.Contains(got, says) || !strings.Contains(got, "What follows did not decide") {
			t.Errorf("want %q, and that HQ's counts did not decide:\n%s", says, got)
		}
	}
}
