package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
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
