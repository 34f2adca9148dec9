package runtime

import (
	"errors"
	goruntime "runtime"
	"testing"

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

func TestOneRowOfClassesNeedsNoShape(t *testing.T) {
	m, err := LoadCandidate(t.Context(), twoClassFolder(t, "two values"), node)
	if err != nil {
		t.Fatal(err)
	}
	_ = m.Close()
}
