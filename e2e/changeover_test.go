package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
	"kestrel/oip"
	"kestrel/station"
)

var cellNodes = []string{"p01/l01/n1", "p01/l01/n2"}

// listNames gives the lab's one line these names instead of its own. Each starts on a version such as top-1.
func (r *rig) listNames(slots int, folder func(i int) string, names ...string) {
	r.t.Helper()
	text := fmt.Sprintf("plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: %d}, {id: n2, slots: %[1]d}], models: [%s]}]}\n", slots, strings.Join(names, ", "))
	apply := []string{"fleet", "apply", r.file("names.yaml", r.fleetText(text)), "--retire", "p01/l01"}
	for i, name := range names {
		r.run("model", "publish", folder(i), "--version", name+"-1", "--model", name)
		apply = append(apply, "--initial", name+"-1")
	}
	r.run(apply...)
	for _, node := range cellNodes {
		for _, name := range names {
			r.await(func() error {
				if r.logged(node, "downloaded version="+name+"-1") == 0 {
					return fmt.Errorf("%s has not stored %s", node, name)
				}
				return nil
			})
		}
	}
}

// product is the station of one model name.
type product struct {
	*station.Line
	r     *rig
	name  string
	image []byte
	parts atomic.Int64
}

func (r *rig) product(name string, image []byte) *product { return r.productWithin(0, name, image) }

// productWithin takes the station's deadline, or zero for the default.
func (r *rig) productWithin(deadline time.Duration, name string, image []byte) *product {
	line, err := station.New([]string{r.process(cellNodes[0]).URL, r.process(cellNodes[1]).URL}, station.Options{Line: "p01/l01", Model: name, Deadline: deadline, Timeout: patience, Dial: wire.Dial})
	must(r.t, err)
	r.t.Cleanup(line.Close)
	return &product{Line: line, r: r, name: name, image: image}
}

// judge sends one part, and fails the test if another name's version judges it.
func (p *product) judge() (version string, err error) {
	v, err := p.Judge(context.Background(), fmt.Sprint(p.name, p.parts.Add(1)), oip.Bytes(p.image))
	if err == nil && !strings.HasPrefix(v.Version, p.name+"-") {
		p.r.t.Errorf("%s has judged a part of %s", v.Version, p.name)
	}
	return v.Version, err
}

// firstVersion sends parts until one is judged.
func (p *product) firstVersion() (version string) {
	p.r.t.Helper()
	began := time.Now()
	p.r.await(func() (err error) {
		version, err = p.judge()
		return err
	})
	p.r.step("%s is judged after %s", p.name, time.Since(began))
	return version
}

// run sends parts until stop is called. Each must be judged. Once it returns, the name is in use on every running node.
func (p *product) run() (stop func()) {
	p.r.t.Helper()
	_, err := p.judge()
	must(p.r.t, err)
	// A node that has yet to hear of a line mate's part would give the name's slot to the next name that it is asked for.
	for _, node := range cellNodes {
		request, err := oip.NewRequest(fmt.Sprint(p.name, p.parts.Add(1)), oip.Bytes(p.image))
		must(p.r.t, err)
		_, _ = request.For(p.name).Send(p.r.t.Context(), &http.Transport{DialContext: wire.Dial, DisableKeepAlives: true}, p.r.process(node).URL) // it may be dead
	}
	ctx, cancel := context.WithCancel(p.r.t.Context())
	var camera sync.WaitGroup
	camera.Go(func() {
		for clock.Sleep(ctx, 25*time.Millisecond) {
			if _, err := p.judge(); err != nil {
				p.r.t.Errorf("a part of %s: %v", p.name, err)
				return
			}
		}
	})
	p.r.t.Cleanup(camera.Wait)
	return func() { cancel(); camera.Wait() }
}

func TestALineJudgesWithThreeONNXModelsWhileOneIsRolledOutAndBack(t *testing.T) {
	python := needsTriton(t)
	r := up(t, setup{fleet: onePlant, model: onnxExample + "v1"})
	// A file of its own keeps each version from being another's twin.
	variant := func(i int) string {
		dir := filepath.Dir(r.file(fmt.Sprint("variant", i, "/camera.txt"), fmt.Sprint(i)))
		must(t, os.CopyFS(dir, os.DirFS(fmt.Sprint(onnxExample, "v", 1+i%3))))
		return dir
	}
	r.listNames(4, variant, "top", "bore", "side", "shaft", "hub")
	good := r.plate("good.png", plate.None)
	cameras := r.python(python, "triton_cameras.py", good, "top", "bore", "side")
	prints := func(versions ...string) {
		t.Helper()
		for _, version := range append(versions, versions...) {
			if !cameras.Scan() || cameras.Text() != version {
				t.Fatalf("want a move to %s, got %q", version, cameras.Text())
			}
		}
	}
	prints("top-1", "bore-1", "side-1")

	image, err := os.ReadFile(good)
	must(t, err)
	for _, name := range []string{"top", "bore", "side"} {
		p := r.product(name, image)
		must(t, p.Prepare(t.Context()))
		defer p.run()()
	}
	r.run("model", "publish", variant(7), "--version", "top-2", "--model", "top")
	r.start("top-2", atOnce+neverPassingGate)
	prints("top-2")
	r.run("rollback", "top-2", "--wait")
	prints("top-1")
	if _, err := r.product("inspect", image).judge(); !errors.Is(err, oip.ErrUnknownModel) {
		t.Errorf("a name that the line no longer has gets %v", err)
	}
}

// simulatedModels returns a maker of folders with different models, which load in 0.3 s.
func simulatedModels(t *testing.T) func(i int) string {
	return func(i int) string {
		dir := t.TempDir()
		must(t, runtime.WriteSim(dir, seeded(loading(goodModel, 300), plan.Version(fmt.Sprint(i))), smallModel))
		return dir
	}
}

func TestACutOffLineChangesProductWithMachinesDeadAndAfterAPowerCut(t *testing.T) {
	simulated := simulatedModels(t)
	r := up(t, setup{fleet: onePlant, model: simulated(-1)})
	r.listNames(2, simulated, "knuckle", "shaft", "hub", "flange")
	image := []byte("a frame")
	knuckle, shaft, hub, flange := r.product("knuckle", image), r.product("shaft", image), r.product("hub", image), r.product("flange", image)

	r.inPlant("p01", 2, "prepare", "l01", "axle").says("no model", "axle")
	r.inPlant("p01", 1, "prepare", "l01", "knuckle", "shaft", "hub").says("2 slots")
	r.inPlant("p01", 0, "prepare", "l01", "knuckle").says("is ready")
	stop := knuckle.run()
	r.run("model", "publish", simulated(9), "--version", "knuckle-2", "--model", "knuckle")
	r.start("knuckle-2", atOnce+neverPassingGate)
	r.awaitWhole()
	r.promote("knuckle-2")

	r.step("the line changes to shafts and hubs, and knuckle-2 is withdrawn while it is parked")
	r.inPlant("p01", 0, "prepare", "l01", "shaft")
	stop()
	stop = shaft.run()
	hub.firstVersion()
	r.run("rollback", "knuckle-2", "--wait")

	r.cut("p01")
	r.kill("p01/site/1", cellNodes[0])
	r.inPlant("p01", 0, "prepare", "l01", "flange").says("is ready", "n1 does not answer")
	stop()
	flange.run()()

	r.kill("p01/site/2", cellNodes[1])
	r.boot(cellNodes...)
	flange.firstVersion()
	if version := knuckle.firstVersion(); version != "knuckle-1" {
		t.Errorf("after the power cut, %s judges", version)
	}
}

func TestANodeThatHasLoadedNothingLeavesATraceCompleteIfItDiesAfterTheRollback(t *testing.T) {
	simulated := simulatedModels(t)
	r := up(t, setup{fleet: onePlant, model: simulated(-1)})
	r.listNames(2, simulated, "knuckle", "shaft", "hub")
	idle := cellNodes[1]
	r.stopCleanly(idle)
	r.boot(idle)
	r.run("model", "publish", simulated(9), "--version", "knuckle-2", "--model", "knuckle")
	r.run("rollback", "knuckle-1", "--to", "knuckle-2", "--wait")
	r.awaitWhole()
	r.trace("knuckle-1")
	r.kill(idle)
	r.trace("knuckle-1")
}

func TestStatusNamesALineWithAWrongNameBesideAWorkingCamera(t *testing.T) {
	simulated := simulatedModels(t)
	r := up(t, setup{fleet: onePlant, model: simulated(-1)})
	r.listNames(2, simulated, "shaft", "hub")
	r.inPlant("p01", 0, "prepare", "l01", "shaft")
	defer r.product("shaft", []byte("a frame")).run()()
	hubs := r.product("hubs", []byte("a frame"))
	r.awaitStatus(func(s api.FleetView) error {
		if _, err := hubs.judge(); !slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Kind == string(health.UnknownNames) }) {
			return errors.Join(fmt.Errorf("the warnings are %+v", s.Warnings), err)
		}
		return nil
	})
}
