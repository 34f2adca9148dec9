package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/oip"
)

var bothNodes = []string{"p01/l01/n1", "p01/l01/n2"}

// restartNode restarts a node once it has saved the scores of so many first loads.
func (l *probeLine) restartNode(node string, loads int) {
	l.t.Helper()
	l.await(func() error {
		saved, _ := os.ReadFile(filepath.Join(l.config(node).Identity, "own-scores.json"))
		if strings.Count(string(saved), `"digest"`) < loads {
			return fmt.Errorf("%s has saved %s", node, saved)
		}
		return nil
	})
	l.kill(node)
	l.boot(node)
	l.await(func() error { _, err := l.judgeAt(node, plainFrame); return err })
}

func (l *probeLine) restartInTurn(loads int) {
	l.t.Helper()
	for _, node := range bothNodes {
		l.restartNode(node, loads)
	}
}

func (l *probeLine) awaitNoMarks() {
	l.t.Helper()
	l.await(func() (err error) {
		for _, node := range bothNodes {
			if v, failure := l.judgeAt(node, defectFrame); failure != nil || v.Reinspect {
				err = errors.Join(err, failure, fmt.Errorf("%s gave %+v", node, v))
			}
		}
		return err
	})
}

func TestALineWhoseRunnerHasChangedMarksItsVerdictsUntilAPersonAcceptsTheScores(t *testing.T) {
	changed := filepath.Join(t.TempDir(), "changed")
	l := up(t, setup{fleet: onePlant, model: probe{Changed: changed}.folder(t)}).probeLine()
	l.awaitNoMarks()
	must(t, os.WriteFile(changed, nil, 0o600))
	l.restartInTurn(1)
	l.awaitWarning(health.ScoresMoved)
	// The line mates now agree with each other, which used to end the marks.
	l.awaitStatus(func(s api.FleetView) error {
		if len(s.Warnings) == 0 || strings.Contains(fmt.Sprint(s.Warnings), string(health.LineMatesDisagree)) {
			return fmt.Errorf("the warnings are %+v", s.Warnings)
		}
		return nil
	})
	for _, node := range bothNodes {
		if v, err := l.judgeAt(node, defectFrame); err != nil || v.Reject || !v.Reinspect {
			t.Errorf("%s gave a defect %+v, %v", node, v, err)
		}
	}

	l.exits(2, "node", "forget-scores", "--config", l.process("p01/site/1").Config).says("configuration of p01/site/1")
	for _, node := range bothNodes {
		l.run("node", "forget-scores", "--config", l.process(node).Config).says("has forgotten", "Restart")
	}
	l.restartInTurn(0)
	l.awaitNoMarks()
}

func TestANewVersionIsNotTrustedUnderARunnerThatHasMovedAnothersScores(t *testing.T) {
	changed := filepath.Join(t.TempDir(), "changed")
	l := up(t, setup{fleet: onePlant, model: probe{Changed: changed}.folder(t)}).probeLine()
	must(t, os.WriteFile(changed, nil, 0o600))
	l.restartInTurn(1)
	stop := l.flow(plainFrame, 50*time.Millisecond)
	l.publishProbe("v2", probe{Changed: changed})
	l.start("v2", atOnce+neverPassingGate)
	l.await(func() error {
		for _, node := range bothNodes {
			if v, err := l.judgeAt(node, defectFrame); err == nil && !v.Reject && !v.Reinspect {
				t.Fatalf("a defect got %+v", v)
			}
		}
		if l.loggedAnywhere("load failed") == 0 {
			return errors.New("no node has refused v2")
		}
		return nil
	})
	l.awaitRollout("v2", api.Cancelled, 1)
	stop()

	// The nodes have not taken v2's wrong scores for its own.
	must(t, os.Remove(changed))
	l.restartInTurn(1)
	l.flow(plainFrame, 50*time.Millisecond)
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	l.awaitNoMarks()
}

func TestHQHearsNoWordsOfARunnerThatHasMovedACandidatesScores(t *testing.T) {
	const node = "p01/l01/n1"
	changed := filepath.Join(t.TempDir(), "changed")
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	stop := l.flow(plainFrame, 50*time.Millisecond)
	l.publishProbe("v2", probe{Changed: changed})
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	stop()
	must(t, os.WriteFile(changed, nil, 0o600))
	l.restartNode(node, 2)
	l.awaitNode(node, func(n api.NodeDetail) bool { return n.Failure.Words != "" })
	if shown := l.run("node", "show", node).says("has moved").stdout; strings.Contains(shown, probeVersion) || strings.Contains(shown, "0.25") {
		t.Errorf("HQ shows what the runner said:\n%s", shown)
	}
	l.inPlant("p01", 0, "logs", node).says(probeVersion, "0.25")
}

// The baseline still runs under the old runner, and the candidate's first load has nothing to be compared with.
func TestARunnerThatIsChangedWithoutARestartIsNoticedAtTheNextRollout(t *testing.T) {
	changed := filepath.Join(t.TempDir(), "changed")
	l := up(t, setup{fleet: onePlant, model: probe{Changed: changed}.folder(t)}).probeLine()
	must(t, os.WriteFile(changed, nil, 0o600))
	l.flow(plainFrame, 50*time.Millisecond)
	l.publishProbe("v2", probe{Changed: changed})
	l.start("v2", atOnce+neverPassingGate)
	noticed := false
	l.await(func() error {
		noticed = l.loggedAnywhere("has moved scores") > 0
		if v, err := l.judgeAt(bothNodes[0], plainFrame); !noticed && v.Version != "v2" {
			return errors.Join(err, errors.New("v2 neither serves nor is refused"))
		}
		return nil
	})
	if !noticed {
		t.Error("v2 serves under the changed runner, and the gate takes its misses for v2's own")
	}
}

func TestOneLinesChangedRunnerWithdrawsNoVersion(t *testing.T) {
	changed, baselineLog := filepath.Join(t.TempDir(), "changed"), filepath.Join(t.TempDir(), "log")
	l := up(t, setup{fleet: onePlant, model: probe{Log: baselineLog}.folder(t)}).probeLine()
	stop := l.flow(plainFrame, 50*time.Millisecond)
	l.publishProbe("v2", probe{Changed: changed})
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	l.promote("v2")
	stop()
	const defects = 60
	judgeAndLabel := func(reject bool) {
		// A node loads its baseline some seconds after it starts, and compares nothing until then.
		for _, node := range bothNodes {
			l.await(func() error {
				v, err := l.judgeAt(node, plainFrame)
				number, _ := strconv.Atoi(v.Part)
				if log, _ := os.ReadFile(baselineLog); !strings.Contains(string(log), fmt.Sprintf("%d\n", []byte{plainFrame, 1, byte(number >> 8), byte(number)})) {
					return errors.Join(err, fmt.Errorf("%s gives no second opinion", node))
				}
				return nil
			})
		}
		rows := "part,line,defective\n"
		for i := range defects {
			v, err := l.judgeAt(bothNodes[i%2], defectFrame)
			if err != nil || v.Version != "v2" || v.Reject != reject {
				t.Fatalf("a defect got %+v, %v", v, err)
			}
			rows += v.Part + ",l01,true\n"
		}
		l.inPlant("p01", 0, "labels", l.file("labels.csv", rows)).says("0 of them fit no part")
	}

	must(t, os.WriteFile(changed, nil, 0o600))
	l.restartInTurn(2)
	l.awaitWhole()
	judgeAndLabel(false)
	must(t, os.Remove(changed))
	l.restartInTurn(2)
	l.awaitNoMarks()
	judgeAndLabel(true)

	l.flow(plainFrame, 20*time.Millisecond)
	hq, err := l.HQ()
	must(t, err)
	l.await(func() error {
		rows, err := hq.Quality(t.Context(), api.QualityQuery{Version: "v2"})
		var counted float64
		for _, row := range rows {
			if counted += row.Defects; row.Lost > 0 {
				t.Fatalf("the runner's misses count as v2's: %+v", row)
			}
		}
		if err == nil && counted < defects/2 {
			return fmt.Errorf("HQ has %v defects", counted)
		}
		return err
	})
	for _, entry := range l.history() {
		if entry.Action == api.ActionRollback || entry.Action == api.ActionHold {
			t.Errorf("the history has %q", entry.Summary)
		}
	}
}

// judgeAt asks one node, and no other if that fails.
func (l *probeLine) judgeAt(node string, kind byte) (oip.Verdict, error) {
	request, err := oip.NewRequest(l.next(kind))
	must(l.t, err)
	return request.Send(l.t.Context(), &http.Transport{DisableKeepAlives: true}, l.process(node).URL)
}

// The node's first load since its start is of files that it has never loaded, so it has no scores to compare them with.
func TestAVersionThatANodeFirstLoadsAfterItsRunnerHasChangedIsNotTrusted(t *testing.T) {
	const node = "p01/l01/n2"
	changed := filepath.Join(t.TempDir(), "changed")
	l := up(t, setup{fleet: onePlant, model: probe{Changed: changed}.folder(t)}).probeLine()
	l.restartNode(node, 1)
	l.publishProbe("v2", probe{Changed: changed, Hardy: true})
	l.kill(node)
	l.run("rollback", "v1", "--to", "v2", "--reason", "test")
	l.await(func() error {
		if v, err := l.judgeAt(bothNodes[0], plainFrame); v.Version != "v2" {
			return errors.Join(err, errors.New("v2 does not serve"))
		}
		return nil
	})
	// With no line mate to differ from, only the node's own check can mark the verdict.
	l.kill(bothNodes[0])
	must(t, os.WriteFile(changed, nil, 0o600))
	l.boot(node)
	l.await(func() error {
		if v, err := l.judgeAt(node, plainFrame); v.Version != "v2" {
			return errors.Join(err, errors.New("v2 does not serve"))
		}
		return nil
	})
	if l.loggedAnywhere("has moved scores") == 0 {
		t.Error("the node trusts v2 under the changed runner")
	}
	if v, err := l.judgeAt(node, defectFrame); err != nil || !v.Reject && !v.Reinspect {
		t.Errorf("a defect got %+v, %v", v, err)
	}
}
