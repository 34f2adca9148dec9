package e2e

import (
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/oip"
)

// The version rejects far too much, which holds it without any label.
func TestControlRoomLiftsAHold(t *testing.T) {
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]\n", traffic: func(o *traffic.Options) { noLabels(o) }})
	room := b.signIn(r.webLink())
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", atOnce+neverPassingGate)
	r.awaitAnyHold()
	r.awaitServing("p01/l01", "v1")

	viewer := webClient(t, r.CA(), pki.HQ)
	webCall(t, viewer, http.MethodPost, room+"/sign-in", url.Values{"token": {r.webToken("vera", plan.Viewer, "")}})
	webCall(t, viewer, http.MethodPost, room+"/rollouts/v2/lift", url.Values{"scope": {"*"}, "reason": {"why not"}}).is(http.StatusForbidden)

	b.open(room)
	b.sees("#holds", "v2", "p01", "on an alarm")
	b.look("holds")
	b.press("#holds .lift")
	b.sees("#steer", "Lift the hold of v2?", "p01")
	b.enter("#reason input", "we want it stricter")
	b.press("#steer button")
	b.sees("#decisions", "is lifted", "we want it stricter")
	if lifts := r.entries(api.ActionLiftHold); len(lifts) != 1 || len(lifts[0].Lifted) != 1 {
		t.Errorf("the lifts are %+v", lifts)
	}
	r.awaitServing("p01/l01", "v2")
}

func TestTheWaiverOfALaterWaveNamesAnEarlierPlantsHoldAndEndsItInThePersonsName(t *testing.T) {
	r, b := productLab(t)
	must(t, r.cameras.stop()) // or the alarm might come before the first waiver
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", "waves: [{on: p01}, {on: p02}]\n"+neverPassingGate)
	r.advance("v2")
	line := r.product("inspect", nil)
	passes := func(id string) bool {
		v, err := line.Judge(t.Context(), id, oip.Bytes([]byte("G"+id)))
		return err == nil && !v.Reject && !v.Reinspect
	}
	// Repeats of a part on which the versions disagree would ring the alarm before the first wave has passed.
	id := rand.Text()
	r.awaitStatus(func(s api.FleetView) error {
		if !passes(id) {
			id = rand.Text()
		}
		if s.Rollouts[0].Wave < 2 {
			return errors.New("the first wave has not passed")
		}
		return nil
	})
	r.await(func() error {
		for range 50 {
			passes(rand.Text())
		}
		if len(r.entries(api.ActionHold)) == 0 {
			return errors.New("no alarm holds v2")
		}
		return nil
	})

	room := b.signIn(r.webLink())
	b.open(room + "/rollouts/v2/advance?wave=2")
	b.sees(".held", "Held on p01")
	b.confirms("Waive the gate of wave 2 of v2?", "we want it stricter")
	r.await(func() error {
		if len(r.entries(api.ActionLiftHold)) == 0 {
			return errors.New("the hold stands")
		}
		return nil
	})
	if lift := r.entries(api.ActionLiftHold)[0]; lift.By == api.ByGate {
		t.Errorf("the history has %+v", lift)
	}
}

func (r *rig) awaitAnyHold() {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Holds) == 0 {
			return errors.New("nothing is held")
		}
		return nil
	})
}

func TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold(t *testing.T) {
	r, b := productLab(t)
	room := b.signIn(r.webLink())
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", "waves: [{on: p01}, {on: p02, approve: true}]\n"+neverPassingGate)
	r.awaitAnyHold()
	r.awaitServing("p01", "v1")
	const why = "so the version before it serves"

	b.open(room)
	b.sees("#rollout-v2 .held", "Held on p01", why)
	for _, page := range []string{"", "/approve?wave=2", "/advance?wave=1", "/lift?scope=p01"} {
		b.open(room + "/rollouts/v2" + page)
		b.sees(".held", "Held on p01", why)
	}

	if holds := decode[api.SiteStatus](r.inPlant("p01", 0, "status", "-o", "json")).Holds; len(holds) == 0 || holds[0].Version != "v2" {
		t.Errorf("the plant's status has the holds %+v", holds)
	}
	r.inPlant("p01", 0, "status").says("so it is held")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#headline .wary", "")
	b.sees("#news", "v2", "so it is held")
	b.open(plant + "/nodes/p01/l01/n1")
	b.sees("#node .held", "so it is held")

	r.step("a defect that names neither of the models that have judged its part")
	for _, name := range []string{"hub", "shaft"} {
		line := r.product(name, nil)
		r.await(func() error {
			_, err := line.Judge(t.Context(), "TWICE", oip.Bytes([]byte("G")))
			return err
		})
	}
	r.inPlant("p01", 0, "find", "TWICE").says("hub-1", "shaft-1")
	b.open(plant + "/labels")
	b.attach("#upload [type=file]", r.file("lab.csv", "part,line,result\nTWICE,l01,NOK\n"))
	b.press("#upload button")
	b.sees("#sent", "count for no model", "TWICE")
	b.sees("#sent h2.wary", "Saved")

	r.step("a mapping is used once it is saved, and no longer once it is forgotten")
	upload := func(part string) {
		b.attach("#upload [type=file]", r.file(part+".csv", "part,line,result,inspector result\n"+part+",l01,OK,NOK\n"))
		b.press("#upload button")
	}
	b.press("#upload summary")
	b.enter("#upload [name=result-column]", "inspector result")
	b.enter("#upload [name=save-mapping]", " ")
	upload("FIRST")
	b.sees("#mappings", "inspector result")
	upload("SECOND")
	b.sees("#sent", "SECOND.csv")
	b.press("#mappings button")
	b.sees("main:not(:has(#mappings)) #upload")
	upload("THIRD")
	b.sees("#refusal", "does not know the column")
	b.reloadsUntil(plant+"/part?id=SECOND", "#labels", "defective")

	r.step("in a freeze, and once HQ no longer knows who has started the rollout")
	var colleagues []string
	for _, name := range []string{"omar", "vera"} {
		colleagues = append(colleagues, r.operatorFile(name, "", r.webToken(name, plan.Operator, "")))
	}
	job := r.operatorFile("job", "", r.webToken("job", plan.Publisher, ""))
	r.run("rollout", "cancel", "v2", "--reason", "CI is to start it")
	r.run("rollout", "start", r.rolloutFile("v2", "waves: [{on: p01}, {on: p02, approve: true}]\n"), "--config", job)
	r.awaitRollout("v2", api.Running, 1)
	r.awaitAnyHold()
	guarded := strings.Replace(r.run("fleet", "get").stdout, "settings:\n", "settings:\n  two_people: true\n", 1)
	r.run("fleet", "apply", r.file("guarded.yaml", guarded)).says("counts as a person")
	r.run("fleet", "freeze", "--reason", "the audit")
	b.signIn(r.webLink("--config", colleagues[0]))
	for _, page := range []string{"/approve?wave=2", "/lift?scope=p01", "/advance?wave=1"} {
		b.open(room + "/rollouts/v2" + page)
		b.sees("#freeze", "the audit")
	}
	b.sees("#second", "another person")
	b.enter("#reason input", "we want it stricter\r")
	b.sees("#problem", "Your request is noted", "it takes two")
	b.signIn(r.webLink("--config", colleagues[1]))
	r.run("fleet", "unfreeze")
	b.open(room + "/rollouts/v2/approve?wave=2")
	b.confirms("Approve wave 2 of v2?", "it may go on")
	b.open(room + "/rollouts/v2/advance?wave=1")
	b.lacks("#second, #freeze")
	b.confirms("Waive the gate of wave 1 of v2?", "so do I")
	b.sees("#decisions", "is lifted")
	if lifts := r.entries(api.ActionLiftHold); lifts[0].By != "vera" {
		t.Errorf("the history gives the waiver's lift to %s", lifts[0].By)
	}
}
