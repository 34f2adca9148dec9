package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// slowLink takes eight seconds for slowModel.
const (
	slowLink  = "lab: {link: {rate: 12Mbps}}\n"
	slowModel = 12_000_000
)

// awaitCrossed waits until so many bytes have entered p01 since the counter read before.
func (r *rig) awaitCrossed(before, n int64) {
	r.t.Helper()
	r.await(func() error {
		if crossed := r.link("p01").BytesToPlant - before; crossed < n {
			return fmt.Errorf("%d of %d bytes have entered p01", crossed, n)
		}
		return nil
	})
}

func TestOnlyTheRestCrossesTheLinkAfterBothAgentsDie(t *testing.T) {
	if inVirtualTime(t, TestOnlyTheRestCrossesTheLinkAfterBothAgentsDie) {
		return
	}
	r := up(t, setup{fleet: onePlant + slowLink})
	r.publishSized("v2", goodModel, slowModel)
	before := r.link("p01").BytesToPlant
	r.start("v2", atOnce+neverPassingGate)
	r.awaitCrossed(before, slowModel*9/10)
	r.kill("p01/site")
	r.boot("p01/site")
	r.awaitServing("*", "v2")
	r.crossedOnce(before, slowModel)
}

func TestOtherAgentFinishesADownload(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig, ...string){"killed": (*rig).kill, "frozen": (*rig).freeze} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: onePlant + slowLink})
			r.publishSized("v2", goodModel, slowModel)
			before := r.link("p01").BytesToPlant
			r.start("v2", atOnce+neverPassingGate)
			r.awaitCrossed(before, slowModel*3/4) // the socket of a frozen agent still takes a few megabytes
			fetcher := "p01/site/1"
			if to := r.link("p01").BytesToHost; to["p01/site/2"] > to[fetcher] {
				fetcher = "p01/site/2"
			}
			fault(r, fetcher)
			r.awaitServing("*", "v2")
			r.crossedOnce(before, slowModel)
		})
	}
}

func TestRollbackOvertakesADownloadThatFillsTheLink(t *testing.T) {
	const size = 24_000_000 // over three minutes on this link
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}]\nlab: {link: {rate: 1Mbps}}\n"})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01/l01]}]\n"+neverPassingGate)
	r.awaitServing("p01/l01", "v2")
	r.publishSized("big", goodModel, size)
	before := r.link("p01").BytesToPlant
	r.start("big", "waves: [{on: [p01/l02]}]\n"+neverPassingGate)
	r.awaitCrossed(before, 200_000)

	r.rollBackAndWait("v2")
	if crossed := r.link("p01").BytesToPlant - before; crossed >= size {
		t.Fatalf("the rollback waited for the download: %d bytes crossed", crossed)
	}
}

func TestPlantSkipsTheEpochsAndModelsThatItMissed(t *testing.T) {
	if inVirtualTime(t, TestPlantSkipsTheEpochsAndModelsThatItMissed) {
		return
	}
	r := up(t, setup{fleet: onePlant + slowLink})
	r.publishSized("skipped", goodModel, slowModel)
	r.publish("v3", goodModel)
	r.cut("p01")
	before, first := r.link("p01").BytesToPlant, r.start("skipped", atOnce+neverPassingGate)
	hq, err := r.HQ()
	must(t, err)
	for range 25 {
		_, err1 := hq.Steer(t.Context(), hqclient.Cancel, "skipped", api.Options{})
		_, err2 := hq.Start(t.Context(), api.File{Name: "again", Text: "version: skipped\n" + atOnce + neverPassingGate}, api.Options{})
		must(t, errors.Join(err1, err2))
	}
	r.run("rollout", "cancel", "skipped")
	last := r.start("v3", atOnce+neverPassingGate)
	if last < first+50 {
		t.Fatalf("only the epochs from %d to %d have passed", first, last)
	}

	r.heal("p01")
	r.awaitStamp("*", "v3", last)
	r.neverServed("*", "skipped", 0)
	r.awaitParts("*", 120)
	// The link delivers the first plan that it held, so that download may begin.
	if crossed := r.link("p01").BytesToPlant - before; crossed > slowModel/2 {
		t.Fatalf("%d bytes crossed the link", crossed)
	}
}

func (r *rig) awaitDeliveryTrouble(version plan.Version, words string) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if d := deliveryOf(s, "p01", version); !strings.Contains(d.Trouble, words) {
			return fmt.Errorf("want %q, got %+v", words, d)
		}
		return nil
	})
}

func TestFailingSourceIsShownAndRetriedUntilThePlanChanges(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	meddler := r.meddler("p01/site/1", "p01/site/2")
	var asked atomic.Int64
	meddler.alter(func(response *http.Response) {
		response.StatusCode = []int{http.StatusNotFound, http.StatusServiceUnavailable}[asked.Add(1)%2]
	})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitDeliveryTrouble("v2", "cannot get the model")
	r.run("status").says("cannot get the model")
	if n := asked.Load(); n < 3 || n > 500 {
		t.Fatalf("the plant asked %d times", n)
	}

	r.rollBackAndWait("v2")
	r.awaitWhole()
	before := asked.Load()
	r.awaitParts("*", 160)
	if n := asked.Load() - before; n > 0 {
		t.Fatalf("the plant asked %d more times for a withdrawn model", n)
	}

	r.publish("v3", goodModel)
	r.start("v3", atOnce+neverPassingGate)
	r.awaitDeliveryTrouble("v3", "cannot get the model")
	meddler.alter(nil)
	r.awaitServing("*", "v3")
}

// spoiler damages the first bytes of a body that lie past its head.
type spoiler struct {
	io.ReadCloser
	read  int
	spoil func([]byte) (n int, err error)
}

func (s *spoiler) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	if s.read += n; s.read > 10_000 && n > 1 && s.spoil != nil {
		n, err = s.spoil(p[:n])
		s.spoil = nil
	}
	return n, err
}

func TestBytesDamagedInFlightAreFetchedAgain(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	spoils := make(chan func([]byte) (int, error), 3)
	spoils <- func(p []byte) (int, error) { p[0] ^= 1; return len(p), nil }
	spoils <- func(p []byte) (int, error) { return copy(p, p[1:]), nil }
	spoils <- func([]byte) (int, error) { return 0, io.EOF }
	r.meddler("p01/site/1", "p01/site/2").alter(func(response *http.Response) {
		response.Body = &spoiler{ReadCloser: response.Body, spoil: func(p []byte) (int, error) {
			select {
			case spoil := <-spoils:
				return spoil(p)
			default:
				return len(p), nil
			}
		}}
	})
	r.publishSized("v2", goodModel, 3_000_000)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	if len(spoils) > 0 {
		t.Fatalf("%d of the faults were never met", len(spoils))
	}
	must(t, errors.Join(r.sound("p01/l01/n1", "v2"), r.sound("p01/l01/n2", "v2")))
}

// stored returns the weights of the models on a process's disk.
func (r *rig) stored(name string) []string {
	paths, err := filepath.Glob(filepath.Join(r.process(name).Data, "models", "*", "*", "weights.bin"))
	must(r.t, err)
	return paths
}

// sound reports whether a process has exactly the published weights of a version.
func (r *rig) sound(name string, version plan.Version) error {
	want, err := os.ReadFile(filepath.Join(r.Dir(), "models", string(version), "weights.bin"))
	must(r.t, err)
	for _, path := range r.stored(name) {
		if got, _ := os.ReadFile(path); bytes.Equal(got, want) {
			return nil
		}
	}
	return fmt.Errorf("%s has no sound copy of %s", name, version)
}

func TestBytesDamagedOnDiskAreNeitherLoadedNorPassedOn(t *testing.T) {
	if inVirtualTime(t, TestBytesDamagedOnDiskAreNeitherLoadedNorPassedOn) {
		return
	}
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.kill(node)
	for _, name := range []string{node, "p01/site/1", "p01/site/2"} {
		path := r.stored(name)[0]
		weights, err := os.ReadFile(path)
		must(t, err)
		weights[len(weights)/2] ^= 1
		must(t, os.WriteFile(path, weights, 0o644))
	}
	r.boot(node)
	r.awaitServing(node, "v1")
	must(t, r.sound(node, "v1"))
}

func TestBytesThatChangeDuringALoadDoNotServe(t *testing.T) { damageDuringALoad(t, false) }

func TestALoadThatHangsOnDamagedBytesIsEnded(t *testing.T) { damageDuringALoad(t, true) }

func damageDuringALoad(t *testing.T, hangs bool) {
	const node = "p01/l01/n1"
	began := filepath.Join(t.TempDir(), "began")
	r := up(t, setup{fleet: onePlant, model: probe{Gate: began}.folder(t)})
	r.kill(node)
	must(t, os.WriteFile(began, nil, 0o600))
	r.boot(node)
	r.await(func() error {
		if waiting, _ := os.ReadFile(began); len(waiting) == 0 {
			return errors.New("the load has not begun")
		}
		return nil
	})
	paths, err := filepath.Glob(filepath.Join(r.config(node).Data, "models", "*", "*", "weights"))
	must(t, err)
	weights, err := os.ReadFile(paths[0])
	must(t, err)
	weights[0] ^= 1
	must(t, os.WriteFile(paths[0], weights, 0o644))
	if !hangs {
		must(t, os.Remove(began))
	}
	r.await(func() error { return r.hasLogged(node, "the model on disk is damaged") })
	must(t, os.RemoveAll(began))
	r.awaitNodes(node, health.Current)
}
