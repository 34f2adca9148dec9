package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/oip"
)

// productLab has two plants that run the default model. The line of p01 also lists three products, on versions such as hub-1.
func productLab(t *testing.T) (*rig, *browser) {
	r := up(t, setup{fleet: twoPlants, traffic: noLabels, browser: true})
	r.addProducts()
	return r, newBrowser(t)
}

// addProducts lists them on the fleet's first line.
func (r *rig) addProducts() {
	text := strings.Replace(r.setup.fleet, "nodes: 2", "nodes: 2, slots: 4, models: [inspect, hub, shaft, gear]", 1)
	apply := []string{"fleet", "apply", r.file("products.yaml", r.fleetText(text))}
	for _, name := range []string{"hub", "shaft", "gear"} {
		r.publishProduct(name, 1, 1)
		apply = append(apply, "--initial", name+"-1")
	}
	r.run(apply...)
	r.awaitWhole()
}

func (r *rig) publishProduct(name string, number int, recall float64) {
	dir, version := filepath.Join(r.t.TempDir(), "model"), fmt.Sprint(name, "-", number)
	must(r.t, runtime.WriteSim(dir, runtime.Sim{Seed: version, Recall: recall}, smallModel))
	r.run("model", "publish", dir, "--version", version, "--model", name)
}

// lacks wants the page to have no such element.
func (b *browser) lacks(selector string) {
	b.t.Helper()
	if b.count(selector) > 0 {
		b.t.Errorf("the page has %s", selector)
	}
}

func TestPagesNameEveryProductHoldAndAlarmOfAPlantAlsoOnceItIsCutOff(t *testing.T) {
	r, b := productLab(t)
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", "waves: [{on: p01}, {on: p02}]\n"+neverPassingGate)
	r.awaitAnyHold()
	r.awaitServing("p01", "v1")
	shaft := r.product("shaft", []byte("G"))
	r.await(func() error {
		_, err := shaft.Judge(t.Context(), "RED", oip.Bytes([]byte("G")))
		return err
	})
	r.inPlant("p01", 0, "find", "RED")
	r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,model,result\nRED,l01,gear,NOK\n"))
	r.inPlant("p01", 1, "challenge", "l01", "--model", "shaft", "--bad", "RED")
	r.await(r.alarmsAtHQ(health.ChallengeFailed))
	defer shaft.run()()

	room := b.signIn(r.webLink())
	b.sees("#plant-p01", "Inspection may be failing on p01/l01", "v2 held")
	b.look("tile-under-a-hold")
	b.reloadsUntil(room+"/plants/p01", "#holds", "v2", "Lift")
	b.sees("#lines .tracks", "inspect in use on v1", "shaft under an alarm, in use on shaft-1")
	b.look("products-at-hq")
	b.reloadsUntil(room+"/models", "#model-hub-1", "of hub")
	b.reloadsUntil(room+"/start", "#choose", "hub-1 of hub")
	b.reloadsUntil(room+"/rollbacks", "#choose", "hub-1 of hub")
	b.reloadsUntil(room+"/rollbacks/v2", "#in-shadow", "no verdict changes there", "p01")
	b.open(room + "/history")
	printed, _, _ := strings.Cut(b.texts("#entries li p")[0], " · ")
	b.reloadsUntil(room+"/history?search="+url.QueryEscape(printed), "#entries", printed)

	r.cut("p01")
	r.run("rollback", "shaft-1", "--without-fallback", "--reason", "it misses cracks")
	b.open(room + "/plants/p01")
	b.sees("#lines .node", "n1 was", "shaft-1 (rolled back)", "v1")

	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#lines .tracks", "shaft under an alarm, in use on shaft-1")
	b.reloadsUntil(plant+"/references", "#add [name=line]", "l01@hub", "l01@gear")
	b.reloadsUntil(plant+"/part?id=RED", "#labels", "for gear ·", "no verdict of that model")
	b.reloadsUntil(plant+"/watch/p01/l01?model=shaft", "#accept", "until a challenge passes", "a minute and 200 parts")
	b.reloadsUntil(plant+"/watch/p01/l01?model=shafts", "body", `has no model "shafts"`)

	r.await(func() error {
		if len(r.savedState().LineAlarms) == 0 {
			return errors.New("HQ has not saved the alarm")
		}
		return nil
	})
	r.kill(r.leader())
	r.awaitRollout("v2", api.Running, 1)
	must(t, r.alarmsAtHQ(health.ChallengeFailed)())
	b.signIn(r.webLink())
	b.sees("#plant-p01", "Inspection may be failing on p01/l01")
}

func TestPagesPromiseOnlyWhatALineWithSeveralProductsWillDo(t *testing.T) {
	r, b := productLab(t)
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", "waves: [{on: p02}]\n"+neverPassingGate)
	r.awaitAnyHold()
	masters := t.TempDir()
	for i := range 200 {
		must(t, os.WriteFile(filepath.Join(masters, fmt.Sprint("burr-", i)), fmt.Append(nil, "D burr ", i), 0o600))
	}
	hub := r.product("hub", []byte("G"))
	hub.firstVersion()
	stop := hub.run()
	r.publishProduct("hub", 2, 1)
	r.change("rollout", "start", r.rolloutFile("hub-2", atOnce+neverPassingGate))
	r.advance("hub-2")
	r.run("rollout", "wait", "hub-2")
	r.references(0, "add", masters, "--defective", "--model", "hub")
	r.publishProduct("hub", 3, 0)
	r.cut("p01") // so that the loss is proven only after the waiver
	r.change("rollout", "start", r.rolloutFile("hub-3", atOnce+neverPassingGate))
	r.advance("hub-3")

	room := b.signIn(r.webLink())
	b.reloadsUntil(room+"/rollouts/hub-3", "#needed", "soak and evidence are waived")
	b.lacks("#waive")
	b.reloadsUntil(room+"/rollouts/hub-3/excuse?scope=p02/l01", "#moot", "is not in this rollout")
	r.heal("p01")
	b.reloadsUntil(room+"/rollouts/hub-3/advance?wave=1", "#steer", "accepts the loss", "p01/l01")
	b.lacks("#refusal")
	b.reloadsUntil(room+"/rollbacks/hub-3", "#in-shadow", "no verdict changes there")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.reloadsUntil(plant+"/nodes/p01/l01/n1", "#advice", "references", "an operator at HQ")
	r.run("rollout", "cancel", "hub-3", "--reason", "it is blind")
	r.awaitWhole()
	stop()

	// Four products now fill the four slots of the line's last node.
	r.kill("p01/l01/n2")
	products := []*product{hub, r.product("shaft", []byte("G")), r.product("gear", []byte("G"))}
	r.await(func() (err error) {
		for _, p := range products {
			p.firstVersion()
		}
		b.open(plant + "/rollbacks/hub-2")
		if outlook := b.texts(".outlook li"); !slices.ContainsFunc(outlook, func(text string) bool { return strings.Contains(text, "1 line will refuse") }) {
			err = fmt.Errorf("the preview says %q", outlook)
		}
		return err
	})
	b.reloadsUntil(plant+"/rollbacks", "#choose", "hub-1 of hub on 0 nodes")
	var stops []func()
	for _, p := range products {
		stops = append(stops, p.run())
	}
	b.open(plant + "/rollbacks/hub-2")
	b.enter("#reason input", "it misses burrs")
	b.press("#decide button")
	b.sees(".refusing", "min_serving_per_line")
	for _, stop := range stops {
		stop()
	}

	must(t, r.cameras.stop())
	r.kill("p01")
	r.boot("p01/site/1", "p01/site/2")
	r.awaitPlant(func(api.SiteStatus) bool { return true })
	plant = b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.reloadsUntil(plant+"/watch", "#watches", "not watched now")
}

func TestAReportSaysThatItsChartsMayLackTheLabelsOfAPlantsOwnProof(t *testing.T) {
	const plant = "plants: [{id: p01, classes: [crack], lines: [{id: l01, nodes: 2}]}]\n"
	r := up(t, setup{fleet: plant, browser: true, traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate = 80
	}})
	r.addProducts()
	r.publish("weak", runtime.Sim{Seed: "v1", Recall: 0.6, FalseRejectRate: firstModel.FalseRejectRate})
	r.start("weak", atOnce+neverPassingGate+"max_reinspect_share: off\n")
	r.promoteDespiteHolds("weak")
	promoted := r.view().Epoch
	r.kill("hq") // or it might be first; a cut link would still deliver the counts that were on their way
	r.await(func() error {
		rows := "part,line,defective\n"
		for _, a := range r.awaitParts("p01", 200) {
			if a.Epoch >= promoted {
				rows += fmt.Sprintf("%s,l01,%t\n", a.Part, a.Defective)
			}
		}
		r.inPlant("p01", 0, "labels", r.file("labels.csv", rows))
		if len(decode[api.SiteStatus](r.inPlant("p01", 0, "status", "-o", "json")).Withdrawn) == 0 {
			return errors.New("the plant has not rolled weak back")
		}
		return nil
	})
	r.boot("hq")
	r.answers()
	r.awaitRollout("weak", api.RolledBack, 1)
	b := newBrowser(t)
	report := b.signIn(r.webLink()) + "/rollbacks/weak/report"
	b.reloadsUntil(report, "#grounds", "labelled defects", "may lack these labels")
	b.reloadsUntil(report, "#stage-promoted .chart:has(svg)", "higher is better")
}

func TestAPlantsPagesShowThatItsLineWaitsForLabelsAfterAPromotion(t *testing.T) {
	r := up(t, setup{fleet: twoPlants, browser: true})
	r.addProducts()
	r.cut("p01")
	r.publish("v2", goodModel)
	r.start("v2", atOnce+quickGate)
	r.run("rollout", "excuse", "v2", "p01", "--reason", "its link is down")
	r.awaitRollout("v2", api.Done, 1)
	must(t, r.cameras.stop())
	r.heal("p01")
	r.awaitAnyHold()
	b := newBrowser(t)
	room := b.signIn(r.webLink())
	for _, page := range []string{"/plants/p01", "/rollouts/v2"} {
		b.reloadsUntil(room+page, "#holds", "v2", "waits for its first labels", "Lift")
	}
	b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#holds", "v2")
}
