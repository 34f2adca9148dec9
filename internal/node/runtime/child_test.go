package runtime

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/node/runtime/supervisor"
	"kestrel/oip"
	"kestrel/runner"
)

// TestMain lets the test binary play the runner of the runtime "fake", and a node that is about to be killed.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "kestrel-fake" {
		if habit := os.Getenv("FAKE_READS"); habit != "" {
			serveUnnumbered(habit)
			return
		}
		_ = runner.Serve(loadFake)
		return
	}
	if dir := os.Getenv("DOOMED_NODE_MODEL"); dir != "" {
		_, _ = Load(context.Background(), dir, node)
		time.Sleep(time.Hour)
	}
	bin, _ := os.MkdirTemp("", "runner")
	defer os.RemoveAll(bin)
	self, _ := os.Executable()
	_ = os.Symlink(self, filepath.Join(bin, "kestrel-fake"))
	os.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	m.Run()
}

// The fake's score is its input, but for these.
const (
	crashes = 100 + iota
	sleeps
	spins
	refuses
	givesNaN
	babbles
	dawdles
	labours
	// After these it fails every input.
	goesOnRefusing
	goesOnGivingNaN
	// These add a reply.
	refusesAndAnswers
	refusesAndSoonAnswers
	answersTwice
	answersAgainLater
	answersAgainSoon
)

// loadFake does what its options say, and leaves its process id in the model's file.
func loadFake(order runner.Load) (runner.Infer, error) {
	var options struct{ Load string }
	if err := errors.Join(json.Unmarshal(order.Options, &options), os.WriteFile(order.File, fmt.Append(nil, os.Getpid()), 0o600)); err != nil {
		return nil, err
	}
	fmt.Println("libraries print on stdout")
	switch options.Load {
	case "fails":
		return nil, errors.New("no such operator")
	case "crashes":
		fmt.Fprintln(os.Stderr, "out of memory")
		os.Exit(7)
	case "worker", "worker in its own session":
		worker := exec.Command("sleep", "3600")
		worker.SysProcAttr = &syscall.SysProcAttr{Setsid: options.Load != "worker"}
		if err := worker.Start(); err != nil {
			return nil, err
		}
		return inferFake, os.WriteFile(order.File, fmt.Append(nil, worker.Process.Pid), 0o600)
	case "hangs":
		time.Sleep(time.Hour)
	case "objects":
		return inferFake, runner.Objection("it is in training mode")
	case "no values":
		return func([]byte) ([]float32, error) { return nil, nil }, nil
	case "two values":
		return func([]byte) ([]float32, error) { return []float32{0, 0}, nil }, nil
	case "planes":
		// Three pixels of the first class, of which the second is defective, and three of the other.
		return func([]byte) ([]float32, error) { return []float32{0, 1, 0, 0, 0, 0}, nil }, nil
	case "rounding varies":
		var runs float32
		return func(input []byte) ([]float32, error) {
			scores, err := inferFake(input)
			runs++
			for i := range scores {
				scores[i] += runs * 1e-5
			}
			return scores, err
		}, nil
	}
	return inferFake, nil
}

// lasting is the fault that the fake has been left with, if any.
var lasting float32

// owesReply says that the fake will repeat its last verdict, once the next part has come.
var owesReply bool

const replyOfOne = "\x05\x00\x00\x00\x00\x00\x00\x80\x3f"

// awaitNextPart returns once the node has begun to send a part, and reads none of it.
func awaitNextPart() {
	for {
		if _, _, err := syscall.Recvfrom(runner.Socket, make([]byte, 1), syscall.MSG_PEEK); err != syscall.EINTR && err != syscall.EAGAIN {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func inferFake(input []byte) ([]float32, error) {
	score := math.Float32frombits(binary.LittleEndian.Uint32(input))
	if owesReply {
		_, _ = syscall.Write(runner.Socket, []byte(replyOfOne))
	}
	owesReply = score == answersAgainLater
	switch score {
	case goesOnRefusing:
		lasting = refuses
	case goesOnGivingNaN:
		lasting = givesNaN
	}
	switch score = cmp.Or(lasting, score); score {
	case refusesAndAnswers:
		_, _ = syscall.Write(runner.Socket, []byte("\x03\x00\x00\x00\x01no"))
	case refusesAndSoonAnswers:
		_, _ = syscall.Write(runner.Socket, []byte("\x03\x00\x00\x00\x01no"))
		time.Sleep(150 * time.Millisecond)
	case answersAgainSoon:
		_, _ = syscall.Write(runner.Socket, []byte(replyOfOne))
		awaitNextPart()
	case answersTwice:
		_, _ = syscall.Write(runner.Socket, []byte(replyOfOne+replyOfOne))
	case crashes:
		os.Exit(7)
	case sleeps:
		time.Sleep(time.Hour)
	case spins:
		for began := time.Now(); time.Since(began) < time.Hour; {
			continue
		}
	case refuses:
		return nil, errors.New("index out of range")
	case givesNaN:
		score = float32(math.NaN())
	case babbles:
		_, _ = syscall.Write(runner.Socket, []byte("Hello, world"))
	case dawdles:
		time.Sleep(5 * time.Millisecond)
	case labours:
		for began := cpuTime(); cpuTime()-began < 1500*time.Millisecond; {
			continue
		}
	}
	return []float32{score}, nil
}

// cpuTime is what the supervisor counts of a busy runner. On a starved machine that is little of the time that passes.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func fakeFolder(t *testing.T, load string) string {
	return folder(t, `{"runtime": "fake", "file": "pid", "options": {"load": "`+load+`"},
		"input": {"name": "x", "datatype": "FP32", "shape": [1]}, "output": {"name": "y", "reject_above": 0.5}}`)
}

func fakePID(t *testing.T, dir string) (pid int) {
	t.Helper()
	eventually(t, "the runner starts", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "pid"))
		_, err := fmt.Sscan(string(text), &pid)
		return err == nil
	})
	return pid
}

func eventually(t *testing.T, what string, check func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !check(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// ended counts a zombie too, since nothing need reap an orphan in a container.
func ended(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return syscall.Kill(pid, 0) != nil || strings.Contains(string(stat), ") Z ")
}

func floats(values ...float32) oip.Tensor {
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	return oip.Tensor{Datatype: "FP32", Shape: []int64{int64(len(values))}, Data: data}
}

func TestEachPartGetsItsOwnAnswer(t *testing.T) {
	m := load(t, fakeFolder(t, ""), node)
	var stations sync.WaitGroup
	for station := range 8 {
		stations.Go(func() {
			for range 50 {
				if got, err := m.Judge(t.Context(), "A", NewFrame(floats(float32(station%2)))); !errors.Is(err, ErrBusy) && (err != nil || got.Reject != (station%2 == 1)) {
					t.Errorf("station %d: %v, %v", station, got, err)
				}
			}
		})
	}
	stations.Wait()
}

func TestFailuresThatLeaveTheModelWorking(t *testing.T) {
	m := load(t, fakeFolder(t, ""), node)
	for _, c := range []struct {
		image oip.Tensor
		want  string
	}{
		{floats(refuses), "index out of range"},
		{floats(givesNaN), "output holds NaN"},
		{floats(float32(math.NaN())), ErrBadInput.Error()},
		{floats(1, 2), ErrBadInput.Error() + ": it takes FP32 [1], not FP32 [2]"},
	} {
		_, err := m.Judge(t.Context(), "A", NewFrame(c.image))
		wantError(t, err, c.want)
		if reject, next := m.Judge(t.Context(), "B", NewFrame(floats(1))); errors.Is(err, ErrCrashed) || next != nil || !reject.Reject {
			t.Errorf("after %v: %v, %v", err, reject, next)
		}
	}
}

func TestARunnerThatAPartLeavesBrokenHasDiedOfIt(t *testing.T) {
	for _, score := range []float32{goesOnRefusing, goesOnGivingNaN, refusesAndAnswers, refusesAndSoonAnswers} {
		dir := fakeFolder(t, "")
		m := load(t, dir, node)
		if _, err := m.Judge(t.Context(), "A", NewFrame(floats(score))); !errors.Is(err, ErrCrashed) || !errors.Is(err, ErrMidPart) {
			t.Errorf("fault %v: got %v", score, err)
		} else if err := m.Wait(); !errors.Is(err, ErrCrashed) || !ended(fakePID(t, dir)) {
			t.Errorf("fault %v: the runner lives on: %v", score, err)
		}
	}
}

// The bubble's clock moves only while the node sleeps, and not while the runner works.
func TestAFailedPartMakesTheNodePauseForNoRunnerWhoseRoundingVaries(t *testing.T) {
	m := load(t, fakeFolder(t, "rounding varies"), node)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		for _, fault := range []float32{givesNaN, refuses} {
			if _, err := m.Judge(t.Context(), "A", NewFrame(floats(fault))); err == nil || errors.Is(err, ErrCrashed) {
				t.Errorf("fault %v: got %v", fault, err)
			}
			if got, err := m.Judge(t.Context(), "B", NewFrame(floats(1))); err != nil || !got.Reject {
				t.Errorf("after fault %v: got %+v, %v", fault, got, err)
			}
		}
		if paused := time.Since(began); paused > 0 {
			t.Errorf("the node paused for %s", paused)
		}
	})
}

// twoClassFolder is a model of two classes whose runner knows only the first protocol.
func twoClassFolder(t *testing.T, load string) string {
	return folder(t, `{"runtime": "fake", "file": "pid", "options": {"load": "`+load+`"},
		"input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", `+twoClasses+`}}`)
}

// The context has no deadline, so only the watch for hangs can end these calls.
func TestCrashesAndHangsEndTheRunner(t *testing.T) {
	for name, c := range map[string]struct {
		score  float32
		signal syscall.Signal
		want   string
	}{
		"exit": {score: crashes, want: "exit status 7"}, "babble": {score: babbles, want: "breaks the protocol"},
		"deadlock": {score: sleeps, want: "hung"}, "endless loop": {score: spins, want: "hung"},
		"frozen": {score: sleeps, signal: syscall.SIGSTOP, want: "hung"}, "killed": {score: sleeps, signal: syscall.SIGKILL, want: "killed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := fakeFolder(t, "")
			m, pid := load(t, dir, node), fakePID(t, dir)
			if err := syscall.Kill(pid, c.signal); err != nil {
				t.Fatal(err)
			}
			// A thread can still read a part while the signal is on its way to it.
			eventually(t, "the signal acts", func() bool { return c.signal != syscall.SIGKILL || syscall.Kill(pid, 0) != nil })
			_, first := m.Judge(t.Context(), "A", NewFrame(floats(c.score)))
			_, next := m.Judge(t.Context(), "B", NewFrame(floats(0)))
			for _, err := range []error{first, next, m.Wait()} {
				if !errors.Is(err, ErrCrashed) {
					t.Errorf("got %v", err)
				}
			}
			if errors.Is(first, ErrMidPart) != (c.signal == 0) || errors.Is(next, ErrMidPart) {
				t.Errorf("the wrong part is blamed: %v, then %v", first, next)
			}
			// On a slow machine, a runner's socket may close well before its exit shows.
			if !strings.Contains(first.Error(), "stopped answering") {
				wantError(t, first, c.want)
			}
			if !ended(pid) {
				t.Error("the runner lives on")
			}
		})
	}
}

func TestASlowFrameMakesPartsLateAndLosesNone(t *testing.T) {
	t.Parallel()
	m := load(t, fakeFolder(t, ""), node)
	var behind sync.WaitGroup
	defer behind.Wait()
	var alarms []bool
	ctx := supervisor.WithAlarm(t.Context(), supervisor.Alarm{After: 60 * time.Millisecond, Stuck: func(byPart bool) {
		alarms = append(alarms, byPart)
		behind.Go(func() {
			if got, err := m.Judge(t.Context(), "B", NewFrame(floats(0))); err != nil || got.Reject {
				t.Errorf("the part behind it: %v, %v", got, err)
			}
		})
	}})
	if got, err := m.Judge(ctx, "A", NewFrame(floats(labours))); err != nil || !got.Reject || !slices.Equal(alarms, []bool{true}) {
		t.Errorf("got %v, %v after the alarms %v", got, err, alarms)
	}
}

func TestARunnersWorkersEndWithIt(t *testing.T) {
	for _, c := range []struct {
		load    string
		crashes bool
	}{{"worker", false}, {"worker", true}, {"worker in its own session", false}} {
		dir := fakeFolder(t, c.load)
		m, worker := load(t, dir, node), fakePID(t, dir)
		if c.crashes {
			_, _ = m.Judge(t.Context(), "A", NewFrame(floats(crashes)))
		}
		if err := m.Close(); err != nil || !ended(worker) {
			t.Errorf("%+v: ended: %v, %v", c, ended(worker), err)
			_ = syscall.Kill(worker, syscall.SIGKILL)
		}
	}
}

func TestTooManyPartsAreRefusedAndHarmNothing(t *testing.T) {
	m := load(t, fakeFolder(t, ""), node)
	results := make(chan error, 1000)
	for range cap(results) {
		go func() {
			_, err := m.Judge(t.Context(), "A", NewFrame(floats(dawdles)))
			results <- err
		}()
	}
	for range cap(results) {
		if err := <-results; err != nil && !errors.Is(err, ErrBusy) {
			t.Error(err)
		}
	}
	if _, err := m.Judge(t.Context(), "B", NewFrame(floats(0))); err != nil {
		t.Error(err)
	}
}

func TestCloseEndsAFrozenRunnerAndIsNoCrash(t *testing.T) {
	dir := fakeFolder(t, "")
	m, pid := load(t, dir, node), fakePID(t, dir)
	if err := errors.Join(syscall.Kill(pid, syscall.SIGSTOP), m.Close(), m.Wait(), m.Close()); err != nil || !ended(pid) {
		t.Errorf("ended: %v, %v", ended(pid), err)
	}
}

func TestARunnerOutlivesTheSignalThatStopsItsService(t *testing.T) {
	dir := fakeFolder(t, "")
	m := load(t, dir, node)
	if err := syscall.Kill(fakePID(t, dir), syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if _, err := m.Judge(t.Context(), "A", NewFrame(floats(dawdles))); err != nil {
		t.Error(err)
	}
}

func TestFailedLoadsSayWhyAndLeaveNoProcess(t *testing.T) {
	for how, want := range map[string]string{"fails": "no such operator", "crashes": "kestrel-fake", "two values": `say with "index"`} {
		dir := fakeFolder(t, how)
		_, err := Load(t.Context(), dir, node)
		wantError(t, err, want)
		if !ended(fakePID(t, dir)) {
			t.Errorf("%s: the runner lives on", how)
		}
	}
	_, err := Load(t.Context(), folder(t, strings.Replace(exampleSpec, `"onnx"`, `"absent"`, 1)), node)
	wantError(t, err, "needs the program kestrel-absent")
}

func TestACancelledLoadEndsItsRunner(t *testing.T) {
	dir := fakeFolder(t, "hangs")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := Load(ctx, dir, node)
		result <- err
	}()
	pid := fakePID(t, dir)
	if cancel(); !errors.Is(<-result, context.Canceled) {
		t.Error("the load did not say that it was cancelled")
	}
	eventually(t, "the runner ends", func() bool { return ended(pid) })
}

// A runner that is stuck in its load never looks at its socket, so only the kernel can end it.
func TestARunnerDiesWithAKilledNode(t *testing.T) {
	dir := fakeFolder(t, "hangs")
	parent := exec.CommandContext(t.Context(), os.Args[0])
	parent.Env = append(os.Environ(), "DOOMED_NODE_MODEL="+dir)
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	pid := fakePID(t, dir)
	_, _ = parent.Process.Kill(), parent.Wait()
	eventually(t, "the runner ends", func() bool { return ended(pid) })
}

func TestAWarmUpInputThatOneMateRefusedIsNotCompared(t *testing.T) {
	var heard SampleScores
	sent, err := json.Marshal(SampleScores{unscored, 0.5, 0.2})
	if err := errors.Join(err, json.Unmarshal(sent, &heard)); err != nil {
		t.Fatal(err)
	}
	for own, want := range map[SampleScores]bool{{0.9, 0.5, 0.2}: false, {0.9, 0, 0.2}: true} {
		if own.Differ(heard) != want || heard.Differ(own) != want {
			t.Errorf("%v and %v: want a difference %v", own, heard, want)
		}
	}
}

func TestSampleScoresDifferOnlyByMoreThanRounding(t *testing.T) {
	var all []SampleScores
	for _, load := range []string{"", "rounding varies"} {
		model, err := Load(t.Context(), fakeFolder(t, load), node)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = model.Close() })
		scores, _ := model.SampleScores()
		all = append(all, scores)
	}
	if s := all[0]; s[0] == s[1] || s[1] == s[2] || s == all[1] || s.Differ(all[1]) {
		t.Errorf("two sound runners gave %v", all)
	}
	for i := range all[0] {
		other := all[0]
		other[i] += 0.03
		if !all[0].Differ(other) {
			t.Errorf("%v passes for %v", other, all[0])
		}
	}
}

func TestTheBackgroundsScoreHidesNoDefectsFromLineMates(t *testing.T) {
	e := &exchange{childSpec: &childSpec{output: output{reduce: true, classes: []string{"background", "crack"}}}, thresholds: thresholds{never, 0.5}}
	if got := e.topScore(floats(0.99, 0.25).Data); got != 0.25 {
		t.Errorf("line mates compare the score %v", got)
	}
}

func TestLineMatesCompareInputsThatAreNotBlankAtAnyPrecision(t *testing.T) {
	for datatype, want := range map[string]string{"FP16": "003a", "FP32": "0000403f", "FP64": "000000000000e83f", "UINT8": "c0", "INT8": "40"} {
		in := input{Input: runner.Input{Datatype: datatype, Shape: []int64{2}}}
		if got := fmt.Sprintf("%x", in.sample(func(_, _ float32) float32 { return 0.75 })); got != want+want {
			t.Errorf("a light grey in %s is %s", datatype, got)
		}
	}
}
