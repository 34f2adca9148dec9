package e2e

import "testing"

func TestAnAgentThatWasCertifiedUnderAFastClockReturnsOnceThatIsRight(t *testing.T) {
	needsClocks(t)
	const agent = "p01/site/1"
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	r.inLab(0, "clock", "hq", "--set", "72h")
	must(t, r.Replace(t.Context(), agent))
	r.boot(agent)
	r.await(func() error { return r.hasLogged(agent, "certificate renewed") })
	r.kill("p01/site/2")
	r.inLab(0, "clock", "hq", "--set", "0")
	r.inLab(0, "cut", "p01", "--style", "reset")
	r.heal("p01")
	r.awaitStamp("p01", "v1", r.rollBack("v2"))
}
