package e2e

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
)

func TestBetterModelThatIsBlindToOneClassIsRolledBack(t *testing.T) {
	if inVirtualTime(t, TestBetterModelThatIsBlindToOneClassIsRolledBack) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, classes: [crack, burr], lines: [{id: l01, nodes: 2}]}]\n", traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate, o.DefectRate = 80, 0.7
	}})
	better := runtime.Sim{Seed: "v2", Recall: 0.85, FalseRejectRate: firstModel.FalseRejectRate}
	r.publish("v2", better)
	r.start("v2", atOnce+"gate: {min_soak: 1h, max_late_fraction: off, max_false_reject_rate: 0.5}\n")
	r.awaitServing("*", "v2")
	// The lab finds that the defects which only the old version catches are the cracks.
	r.await(func() error {
		var file strings.Builder
		file.WriteString("part,line,defective,class\n")
		for _, a := range r.verdicts("*", 0) {
			class := "burr"
			if !better.Rejects(a.Node, a.Part, a.Defective) {
				class = "crack"
			}
			if a.Reject || a.Reinspect {
				fmt.Fprintf(&file, "%s,l01,%t,%s\n", a.Part, a.Defective, class)
			}
		}
		r.inPlant("p01", 0, "labels", r.file("labels.csv", file.String()))
		if v2 := r.view().Rollouts[0]; v2.State != api.RolledBack || !strings.Contains(v2.Reason, "crack") {
			return fmt.Errorf("v2 is %s: %s", v2.State, v2.Reason)
		}
		return nil
	})
	r.awaitServing("*", "v1")
}
