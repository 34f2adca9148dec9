package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/node/swap"
	"kestrel/oip"
)

const (
	threeNodes   = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 3}]}\n"
	fourNodeLine = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 4}]}\n"
	flowPace     = 50 * time.Millisecond
)

func TestSlowFrameIsOnlyLate(t *testing.T) {
	l := up(t, setup{fleet: threeNodes, model: probe{}.folder(t)}).probeLine()
	l.flow(plainFrame, flowPace)
	l.awaitVerdicts("v1")
	if v, err := l.judge(slowFrame); err != nil || v.Score != 0.25 {
		t.Errorf("the slow frame got %+v, %v", v, err)
	}
	l.awaitVerdicts("v1")
	if n := l.loggedAnywhere("crashed"); n > 0 {
		t.Errorf("%d nodes took their model for dead", n)
	}
}

func TestPoisonousFrameSparesTheLastNodeAndTheCandidate(t *testing.T) {
	for name, c := range map[string]struct {
		fleet   string
		kind    byte
		victims int
		// A load outlasts the frame's whole round, so a node that it has crashed is no help to the next.
		// On a line of three, each of the two others waits 2 s for that node.
		load time.Duration
	}{
		"crash, two nodes":   {onePlant, poisonousFrame, 1, 3 * time.Second},
		"crash, three nodes": {threeNodes, poisonousFrame, 1, 7 * time.Second},
		"crash, four nodes":  {fourNodeLine, poisonousFrame, 2, 3 * time.Second},
		"hang":               {onePlant, hangingFrame, 1, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			model := probe{Loads: c.load}
			l := up(t, setup{fleet: c.fleet, model: model.folder(t)}).probeLine()
			l.flow(plainFrame, flowPace)
			l.publishProbe("v2", model)
			l.start("v2", atOnce+neverPassingGate)
			l.awaitVerdicts("v2")
			err := l.goRound(c.kind)
			if err == nil || errors.Is(err, oip.ErrBadInput) != (c.victims == 2) {
				t.Errorf("the frame's last answer was %v", err)
			}
			l.awaitVerdicts("v2")
			if n := l.loggedAnywhere("a frame crashed the model"); n != c.victims {
				t.Errorf("the frame crashed %d nodes, want %d", n, c.victims)
			}
			l.awaitRollout("v2", api.Running, 1)
		})
	}
}

func TestTwoPoisonousFramesLeaveALineOfThreeANode(t *testing.T) {
	l := up(t, setup{fleet: threeNodes, model: probe{Loads: 8 * time.Second}.folder(t)}).probeLine()
	l.flow(plainFrame, flowPace)
	l.awaitVerdicts("v1")
	for range 2 {
		if l.goRound(poisonousFrame) == nil {
			t.Error("the frame got a verdict")
		}
	}
	l.awaitVerdicts("v1")
	if n := l.loggedAnywhere("a frame crashed the model"); n > 2 {
		t.Errorf("two frames crashed %d nodes", n)
	}
}

// The last node must take new parts, and nothing shows that a frame crashes a model before it does.
func TestAsManyPoisonousFramesAsALineHasNodesStopItOnlyUntilOneHasLoadedAgain(t *testing.T) {
	gate := filepath.Join(t.TempDir(), "gate")
	l := up(t, setup{fleet: onePlant, model: probe{Gate: gate}.folder(t)}).probeLine()
	must(t, l.goRound(plainFrame))
	must(t, os.WriteFile(gate, nil, 0o600)) // no crashed model comes back
	for range l.urls {
		if l.goRound(poisonousFrame) == nil {
			t.Fatal("the frame got a verdict")
		}
	}
	if err := l.goRound(plainFrame); err == nil || errors.Is(err, oip.ErrBadInput) {
		t.Fatalf("with no model left, a sound part got %v", err)
	}
	must(t, os.Remove(gate))
	l.await(func() error { return l.goRound(plainFrame) })
}

// A dead node warns nobody, and to its line mate the part is one that a power cut has left unjudged.
func TestAFrameThatKillsEachNodeStopsItsLineOnlyUntilOneHasRestarted(t *testing.T) {
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	must(t, l.goRound(plainFrame))
	if l.goRound(deadlyFrame) == nil {
		t.Fatal("the frame got a verdict")
	}
	if err := l.goRound(plainFrame); err == nil || errors.Is(err, oip.ErrBadInput) {
		t.Fatalf("with no node left, a sound part got %v", err)
	}
	l.restartTheDead("p01/l01")
	l.await(func() error { return l.goRound(plainFrame) })
}

// The station asks a second node while the first is still working, and the third as soon as the first has crashed.
func TestMateThatHasThePoisonousFrameInHandIsNotFree(t *testing.T) {
	release, gate := t.TempDir(), filepath.Join(t.TempDir(), "gate")
	// With this deadline, no node warns its line mates of the frame before it has crashed. The third takes it only if two line mates
	// are free, so the second's answer matters only on a line of four.
	const fleet = "settings: {verdict_deadline: 10s}\nplants: [{id: p01, lines: [{id: l01, nodes: 4}]}]\n"
	l := up(t, setup{fleet: fleet, defaults: true, model: probe{Gate: gate, Release: release}.folder(t)}).probeLine()
	l.flow(plainFrame, flowPace)
	l.awaitVerdicts("v1")
	for _, node := range l.Nodes("p01") {
		awaitMemory(l.rig, string(node), func(m swap.Memory) bool { return len(m.Addresses) == 3 })
	}
	must(t, os.WriteFile(gate, nil, 0o600)) // no crashed model comes back
	request, err := oip.NewRequest(l.next(slowPoison))
	must(t, err)
	send := func(node int) {
		_, _ = request.Send(t.Context(), &http.Transport{DisableKeepAlives: true}, l.urls[node])
	}
	awaitInHand := func(nodes int) (held []string) {
		l.await(func() error {
			if held, _ = filepath.Glob(filepath.Join(release, "*")); len(held) < nodes {
				return fmt.Errorf("%d models have the frame", len(held))
			}
			return nil
		})
		return held
	}
	var first, others sync.WaitGroup
	first.Go(func() { send(0) })
	atFirst := awaitInHand(1)
	others.Go(func() { send(1) })
	awaitInHand(2)
	must(t, os.Remove(atFirst[0]))
	first.Wait()
	others.Go(func() { send(2) })
	time.Sleep(300 * time.Millisecond) // the third node asks its line mates meanwhile
	must(t, os.RemoveAll(release))
	others.Wait()
	must(t, os.Remove(gate))
	l.awaitVerdicts("v1")
	if n := l.loggedAnywhere("a frame crashed the model"); n != 2 {
		t.Errorf("the frame crashed %d nodes", n)
	}
}

func TestFrozenMachineHasNoCrashedModel(t *testing.T) {
	const node = "p01/l01/n1"
	l := up(t, setup{fleet: onnxOneNode, model: probe{}.folder(t)}).probeLine()
	l.publishProbe("v2", probe{Takes: 100 * time.Millisecond})
	l.start("v2", atOnce+neverPassingGate)
	// Parts come as fast as they are scored, so one is in the runner when it freezes.
	stop := l.flow(plainFrame, 100*time.Millisecond)
	l.awaitVerdicts("v2")
	all, err := procfs.AllProcs()
	must(t, err)
	parent := l.process(node).PID
	runners := slices.DeleteFunc(all, func(p procfs.Proc) bool {
		stat, _ := p.Stat()
		return stat.PPID != parent
	})
	// Too many will be waiting when it thaws.
	l.overloaded.Store(true)
	l.freeze(node)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, p := range runners {
			must(t, syscall.Kill(p.PID, signal))
		}
		if signal == syscall.SIGSTOP {
			time.Sleep(7 * time.Second)
		}
	}
	l.thaw(node)
	l.awaitVerdicts("v2")
	stop()
	for range 10 {
		if v, err := l.judge(plainFrame); err != nil || v.Version != "v2" {
			t.Errorf("once the backlog is over, a part got %+v, %v", v, err)
		}
	}
	if len(runners) != 2 || l.loggedAnywhere("crashed") > 0 {
		t.Errorf("one of %d runners was taken for dead", len(runners))
	}
}

func TestNoVersionScoresAPartTwiceInASwap(t *testing.T) {
	logs := []string{filepath.Join(t.TempDir(), "v1"), filepath.Join(t.TempDir(), "v2")}
	const takes = 100 * time.Millisecond
	l := up(t, setup{fleet: onnxOneNode, model: probe{Takes: takes, Log: logs[0]}.folder(t)}).probeLine()
	stop := l.keepBusy()
	l.publishProbe("v2", probe{Takes: takes, Log: logs[1]})
	l.start("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	l.await(func() error {
		if scored, _ := os.ReadFile(logs[1]); !strings.Contains(string(scored), "[0 1 ") {
			return errors.New("v2 gives no second opinion")
		}
		return nil
	})
	l.advance("v2")
	l.awaitVerdicts("v2")
	l.rollBack("v2")
	l.awaitVerdicts("v1")
	stop()
	for _, log := range logs {
		text, err := os.ReadFile(log)
		must(t, err)
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, "[0 1 ") && strings.Count(string(text), line) > 1 {
				t.Fatalf("%s scored the part %s twice", filepath.Base(log), line)
			}
		}
	}
}

// promotePicky makes good a version that fails on old frames, none of which come meanwhile.
func (l *probeLine) promotePicky() {
	l.t.Helper()
	defer l.flow(plainFrame, flowPace)()
	l.publishProbe("v2", probe{Picky: true})
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	l.promote("v2")
}

func TestAnOverloadedVersionHandsNoPartToTheOneBefore(t *testing.T) {
	l := up(t, setup{fleet: onnxOneNode, model: probe{}.folder(t)}).probeLine()
	stop := l.flow(plainFrame, 500*time.Millisecond)
	l.publishProbe("v2", probe{Takes: 200 * time.Millisecond})
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	l.promote("v2")
	stop()
	l.overload("v2")
	l.awaitWarning(health.LateVerdicts)
}

// overload sends 40 parts at once to the first node, whose version takes 200 ms for each, and returns how many it refused.
func (l *probeLine) overload(version string) int64 {
	l.t.Helper()
	var parts sync.WaitGroup
	var refused atomic.Int64
	for range 40 {
		request, err := oip.NewRequest(l.next(plainFrame))
		must(l.t, err)
		parts.Go(func() {
			if v, err := request.Send(l.t.Context(), &http.Transport{DisableKeepAlives: true}, l.urls[0]); err != nil {
				refused.Add(1)
			} else if v.Version != version {
				l.t.Errorf("%s judged a part", v.Version)
			}
		})
	}
	if parts.Wait(); refused.Load() == 0 {
		l.t.Error("the node took 8 s of work at once")
	}
	return refused.Load()
}

func TestTheGateCountsThePartsThatACandidateRefusesAsLate(t *testing.T) {
	l := up(t, setup{fleet: onnxOneNode, model: probe{}.folder(t)}).probeLine()
	stop := l.flow(plainFrame, 500*time.Millisecond)
	l.publishProbe("v2", probe{Takes: 200 * time.Millisecond})
	l.start("v2", atOnce+neverPassingGate)
	l.awaitVerdicts("v2")
	stop()
	refused := l.overload("v2") + l.overload("v2")
	hq, err := l.HQ()
	must(t, err)
	l.await(func() error {
		// Counts leave the plant in batches. Further parts fill them, but for that of the parts which neither version scored.
		_, _ = l.judge(plainFrame)
		e, err := hq.Explain(t.Context(), "v2")
		if err == nil && (e.Evidence == nil || e.Evidence.Whole.Late <= refused-health.Batch) {
			return fmt.Errorf("%d parts were refused, and the gate has %+v", refused, e.Evidence)
		}
		return err
	})
}

func TestStatusNamesALineWhoseNodesScoreOneInputDifferently(t *testing.T) {
	l := up(t, setup{fleet: onePlant, model: probe{OddNode: "n2"}.folder(t)}).probeLine()
	namesN1 := func(want bool) func(api.FleetView) error {
		return func(s api.FleetView) error {
			if slices.ContainsFunc(s.Warnings, func(w api.Warning) bool {
				return w.Scope == "p01/l01" && w.Kind == string(health.LineMatesDisagree) && strings.Contains(w.Reason, "n1, "+health.LineMatesDisagree.Words())
			}) != want {
				return fmt.Errorf("the warnings are %+v", s.Warnings)
			}
			return nil
		}
	}
	l.awaitStatus(namesN1(true))
	must(t, l.Kill(t.Context(), "p01/l01/n2"))
	if v, err := l.judge(plainFrame); err != nil || !v.Reinspect {
		t.Errorf("before a person has said which node is wrong, a part got %+v, %v", v, err)
	}
	l.change("fleet", "apply", l.file("repair.yaml", l.fleetText("plants: [{id: p01, lines: [{id: l01, nodes: [n1, {id: n2, maintenance: true}]}]}]\n")))
	l.awaitStatus(namesN1(false))
	if v, err := l.judge(plainFrame); err != nil || v.Reinspect {
		t.Errorf("with the odd node in maintenance, a part got %+v, %v", v, err)
	}
}

func (l *probeLine) awaitWarning(kind health.Impairment) {
	l.t.Helper()
	l.awaitStatus(func(s api.FleetView) error {
		if !slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Scope == "p01/l01" && w.Kind == string(kind) }) {
			return fmt.Errorf("the warnings are %+v", s.Warnings)
		}
		return nil
	})
}

func TestANodeThatLagsLeavesToItsMatesTheFramesThatItCannotRead(t *testing.T) {
	l := up(t, setup{fleet: onePlant, model: probe{Size: 8}.folder(t)}).probeLine()
	if err := l.goRound(plainFrame); !errors.Is(err, oip.ErrBadInput) {
		t.Errorf("with one version on the line, the frame got %v", err)
	}
	l.publishProbe("v2", probe{Loads: time.Hour})
	l.start("v2", atOnce+neverPassingGate)
	l.await(func() error {
		if err := l.goRound(plainFrame); err == nil || errors.Is(err, oip.ErrBadInput) {
			return fmt.Errorf("with a candidate that a mate may serve, the frame got %w", err)
		}
		return nil
	})
}

func TestLineFallsBackFromAGoodVersionThatCannotReadItsFrames(t *testing.T) {
	l := up(t, setup{fleet: onePlant, model: probe{}.folder(t)}).probeLine()
	l.promotePicky()
	l.flow(oldFrame, flowPace)
	l.awaitCause(health.LoadFailed, func() {})
	l.awaitVerdicts("v1")
}

func TestALineWhoseStationAsksOneNodeFirstTriesAVersionOnTheOther(t *testing.T) {
	const fleet = "plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}\n"
	for name, kind := range map[string]byte{"it reads the frames": plainFrame, "it does not": oldFrame} {
		t.Run(name, func(t *testing.T) {
			l := up(t, setup{fleet: fleet, model: probe{}.folder(t)}).probeLine()
			l.publishProbe("v2", probe{Picky: true})
			l.start("v2", atOnce+oneSlotGate)
			last := l.awaitLastNode()
			l.await(func() error {
				request, err := oip.NewRequest(l.next(kind))
				must(t, err)
				v, err := request.Send(t.Context(), &http.Transport{DisableKeepAlives: true}, l.urls[last])
				if kind == oldFrame && err != nil {
					t.Fatalf("the last node has left: %v", err)
				}
				if v.Version == "v2" || kind == oldFrame && l.logged(string(l.Nodes("p01/l01")[1-last]), "msg=serving version=v1") > 1 {
					return nil
				}
				return errors.New("the other node has not been tried")
			})
		})
	}
}

// awaitLastNode returns the place in its line of the node that waits for its line mate's first part.
func (l *probeLine) awaitLastNode() (last int) {
	l.t.Helper()
	l.awaitStatus(func(s api.FleetView) error {
		if last = slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Cause == health.WaitingForPart }); last < 0 {
			return errors.New("no node waits for its mate's first part")
		}
		return nil
	})
	return last
}

func TestAStationsRetriesOfOneFrameCountAsOnePart(t *testing.T) {
	const fleet = "plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}\n"
	l := up(t, setup{fleet: fleet, model: probe{}.folder(t)}).probeLine()
	l.publishProbe("v2", probe{Picky: true})
	l.start("v2", atOnce+oneSlotGate)
	onTrial := l.urls[1-l.awaitLastNode()]
	send := func(request *oip.Request) (oip.Verdict, error) {
		return request.Send(t.Context(), &http.Transport{DisableKeepAlives: true}, onTrial)
	}
	old, err := oip.NewRequest(l.next(oldFrame))
	must(t, err)
	for range 20 {
		if v, err := send(old); err == nil {
			t.Fatalf("%s judged the frame", v.Version)
		}
	}
	plain, err := oip.NewRequest(l.next(plainFrame))
	must(t, err)
	if v, err := send(plain); err != nil || v.Version != "v2" {
		t.Errorf("the next part got %+v, %v", v, err)
	}
}

func TestCandidateWithAnotherInputSizeCostsNoPart(t *testing.T) {
	for name, nodes := range map[string]string{"two slots": "2", "one slot": "[{id: n1, slots: 1}, {id: n2, slots: 1}]"} {
		t.Run(name, func(t *testing.T) {
			fleet := "plants:\n  - {id: p01, lines: [{id: l01, nodes: " + nodes + "}]}\n"
			l := up(t, setup{fleet: fleet, model: probe{}.folder(t)}).probeLine()
			l.flow(plainFrame, flowPace)
			l.awaitVerdicts("v1")
			l.publishProbe("v2", probe{Size: 8})
			l.start("v2", atOnce+oneSlotGate)
			l.awaitRollout("v2", api.Cancelled, 1)
			l.awaitVerdicts("v1")
		})
	}
}

func TestPreviousVersionJudgesTheFramesThatTheNewOneFailsOnAndStaysLoaded(t *testing.T) {
	l := up(t, setup{fleet: onnxOneNode, model: probe{}.folder(t)}).probeLine()
	l.promotePicky()
	for range 12 {
		for kind, want := range map[byte]string{plainFrame: "v2", oldFrame: "v1"} {
			if v, err := l.judge(kind); err != nil || v.Version != want {
				t.Fatalf("got %+v, %v; want a verdict of %s", v, err, want)
			}
		}
	}
	l.awaitCause(health.FailsOnParts, func() {})
	l.flow(oldFrame, flowPace)
	l.flow(plainFrame, flowPace)
	l.publishProbe("v3", probe{Loads: time.Second})
	l.start("v3", atOnce+neverPassingGate)
	l.awaitVerdicts("v3")
}

func TestHQShowsALineWhosePartsGetNoVerdicts(t *testing.T) {
	l := up(t, setup{fleet: onePlant, model: probe{Size: 8}.folder(t)}).probeLine()
	l.awaitCause(health.NoVerdicts, func() {
		if _, err := l.judge(plainFrame); !errors.Is(err, oip.ErrBadInput) {
			t.Fatalf("a frame that no version reads got %v", err)
		}
	})
}

// awaitCause repeats the action until HQ shows the cause for every node.
func (r *rig) awaitCause(cause health.Cause, action func()) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		action()
		if i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Cause != cause }); i >= 0 {
			return fmt.Errorf("HQ shows %+v", s.Nodes[i])
		}
		return nil
	})
}

func TestAPoisonousFrameThatIsACandidatesFirstPartSparesTheLastNode(t *testing.T) {
	for name, candidate := range map[string]probe{"it crashes both versions": {}, "only the fallback can read it": {Size: 8}} {
		t.Run(name, func(t *testing.T) {
			gate := filepath.Join(t.TempDir(), "gate")
			l := up(t, setup{fleet: onePlant, model: probe{Gate: gate}.folder(t)}).probeLine()
			candidate.Gate = gate
			l.publishProbe("v2", candidate)
			l.start("v2", atOnce+neverPassingGate)
			l.await(func() error {
				if n := l.loggedAnywhere("msg=serving version=v2"); n < 2 {
					return fmt.Errorf("%d nodes serve v2", n)
				}
				return nil
			})
			must(t, os.WriteFile(gate, nil, 0o600)) // no crashed model comes back
			if l.goRound(poisonousFrame) == nil {
				t.Fatal("the frame got a verdict")
			}
			if err := l.goRound(plainFrame); err != nil {
				t.Errorf("the next part got %v", err)
			}
			must(t, os.Remove(gate))
		})
	}
}

// If it died on a part instead, the last node would refuse that part.
func TestACandidateThatDiesOnEveryFrameFailsItsLoadAndCostsNoPart(t *testing.T) {
	const fleet = "plants:\n  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}\n"
	// The station has given a part up before v1 is back.
	l := up(t, setup{fleet: fleet, model: probe{Loads: 2 * time.Second}.folder(t)}).probeLine()
	l.flow(plainFrame, flowPace)
	l.awaitVerdicts("v1")
	l.publishProbe("v2", probe{Frail: true})
	l.start("v2", atOnce+oneSlotGate)
	l.awaitRollout("v2", api.Cancelled, 1, "failed to load")
	l.awaitVerdicts("v1")
}
