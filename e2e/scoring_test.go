package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/oip"
)

// usualModel is as good as a real one, so that only many defects tell it from one at 0.90.
var usualModel = runtime.Sim{Recall: 0.98, FalseRejectRate: 0.0025}

const oneSlotPair = "plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}\n"

func labsClosed(o *traffic.Options) { o.DefectRate, o.Rejects.Share, o.Passes.Share = 0.002, 0, 0 }

// upWithReferences starts a lab on usualModel whose labs send no labels, and gives each of the lines 1,500 references.
func upWithReferences(t *testing.T, fleetText string, lines ...fleet.LineID) *rig {
	t.Helper()
	r := up(t, setup{fleet: fleetText, first: &usualModel, traffic: labsClosed})
	for _, line := range lines {
		must(t, r.AddReferences(t.Context(), line, 1500))
	}
	return r
}

// awaitScoring waits until a plant says something of a line's references.
func (r *rig) awaitScoring(line fleet.LineID, check func(api.Scoring) bool) (found api.Scoring) {
	r.t.Helper()
	r.await(func() error {
		out, err := r.Run(r.t.Context(), "plant", "status", "-o", "json", "--config", r.PlantConfig(line.Plant()))
		if err != nil {
			return err
		}
		all := decode[api.SiteStatus](output{t: r.t, stdout: string(out)}).Scoring
		if i := slices.IndexFunc(all, func(s api.Scoring) bool { return s.Line == line && check(s) }); i >= 0 {
			found = all[i]
			return nil
		}
		return fmt.Errorf("the references of %s: %+v", line, all)
	})
	r.step("the references of %s: %s, %d scored", line, found.Outcome, found.Counts.Scored())
	return found
}

func passed(s api.Scoring) bool { return s.Outcome == health.ReferencesPassed }

func provenWorse(s api.Scoring) bool { return s.Outcome == health.ReferencesLoss }

// awaitProvenOnImages waits until the gate holds a line for a loss on its master images.
func (r *rig) awaitProvenOnImages(v plan.Version) {
	const words = "master images prove that loss"
	r.t.Helper()
	r.await(func() error {
		out, err := r.Run(r.t.Context(), "rollout", "explain", string(v), "-o", "json")
		if err == nil && !bytes.Contains(out, []byte(words)) {
			err = fmt.Errorf("the explanation lacks %q: %s", words, out)
		}
		return err
	})
}

// importFrames writes probes' frames of a kind with the numbers from first on, and returns the command that imports them
// into p01/l01.
func importFrames(t testing.TB, l *lab.Lab, kind byte, first, count int) []string {
	dir := t.TempDir()
	for i := first; i < first+count; i++ {
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("frame-%d.raw", i)), []byte{kind, 2, byte(i >> 8), byte(i)}, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return []string{"plant", "references", "add", dir, "--line", "l01", "--defective", "--shape", "4", "--config", l.PlantConfig("p01")}
}

func TestReferencesStopAModelThatIsBadOnOneLineBeforeItsFirstVerdict(t *testing.T) {
	if inVirtualTime(t, TestReferencesStopAModelThatIsBadOnOneLineBeforeItsFirstVerdict) {
		return
	}
	const fleetText = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}\n" +
		"  - {id: p02, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}, {id: l03, nodes: 2}]}\n"
	r := upWithReferences(t, fleetText, "p01/l01", "p02/l03")
	// The waves and limits are the default ones, but for the soak, and for lateness, which a loaded machine decides.
	r.publish("v2", except(usualModel, runtime.Override{Scope: "p02/l03", Recall: new(0.90)}))
	r.start("v2", quickGate)
	r.awaitScoring("p02/l03", provenWorse)
	r.awaitProvenOnImages("v2")
	r.neverServed("*", "v2", 0)
	r.run("rollout", "explain", "v2").says("ONLY OLD CAUGHT")
	r.inPlant("p02", 0, "references", "missed", "v2").says("p02-l03-D")
	r.run("rollout", "cancel", "v2", "--reason", "it is worse")

	r.publish("v3", usualModel)
	epoch := r.start("v3", quickGate)
	for _, line := range []fleet.LineID{"p01/l01", "p02/l03"} {
		r.awaitScoring(line, func(s api.Scoring) bool { return s.Rollout == epoch && passed(s) })
	}
	r.awaitRollout("v3", api.Running, 2, "label")
	r.run("rollout", "explain", "v3").says("reference")
	r.neverServed("*", "v3", 0)
}

func TestALineThatCannotShadowScoresItsReferencesBeforeItServes(t *testing.T) {
	r := upWithReferences(t, oneSlotPair, "p01/l01")
	r.publish("v2", except(usualModel, runtime.Override{Scope: "p01", Recall: new(0.90)}))
	r.start("v2", atOnce+oneSlotGate)
	r.awaitScoring("p01/l01", provenWorse)
	r.awaitRollout("v2", api.Running, 1, "reference")
	r.run("rollout", "cancel", "v2", "--reason", "it is worse")
	r.awaitServing("*", "v1")
	r.neverServed("*", "v2", 0)

	// Scoring takes longer than a node would otherwise stay out of service.
	slow := usualModel
	slow.JudgeMS = 6
	r.publish("v3", slow)
	epoch := r.start("v3", atOnce+oneSlotGate)
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Rollout == epoch && s.Counts.Scored() > 0 })
	r.neverServed("*", "v3", 0)
	r.awaitServing("*", "v3")
	r.awaitScoring("p01/l01", passed)
	for _, node := range r.Nodes("*") {
		if loads := r.logged(string(node), "msg=loaded version=v3"); loads != 1 {
			t.Errorf("%s loaded v3 %d times", node, loads)
		}
	}
}

func TestAnIdleLineScoresThroughRestartsADeadAgentAndAChangingSet(t *testing.T) {
	model := probe{Takes: 4 * time.Millisecond}
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 3}]}\n", model: model.folder(t)})
	r.run(importFrames(t, r.Lab, defectFrame, 0, 1000)...)
	r.publishProbe("v2", model)
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate))
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Counts.Scored() > 0 })
	r.run(importFrames(t, r.Lab, defectFrame, 1000, 500)...)
	r.kill("p01/site/1", "p01/l01/n1", "p01/l01/n2")
	r.boot("p01/l01/n1", "p01/l01/n2")
	if s := r.awaitScoring("p01/l01", passed); s.Counts.Scored() != 1500 {
		t.Errorf("the line passed on %+v", s.Counts)
	}

	// With no node left to ask, the answers must be on the second agent's disk.
	r.stopCleanly("p01/site/2")
	r.kill("p01/l01")
	r.wipe("p01/site/1")
	r.boot("p01/site/2", "p01/site/1")
	r.awaitScoring("p01/l01", passed)
}

func TestPoisonousReferencesNeverTakeTwoMatesAndCanBeRemoved(t *testing.T) {
	r := up(t, setup{fleet: onePlant, model: probe{}.folder(t)})
	line := r.probeLine()
	line.flow(plainFrame, 25*time.Millisecond)
	r.run(importFrames(t, r.Lab, defectFrame, 0, 400)...)
	r.run(importFrames(t, r.Lab, poisonousFrame, 400, 8)...)
	r.publishProbe("v2", probe{})
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate))
	stopped := r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Waits == health.ReferencesCrash })
	r.inPlant("p01", 0, "status").says(stopped.Crashing[0])
	line.awaitVerdicts("v1")

	remove := []string{"references", "remove", "--line", "l01"}
	for i := range 8 {
		remove = append(remove, fmt.Sprintf("frame-%d.raw", 400+i))
	}
	r.inPlant("p01", 0, remove...)
	r.awaitScoring("p01/l01", passed)
	line.awaitVerdicts("v2")
}

func TestReferencesStopABlindVersionAfterAPassingFaultOfTheRunner(t *testing.T) {
	fault := filepath.Join(t.TempDir(), "fault")
	r := up(t, setup{fleet: onePlant, model: probe{Fault: fault}.folder(t)})
	r.run(importFrames(t, r.Lab, defectFrame, 0, 200)...)
	r.publishProbe("v2", probe{})
	r.publishProbe("v3", probe{MissesEvery: 1})
	must(t, os.WriteFile(fault, nil, 0o600))
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate))
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Waits == health.ReferencesCrash })

	must(t, os.Remove(fault))
	r.run("rollout", "cancel", "v2", "--reason", "a node had a fault")
	r.run("rollout", "start", r.rolloutFile("v3", atOnce+neverPassingGate))
	r.awaitScoring("p01/l01", provenWorse)
}

func TestADoubtOnReferencesKeepsAOneSlotLineOnItsVersionUntilAPersonDecides(t *testing.T) {
	r := up(t, setup{fleet: oneSlotPair, model: probe{}.folder(t)})
	line := r.probeLine()
	line.flow(plainFrame, 25*time.Millisecond)
	r.run(importFrames(t, r.Lab, oldFrame, 0, 50)...)
	r.publishProbe("v2", probe{Picky: true})
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+oneSlotGate))
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Outcome == health.ReferencesDoubt })
	r.awaitRollout("v2", api.Running, 1, "in doubt", "advance")
	line.awaitVerdicts("v1")
	r.run("rollout", "advance", "v2", "--reason", "those images are of the old camera")
	line.awaitVerdicts("v2")
}

func TestALineThatWasOffScoresThePromotedVersionBeforeItServesIt(t *testing.T) {
	if inVirtualTime(t, TestALineThatWasOffScoresThePromotedVersionBeforeItServesIt) {
		return
	}
	r := upWithReferences(t, "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}\n", "p01/l02")
	r.publish("v2", except(usualModel, runtime.Override{Scope: "p01/l02", Recall: new(0.5)}))
	r.allowStall("p01/l02")
	r.kill("p01/l02")
	r.start("v2", atOnce+oneSlotGate)
	r.run("rollout", "excuse", "v2", "p01/l02", "--reason", "it is off tonight")
	r.run("rollout", "advance", "v2", "--reason", "the lab is closed")
	r.awaitRollout("v2", api.Done, 0)
	r.boot("p01/l02")
	r.awaitScoring("p01/l02", provenWorse)
	r.awaitServing("p01/l02", "v1")
	r.awaitServing("p01/l01", "v2")
	r.neverServed("p01/l02", "v2", 0)
}

func TestALineOnNewDisksFallsBackPastAVersionThatItHadPassedOver(t *testing.T) {
	if inVirtualTime(t, TestALineOnNewDisksFallsBackPastAVersionThatItHadPassedOver) {
		return
	}
	r := upWithReferences(t, twoLines, "p01/l02")
	r.publish("v2", except(usualModel, runtime.Override{Scope: "p01/l02", Recall: new(0.0)}))
	r.publish("v3", except(usualModel, runtime.Override{Scope: "p01/l02", Recall: new(1.0)}))
	r.allowStall("p01/l02")
	r.kill("p01/l02")
	for _, v := range []plan.Version{"v2", "v3"} {
		r.start(v, atOnce+oneSlotGate)
		r.run("rollout", "excuse", string(v), "p01/l02", "--reason", "it is off this month")
		r.run("rollout", "advance", string(v), "--reason", "the lab is closed")
		r.awaitRollout(v, api.Done, 0)
	}
	r.boot("p01/l02")
	r.awaitServing("p01/l02", "v3")
	r.awaitHistory("p01/l02 took v3")
	r.kill("p01/l02")
	r.wipe("p01/l02")
	r.rollBack("v3")
	r.awaitServing("p01/l01", "v2")
	r.boot("p01/l02")
	r.awaitServing("p01/l02", "v1")
	r.neverServed("p01/l02", "v2", 0)
}

func TestASpareThatStartsAloneScoresWhatItsLineMissedAndMarksItsLastResort(t *testing.T) {
	if inVirtualTime(t, TestASpareThatStartsAloneScoresWhatItsLineMissedAndMarksItsLastResort) {
		return
	}
	r := upWithReferences(t, twoLines, "p01/l02")
	r.publish("v2", except(usualModel, runtime.Override{Scope: "p01/l02", Recall: new(0.0)}))
	r.publish("v3", except(usualModel, runtime.Override{Scope: "p01/l02", Recall: new(0.0)}))
	r.allowStall("p01/l02")
	r.kill("p01/l02")
	for _, v := range []plan.Version{"v2", "v3"} {
		r.start(v, atOnce+oneSlotGate)
		r.run("rollout", "excuse", string(v), "p01/l02", "--reason", "it is off this month")
		r.run("rollout", "advance", string(v), "--reason", "the lab is closed")
		r.awaitRollout(v, api.Done, 0)
	}
	r.kill("p01/site")
	r.wipe("p01/l02")
	r.boot("p01/site")
	r.boot("p01/l02")
	r.awaitServing("p01/l02", "v1")
	r.awaitPlant(func(s api.SiteStatus) bool {
		return slices.ContainsFunc(s.Scoring, func(line api.Scoring) bool { return line.Promoted == "v3" && line.Outcome.Objects() })
	})
	r.neverServed("p01/l02", "v3", 0)

	marked := func(v traffic.Attempt) bool { return v.Reinspect }
	unmarked := func(v traffic.Attempt) bool { return !v.Reinspect }
	r.run("rollback", "v1", "--reason", "it is bad too").says("its verdicts are marked", "kestrel rollback v1 --to")
	r.awaitServing("p01/l02", "v3")
	if slices.ContainsFunc(r.awaitParts("p01/l02", 200), unmarked) {
		t.Error("a verdict of the version that the line had passed over is not marked")
	}
	epoch := r.change("rollback", "v1", "--to", "v3", "--reason", "the references are of another part").Epoch
	r.awaitStamp("p01/l02", "v3", epoch)
	if slices.ContainsFunc(r.awaitParts("p01/l02", 40), marked) {
		t.Error("the marks outlast a rollback that names the version")
	}
}

func TestALinesLastNodeGivesItsServingModelNoReference(t *testing.T) {
	r := up(t, setup{fleet: onePlant, model: probe{}.folder(t)})
	r.publishProbe("v2", probe{})
	r.run("rollout", "start", r.rolloutFile("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate))
	r.await(func() error {
		if r.logged("p01/l01/n1", "msg=loaded version=v2") == 0 {
			return errors.New("n1 has not loaded v2")
		}
		return nil
	})
	r.kill("p01/l01/n2")
	r.run(importFrames(t, r.Lab, defectFrame, 0, 50)...)
	if s := r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Waits != "" || s.Counts.Scored() > 0 }); s.Counts.Scored() > 0 {
		t.Fatalf("with its mate dead, the serving model scored references: %+v", s)
	}
	r.boot("p01/l01/n2")
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Counts.Scored() == 50 })
}

func TestALineOfOneNodeJudgesOnAfterAReferenceThatCrashesItsServingModel(t *testing.T) {
	gate := filepath.Join(t.TempDir(), "gate")
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}]}\n", model: probe{Gate: gate}.folder(t)})
	line := r.probeLine()
	r.await(func() error { return line.goRound(plainFrame) })
	r.publishProbe("v2", probe{Hardy: true})
	rollout := r.rolloutFile("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)

	// A candidate's first load begins with one of v1, which the gate would hold up.
	r.run("rollout", "start", rollout)
	r.await(func() error {
		if r.logged("p01/l01/n1", "msg=loaded version=v2") == 0 {
			return errors.New("the node has not loaded v2")
		}
		return nil
	})
	r.run("rollout", "cancel", "v2")
	r.awaitNodes("*", health.Current)

	must(t, os.WriteFile(gate, nil, 0o600)) // no crashed model comes back
	r.run(importFrames(t, r.Lab, poisonousFrame, 0, 1)...)
	r.run("rollout", "start", rollout, "--reason", "now with the reference")
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Outcome == health.ReferencesTooFew })
	must(t, line.goRound(plainFrame))
}

func TestAPartThatMeetsASlowReferenceGoesToAMate(t *testing.T) {
	r := up(t, setup{fleet: onePlant, model: probe{}.folder(t)})
	line := r.probeLine()
	r.run(importFrames(t, r.Lab, slowFrame, 0, 50)...)
	r.publishProbe("v2", probe{})
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate))
	r.await(func() error {
		must(t, line.goRound(plainFrame))
		request, err := oip.NewRequest(line.next(plainFrame))
		must(t, err)
		for _, url := range line.urls {
			if _, err := request.Send(t.Context(), &http.Transport{DisableKeepAlives: true}, url); err != nil && strings.Contains(err.Error(), "reference image") {
				return nil
			}
		}
		return errors.New("no node has sent a part on")
	})
}

func TestONNXExampleIsJudgedOnItsMasterImagesWithNoLabels(t *testing.T) {
	needsONNX(t)
	masters, err := onnxBuild("kestrel/examples/onnx/masters")
	must(t, err)
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}\n", model: onnxExample + "v2"})
	dir := filepath.Join(r.Dir(), "masters")
	must(t, onnxExplain(exec.Command(masters, dir).CombinedOutput()))
	r.inPlant("p01", 0, "references", "add", filepath.Join(dir, "defective"), "--line", "l02", "--defective")
	r.inPlant("p01", 0, "references", "add", filepath.Join(dir, "good"), "--line", "l02", "--good")

	options := r.Traffic()
	labsClosed(&options)
	options.Image = func(defective bool) oip.Tensor { return oip.Bytes(plate.PNG(defective)) }
	var cameras errgroup.Group
	t.Cleanup(func() { must(t, cameras.Wait()) })
	cameras.Go(func() error {
		return traffic.Run(t.Context(), options, traffic.Observer{Attempt: func(a traffic.Attempt) {
			if a.Error == "" && a.Version != lab.FirstVersion {
				t.Errorf("%s gave a verdict with %s", a.Node, a.Version)
			}
		}})
	})
	// start rolls out one of the example's models, with a threshold of its own on the line that is no canary.
	start := func(version plan.Version, model, threshold string) {
		folder := t.TempDir()
		must(t, os.CopyFS(folder, os.DirFS(onnxExample+model)))
		spec, err := os.ReadFile(filepath.Join(folder, "model.json"))
		must(t, err)
		spec = bytes.Replace(spec, []byte(`"options"`), fmt.Appendf(nil, `"overrides": [{"scope": "p01/l02", "reject_above": %s}], "options"`, threshold), 1)
		must(t, os.WriteFile(filepath.Join(folder, "model.json"), spec, 0o644))
		r.run("model", "publish", folder, "--version", string(version))
		r.run("rollout", "start", r.rolloutFile(version, quickGate))
	}
	start("no-pits", "v3", "0.5")
	r.awaitProvenOnImages("no-pits")
	r.run("rollout", "cancel", "no-pits", "--reason", "it is worse")
	start("lax", "v2", "0.9999999")
	r.awaitProvenOnImages("lax")
	r.run("rollout", "cancel", "lax", "--reason", "it is worse")
	start("equal", "v2", "0.5")
	r.awaitScoring("p01/l02", passed)
	r.awaitRollout("equal", api.Running, 2, "label")
}

func TestALineOfOneSlotNodesScoresPastImagesThatItsVersionCannotRead(t *testing.T) {
	r := up(t, setup{fleet: oneSlotPair, model: probe{Picky: true}.folder(t)})
	line := r.probeLine()
	line.flow(plainFrame, 25*time.Millisecond)
	r.run(importFrames(t, r.Lab, defectFrame, 0, 570)...)
	r.run(importFrames(t, r.Lab, oldFrame, 570, 30)...)
	r.publishProbe("v2", probe{Takes: 5 * time.Millisecond})
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+oneSlotGate))
	line.awaitVerdicts("v2")
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Counts.Scored() == 570 && s.Counts.Unreadable == 30 })
}

// importJPEGs gives p01/l01 so many defects, which differ in what follows their end marker.
func (r *rig) importJPEGs(file []byte, count int) {
	dir := r.t.TempDir()
	for i := range count {
		must(r.t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d.jpg", i)), fmt.Append(slices.Clip(file), i), 0o644))
	}
	r.inPlant("p01", 0, "references", "add", dir, "--line", "l01", "--defective")
}

func TestAStrictCandidateThatRefusesALinesFewMasterImagesIsInDoubt(t *testing.T) {
	r := up(t, setup{fleet: onePlant, model: pictureProbe(t, "1", asInRelease2)})
	var file bytes.Buffer
	must(t, jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 64, 48)), nil))
	r.importJPEGs(beforeTheEnd(file.Bytes(), junk(1, 100)), 8)
	r.run("model", "publish", pictureProbe(t, "2", ""), "--version", "v2")
	r.start("v2", atOnce+neverPassingGate)
	if s := r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Counts.Failed == 8 }); s.Outcome != health.ReferencesDoubt {
		t.Fatalf("the references say %s", s.Outcome)
	}
	r.awaitRollout("v2", api.Running, 1, "in doubt")
	r.inPlant("p01", 0, "status").says("the new version cannot score 8")
	if r.probeLine().loggedAnywhere("data left over after its last row") == 0 {
		t.Error("no node has logged the cause")
	}
}
