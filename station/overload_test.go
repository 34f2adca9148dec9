package station

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/oip"
)

const perPart = 43 * time.Millisecond

// withModels gives each machine a simulated model, behind a node's own queue.
func (b *bench) withModels(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, runtime.SpecFile), fmt.Appendf(nil, `{"runtime": "sim", "judge_ms": %d}`, perPart.Milliseconds()), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, m := range b.machines {
		var err error
		if m.model, err = runtime.Load(t.Context(), dir, "p01/l01/n1"); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = m.model.Close() })
	}
}

// plainly asks each node once, as a station in another language does. Each part begins with the next node.
func (b *bench) plainly(part int) (err error) {
	for i := range b.machines {
		if _, err = b.machines[(part+i)%len(b.machines)].Inspect(context.Background(), oip.Part{Images: []oip.Tensor{oip.Bytes([]byte("x"))}}); err == nil {
			break
		}
	}
	return err
}

func (b *bench) withTheClient(int) error {
	_, err := b.line.Judge(context.Background(), "A", oip.Bytes([]byte("x")))
	return err
}

// phase is a time in which evenly spaced parts come at a share of the line's capacity.
type phase struct {
	load                  float64
	lasts                 time.Duration
	sent, inTime, refused atomic.Int64
}

func (b *bench) play(ask func(part int) error, phases ...*phase) {
	var parts sync.WaitGroup
	defer parts.Wait()
	for _, p := range phases {
		every := time.Duration(float64(perPart) / p.load / float64(len(b.machines)))
		for part := range int(p.lasts / every) {
			p.sent.Add(1)
			parts.Go(func() {
				began := time.Now()
				if err := ask(part); err != nil {
					p.refused.Add(1)
				} else if time.Since(began) <= b.line.options.Deadline {
					p.inTime.Add(1)
				}
			})
			time.Sleep(every)
		}
	}
}

func TestAnOverloadedLineJudgesItsCapacityInTimeAndRecovers(t *testing.T) {
	for _, size := range []int{1, 2, 3} {
		for _, load := range []float64{1, 1.02, 1.1, 1.3, 1.5, 1.7, 2} {
			for name, ask := range map[string]func(*bench, int) error{"the Go client": (*bench).withTheClient, "a plain one": (*bench).plainly} {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, size, 0, 0)
					b.withModels(t)
					over, after := &phase{load: load, lasts: 20 * time.Second}, &phase{load: 0.86, lasts: 5 * time.Second}
					b.play(func(part int) error { return ask(b, part) }, &phase{load: 0.86, lasts: 2 * time.Second}, over, &phase{load: 0.86, lasts: 2 * time.Second}, after)
					share := float64(over.inTime.Load()) * float64(perPart) / float64(size) / float64(over.lasts)
					t.Logf("%d nodes at %.2f with %s: %.3f of the capacity in time", size, load, name, share)
					if share < 0.9 || after.inTime.Load() < after.sent.Load() {
						t.Errorf("%d nodes at %.2f with %s: afterwards %d of %d parts were in time", size, load, name, after.inTime.Load(), after.sent.Load())
					}
				})
			}
		}
	}
}

func TestLatePartsKeepNoTimelyOneFromItsNodeWhenAnOverloadBegins(t *testing.T) {
	for _, size := range []int{2, 3} {
		// At just twice the capacity, parts come at the very moments at which others end, and the scheduler picks the order.
		for _, load := range []float64{1.7, 1.9, 1.99} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, size, 0, 0)
				b.withModels(t)
				over := &phase{load: load, lasts: 5 * time.Second}
				b.play(b.withTheClient, &phase{load: 0.86, lasts: 2 * time.Second}, over)
				if capacity := int64(size) * int64(over.lasts/perPart); over.inTime.Load() < capacity*9/10 {
					t.Errorf("%d nodes at %.2f judged %d parts in time, of a possible %d", size, load, over.inTime.Load(), capacity)
				}
			})
		}
	}
}

func TestAPartThatWaitsForAGapTurnsNoOthersAwayFromItsNode(t *testing.T) {
	for _, load := range []float64{1.3, 1.5, 1.7, 1.9} {
		synctest.Test(t, func(t *testing.T) {
			const size = 3
			b := newBench(t, size, 0, 0)
			b.withModels(t)
			over := &phase{load: load, lasts: 2 * time.Second}
			b.play(b.withTheClient, &phase{load: 0.86, lasts: 2 * time.Second}, over)
			if capacity := size * int64(over.lasts/perPart); over.inTime.Load() < capacity*93/100 {
				t.Errorf("at %.2f, %d parts were in time, of a possible %d", load, over.inTime.Load(), capacity)
			}
		})
	}
}

// Nodes of release 3 judge parts in their order of arrival, however late.
func TestTheClientKeepsNoLineOverloadedThatRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 2, perPart, 0)
		over, after := &phase{load: 1.72, lasts: 10 * time.Second}, &phase{load: 0.86, lasts: 10 * time.Second}
		b.play(b.withTheClient, over, &phase{load: 0.86, lasts: 20 * time.Second}, after)
		if judged := over.sent.Load() - over.refused.Load(); judged < 400 || after.inTime.Load() < after.sent.Load() {
			t.Errorf("%d parts of the overload were judged, and afterwards %d of %d in time", judged, after.inTime.Load(), after.sent.Load())
		}
	})
}

func TestANodeThatRefusesOnePartForAReasonOfThePartsGetsTheNext(t *testing.T) {
	for cause, wantFirst := range map[error]bool{oip.ErrBusy: true, oip.ErrLineMateMayRead: true, errors.New("swapping"): false} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, 2, time.Millisecond, 0)
			b.machines[0].refusal.Store(&cause)
			b.send(1, 1, 10*time.Millisecond)
			b.machines[0].refusal.Store(nil)
			if b.send(2, 1, 10*time.Millisecond); (b.machines[0].judged.Load() > 0) != wantFirst {
				t.Errorf("after %q, the node judged %d of two parts", cause, b.machines[0].judged.Load())
			}
		})
	}
}
