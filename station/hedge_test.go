package station

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/oip"
)

// judge sends each part once the one before has its verdict.
func (b *bench) judge(t *testing.T, parts int) {
	t.Helper()
	for i := range parts {
		if _, err := b.line.Judge(t.Context(), strconv.Itoa(i), oip.Bytes([]byte("x"))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFrozenNodeIsHedgedAndThenAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, Options{Deadline: time.Second, Timeout: time.Minute}, 2, 0, 0)
		var asked atomic.Int64
		b.machines[0].sees = func(oip.Part) { asked.Add(1); <-t.Context().Done() }
		b.judge(t, 20)
		if judged := b.machines[1].judged.Load(); asked.Load() != 1 || judged != 20 {
			t.Errorf("the frozen node got %d parts, and its mate judged %d", asked.Load(), judged)
		}
	})
}

func TestANodeThatAnswersLateIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadline = 400 * time.Millisecond
		b := newBenchWith(t, Options{Deadline: deadline, Timeout: time.Minute}, 3, 0, 0)
		slow := b.machines[0]
		slow.takes = deadline + deadline/8
		b.judge(t, 1)
		time.Sleep(slow.takes)
		b.judge(t, 30)
		b.line.Close()
		if slow.judged.Load() != 1 {
			t.Errorf("the slow node got %d parts", slow.judged.Load())
		}
	})
}

func TestALineThatIsSlowAllOverDoesNotMultiplyItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts = 50
		b := newBenchWith(t, Options{Deadline: 2 * time.Millisecond, Timeout: time.Minute}, 4, 0, 0)
		for _, m := range b.machines {
			m.sees = func(oip.Part) { time.Sleep(20 * time.Millisecond) }
		}
		b.judge(t, parts)
		b.line.Close()
		if b.sent.Load() > parts*3/2 {
			t.Errorf("%d parts took %d requests", parts, b.sent.Load())
		}
	})
}

func TestASlowFrameDoesNotReachTheLastNodeBeforeItsMatesCanWarnIt(t *testing.T) {
	const deadline = 2 * time.Second
	for _, size := range []int{2, 3, 5} {
		synctest.Test(t, func(t *testing.T) {
			b := newBenchWith(t, Options{Deadline: deadline, Timeout: time.Minute}, size, deadline*5/4, 0)
			b.judge(t, 1)
			if want := int64(min(2, size-1)); b.sent.Load() != want {
				t.Errorf("the frame reached %d of %d nodes, want %d", b.sent.Load(), size, want)
			}
		})
	}
}
