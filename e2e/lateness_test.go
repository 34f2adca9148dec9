package e2e

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
)

// Other labs have a long deadline and no test of lateness. This one has the default 80 ms, so it runs alone.
func TestASlowCandidateIsCancelledAtTheDefaultDeadline(t *testing.T) {
	r := up(t, setup{fleet: onePlant, defaults: true, alone: true, traffic: func(o *traffic.Options) { o.Rate = 8 }})
	slow := goodModel
	slow.JudgeMS = 120
	r.publish("v2", slow)
	r.start("v2", atOnce+"gate: {min_soak: 1h}\n")
	r.awaitRollout("v2", api.Cancelled, 1, "late")
	r.awaitServing("p01", "v1")
}

// The rig fails the test if every node refuses a part.
func TestACandidateThatIsTooSlowForItsLineCostsNoPart(t *testing.T) {
	r := up(t, setup{fleet: onePlant, defaults: true, alone: true, traffic: func(o *traffic.Options) { o.Rate = 40 }})
	slow := goodModel
	slow.JudgeMS = 120
	r.publish("v2", slow)
	r.start("v2", atOnce+"gate: {min_soak: 1h}\n")
	r.awaitRollout("v2", api.Cancelled, 1)
	r.awaitServing("p01", "v1")
	r.await(func() error { return r.hasLogged("p01/l01/n1", "too slow for the line's parts") })
}
