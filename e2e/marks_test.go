package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plant/linewatch"
)

// The baseline rejects a tenth of the good parts, which is far over the cap, and the new version none.
func TestALineMarksAllThatItsBaselineRejectsUnlessItsLabelsRuleOutALoss(t *testing.T) {
	r := up(t, setup{
		fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]\n", first: &runtime.Sim{Recall: 1, FalseRejectRate: 0.1},
		traffic: func(o *traffic.Options) { noLabels(o); o.Rate, o.DefectRate = 200, 0.05 },
	})
	r.publish("v2", runtime.Sim{Recall: 1})
	r.start("v2", atOnce+neverPassingGate)
	r.promoteDespiteHolds("v2", "p01/l01")
	markedShare := func() float64 {
		parts := r.awaitParts("p01/l01", 1000)
		return float64(len(slices.DeleteFunc(slices.Clone(parts), func(a traffic.Attempt) bool { return !a.Reinspect }))) / float64(len(parts))
	}
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Uncapped) != 1 {
			return fmt.Errorf("the lines without a cap are %+v", s.Uncapped)
		}
		return nil
	})
	r.run("status").says("Lines whose marks have no cap", "every pass that v1 rejects is marked reinspect")
	marksAll := func() error {
		if share := markedShare(); share < 0.05 {
			return fmt.Errorf("only %.1f%% of the parts are marked", 100*share)
		}
		return nil
	}
	r.awaitParts("p01/l01", 1500) // nodes with a cap would spend their bursts on these
	r.await(marksAll)

	r.await(func() error {
		rows := "part,line,defective\n"
		for _, a := range r.verdicts("p01/l01", 0) {
			if a.Reject || a.Reinspect {
				rows += fmt.Sprintf("%s,l01,%v\n", a.Part, a.Defective)
			}
		}
		r.inPlant("p01", 0, "labels", r.file("labels.csv", rows))
		if len(r.view().Uncapped) > 0 {
			return errors.New("the line has no cap yet")
		}
		return nil
	})
	r.await(func() error {
		if share := markedShare(); share > 0.03 {
			return fmt.Errorf("%.1f%% of the parts are marked", 100*share)
		}
		return nil
	})

	// With no agent, no suspicion could lift the cap.
	r.kill("p01/site/1", "p01/site/2")
	r.await(marksAll)
	r.boot("p01/site/1", "p01/site/2")
}

func TestPassesAreMarkedDuringAnAlarmOnFramesAndBlackOnesWithdrawNoVersion(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1"})
	l := r.watchedLine()
	l.learn()
	r.run("model", "publish", onnxExample+"v2", "--version", "v2")
	r.start("v2", atOnce+"gate: {min_soak: 1h, min_recall: 0.9, max_late_fraction: off}\n")
	l.runUntil(1, func() error {
		if l.next(1).Version != "v2" {
			return errors.New("v2 does not serve yet")
		}
		return nil
	})

	// The lamp fails. Inspectors get every part, since it is marked, and find each fourth one defective twice.
	var first, second string
	for i := range 800 {
		img := plate.Draw(l.random, plate.None)
		for k := range img.Pix {
			img.Pix[k] /= 64
		}
		if id := fmt.Sprint("B", i); !l.judge(id, img).Reinspect {
			t.Fatal("a black frame was not marked")
		} else if first += fmt.Sprintf("%s,l01,%v,false\n", id, i%4 == 0); i%4 == 0 {
			second += id + ",l01,true,true\n"
		}
	}
	for _, rows := range []string{first, second} {
		r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,defective,second_look\n"+rows))
	}
	l.runUntil(0.01, r.alarmsAtHQ(health.FramesBlack))
	r.awaitRollout("v2", api.Running, 1, "the frames of p01/l01 have raised an alarm")
	if e := decode[api.Explanation](r.run("rollout", "explain", "v2", "-o", "json")).Evidence; e.Whole.Labelled > 0 {
		t.Errorf("labels on black frames count: %+v", e.Whole.Rates)
	}
	l.runUntil(0.01, func() error {
		if v := l.next(1); v.Reject || !v.Reinspect {
			return fmt.Errorf("during the alarm, a frame that looks sound gets %+v", v)
		}
		return nil
	})
}

func TestThePagesNameTheLinesWhoseMarksHaveNoCap(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels, browser: true})
	b := newBrowser(t)
	b.signIn(r.webLink())
	b.sees("#unwatched", "1 line")
	b.lacks("#uncapped")
	r.trial("v2")
	r.promote("v2")
	b.sees("#uncapped", "Marks have no cap on 1 line")
	b.press("#uncapped a")
	b.sees("section#uncapped", "Lines whose marks have no cap", "every pass that v1 rejects is marked reinspect")
}

func TestAWaveThatBeginsDuringAnAlarmOnFramesNamesItAndGoesOnOnceItIsAccepted(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1"})
	l := r.watchedLine()
	l.learn()
	const dark = 0.1
	l.runUntil(dark, r.alarmsAtHQ(health.FramesBlack))
	r.onnxPublish("v2")
	r.start("v2", atOnce+neverPassingGate)
	waitsFor := func(words string) func() error {
		return func() error {
			if reason := r.view().Rollouts[0].Reason; !strings.Contains(reason, words) {
				return fmt.Errorf("the wave's reason is %q", reason)
			}
			return nil
		}
	}
	l.runUntil(dark, waitsFor("the frames of p01/l01 have raised an alarm"))
	r.inPlant("p01", 0, "accept", "l01", "--reason", "a darker product")
	l.runUntil(dark, waitsFor("it has soaked"))
}

// A run of gross defects looks unusual. If their passes raised an alarm on frames, they would be no evidence against the
// version that passes them. On a slow line, that alarm would come before the hold.
func TestAVersionThatPassesUnusualDefectsIsHeldAndRaisesNoAlarmOnFrames(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1"})
	l := r.watchedLine()
	l.learn()
	passesAll := t.TempDir()
	must(t, os.CopyFS(passesAll, os.DirFS(onnxExample+"v1")))
	spec, err := os.ReadFile(filepath.Join(passesAll, "model.json"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(passesAll, "model.json"), bytes.Replace(spec, []byte(`"std": [0.125]`), []byte(`"std": [12.5]`), 1), 0o644))
	r.run("model", "publish", passesAll, "--version", "v2")
	r.start("v2", atOnce+neverPassingGate)
	l.runUntil(1, func() error {
		if l.next(1).Version != "v2" {
			return errors.New("v2 does not serve yet")
		}
		return nil
	})

	corroded := func() {
		img := plate.Draw(l.random, plate.None)
		for i, level := range img.Pix {
			img.Pix[i] = byte(max(0, min(255, float64(level)+50*l.random.NormFloat64())))
		}
		l.serial++
		l.judge(fmt.Sprint(l.serial), img)
	}
	// So many are enough for the alarm once it has lasted, and too few for the hold.
	time.Sleep(2 * linewatch.CountEvery)
	for range 20 {
		corroded()
	}
	r.await(func() error {
		must(t, r.alarmsAtHQ()())
		if len(r.view().Holds) > 0 {
			return nil
		}
		corroded()
		time.Sleep(5 * time.Second)
		return errors.New("v2 is not held")
	})
}
