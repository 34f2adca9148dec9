package chaos

import (
	"errors"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

func TestOnlyAWeakVersionExcusesACancelledClosingOrANodeThatLags(t *testing.T) {
	weak, sound := named("v2"), named("v21")
	weak.Model, sound.Model = model("v2", badRecall), model("v21", goodRecall)
	d := &desk{releases: map[fleet.ModelName][]release{"": {weak, sound}}}
	for reason, want := range map[string]bool{
		"cancelled because its fallback v2 was rolled back":  true,
		"cancelled because its fallback v21 was rolled back": false,
		"cancelled by its gate in wave 1":                    false,
	} {
		if got := d.lostWeakFallback(errors.New(reason)); got != want {
			t.Errorf("%s: got %t", reason, got)
		}
	}
	refuses := func(cause health.Cause, version string) bool {
		var n api.NodeStatus
		n.Cause, n.Reason = cause, cause.Words()+" ("+version+")"
		return d.refusesWeak(n)
	}
	if !refuses(health.WorseOnReferences, "v2") || refuses(health.WorseOnReferences, "v21") || refuses(health.LoadFailed, "v2") {
		t.Error("a node may lag only behind a weak version that has failed on its references")
	}
}
