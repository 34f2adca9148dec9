package runtime

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	goruntime "runtime"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/node/runtime/supervisor"
	"kestrel/runner"
)

// loadInStep loads the fake, which takes numbers only if they are offered.
func loadInStep(t *testing.T, numbered bool) Model {
	t.Helper()
	if !numbered && goruntime.GOOS != "linux" {
		t.Skip("only Linux says whether a runner has read a request")
	}
	dir := fakeFolder(t, "")
	s, err := readSpec(dir + "/" + SpecFile)
	program, missing := supervisor.Find("fake")
	if err = errors.Join(err, missing); err != nil {
		t.Fatal(err)
	}
	e := s.(*childSpec).on(node)
	e.order.Numbered = numbered
	c, err := startChild(t.Context(), supervisor.Command{Program: program, Dir: dir, OneSize: true}, e)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	if c.process.Loaded.Numbered != numbered {
		t.Fatalf("the runner said %+v", c.process.Loaded)
	}
	return c
}

// Each fault repeats a reject, which must not become the verdict on the good part that follows.
func TestAnExtraReplyIsNoPartsVerdict(t *testing.T) {
	for _, numbered := range []bool{true, false} {
		for _, fault := range []float32{answersTwice, answersAgainSoon, answersAgainLater, refusesAndAnswers, refusesAndSoonAnswers} {
			m := loadInStep(t, numbered)
			if got, err := m.Judge(t.Context(), "A", NewFrame(floats(0))); err != nil || got.Reject {
				t.Fatalf("numbered %t: got %+v, %v", numbered, got, err)
			}
			_, _ = m.Judge(t.Context(), "B", NewFrame(floats(fault)))
			if got, err := m.Judge(t.Context(), "C", NewFrame(floats(0))); !errors.Is(err, ErrCrashed) || !errors.Is(m.Wait(), runner.ErrOutOfStep) {
				t.Errorf("numbered %t, fault %v: the next part got %+v, %v", numbered, fault, got, err)
			} else if !numbered && (fault == answersTwice || fault == answersAgainSoon) && errors.Is(err, ErrMidPart) {
				t.Errorf("numbered %t, fault %v: the next part is blamed: %v", numbered, fault, err)
			}
		}
	}
}

func TestARunnerThatTakesNoNumbersJudgesAndRefusesPartAfterPart(t *testing.T) {
	m := loadInStep(t, false)
	if err := m.Objection(); err != nil {
		t.Error(err)
	}
	for i := range 30 {
		score := []float32{0, 1, refuses}[i%3]
		got, err := m.Judge(t.Context(), "A", NewFrame(floats(score)))
		if (err != nil) != (score == refuses) || errors.Is(err, ErrCrashed) || err == nil && got.Score != score {
			t.Fatalf("part %d got %+v, %v", i, got, err)
		}
	}
	if _, err := m.Judge(t.Context(), "B", NewFrame(floats(crashes))); !errors.Is(err, ErrMidPart) {
		t.Errorf("a crash gave %v", err)
	}
}

// serveUnnumbered is a runner that takes no numbers, and reads its socket in some way. Every score is 1.
func serveUnnumbered(habit string) {
	socket, length := os.NewFile(runner.Socket, "socket"), make([]byte, 4)
	read := func(into []byte) {
		if _, err := io.ReadFull(socket, into); err != nil {
			os.Exit(0)
		}
	}
	read(length)
	read(make([]byte, binary.LittleEndian.Uint32(length)))
	_ = runner.WriteFrame(socket, []byte{0})
	message := make([]byte, 8)
	if habit == "ahead" {
		read(length)
	}
	for {
		for waiting := -1; habit == "whole messages" && waiting != 0 && waiting < len(message); time.Sleep(time.Millisecond) {
			waiting, _, _ = syscall.Recvfrom(runner.Socket, message, syscall.MSG_PEEK)
		}
		read(message)           // ahead, this is a part and the length of the next
		time.Sleep(time.Second) // the model's work, which even a starved node has time to watch
		_, _ = socket.WriteString(replyOfOne)
	}
}

func TestARunnerWhoseRepliesNothingTiesToTheirPartsIsObjectedTo(t *testing.T) {
	for habit, sound := range map[string]bool{"in turn": goruntime.GOOS == "linux", "ahead": false, "whole messages": false} {
		t.Setenv("FAKE_READS", habit)
		if objection := load(t, fakeFolder(t, ""), node).Objection(); !sound {
			wantError(t, objection, "does not number its replies")
		} else if objection != nil {
			t.Errorf("%s: %v", habit, objection)
		}
	}
}

func TestAnObjectionRefusesOnlyACandidate(t *testing.T) {
	for dir, want := range map[string]string{
		fakeFolder(t, "objects"):    "it is in training mode",
		twoClassFolder(t, "planes"): "nothing shows that the output has its classes last",
	} {
		_, err := LoadCandidate(t.Context(), dir, node)
		if wantError(t, err, want); !ended(fakePID(t, dir)) {
			t.Errorf("%s: the runner lives on", want)
		}
		m := load(t, dir, node)
		wantError(t, m.Objection(), want)
		if _, err := m.Judge(t.Context(), "A", NewFrame(floats(0))); err != nil {
			t.Error(err)
		}
	}
}

func TestOneRowOfClassesNeedsNoShapeInAVersionThatHasServed(t *testing.T) {
	if objection := load(t, twoClassFolder(t, "two values"), node).Objection(); objection != nil {
		t.Error(objection)
	}
}

// Two values may be a row of classes, or a map of two cells.
func TestACandidateWithClassesNeedsItsOutputsShape(t *testing.T) {
	_, err := LoadCandidate(t.Context(), twoClassFolder(t, "two values"), node)
	if wantError(t, err, "needs a runner of protocol 2"); err != nil {
		wantError(t, errors.New(QuoteLoadError(err)), "protocol 2")
	}
}

// This runner passes the warm-up's test, and could still read ahead later.
func TestACandidateNeedsARunnerThatNumbersItsReplies(t *testing.T) {
	t.Setenv("FAKE_READS", "in turn")
	_, err := LoadCandidate(t.Context(), fakeFolder(t, ""), node)
	wantError(t, err, "does not number its replies")
}

func TestACandidateWithOneValueNeedsNoShape(t *testing.T) {
	m, err := LoadCandidate(t.Context(), folder(t, `{"runtime": "fake", "file": "pid",
		"input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", "index": 0, "reject_above": 0.5}}`), node)
	if err != nil {
		t.Fatal(err)
	}
	_ = m.Close()
}

// A detector may find nothing in the warm-up's noise.
func TestACandidateWithNoValuesNeedsItsOutputsShape(t *testing.T) {
	m, err := LoadCandidate(t.Context(), folder(t, `{"runtime": "fake", "file": "pid", "options": {"load": "no values"},
		"input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", "reduce": "max", "classes": ["scratch", "pit"], "reject_above": 0.5}}`), node)
	if wantError(t, err, "needs a runner of protocol 2"); err == nil {
		_ = m.Close()
	}
}
