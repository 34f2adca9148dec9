package e2e

import (
	"encoding/json"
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

// Either version has time for half of the line's parts, and the node that is left has no slot for a second opinion.
func TestALinesOverloadCancelsNoVersionThatIsAsFastAsTheOldOne(t *testing.T) {
	first, equal := firstModel, goodModel
	first.JudgeMS, equal.JudgeMS = 200, 200
	r := up(t, setup{
		fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [n1, {id: n2, slots: 1}]}]}]\n", first: &first,
		traffic: func(o *traffic.Options) { o.Rate = 8 },
	})
	r.publish("v2", equal)
	r.awaitParts("p01/l01", 40)
	defer r.allowStall("p01/l01")()
	r.start("v2", atOnce+"gate: {min_soak: 1h}\n")
	r.awaitServing("p01", "v2")
	r.kill("p01/l01/n1")
	// The node refuses 90 parts meanwhile.
	r.awaitParts("p01/l01", 150)
	var got api.Explanation
	must(t, json.Unmarshal([]byte(r.run("rollout", "explain", "v2", "-o", "json").stdout), &got))
	if got.State != api.Running || got.Evidence.Whole.Late > 40 {
		t.Errorf("the rollout is %s, with the counts %+v", got.State, got.Evidence.Whole.Rates)
	}
}
