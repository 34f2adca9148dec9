package station

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/oip"
)

func TestANodeThatIsStillGettingAnImageGetsItUnchangedAfterJudgeReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 3, time.Millisecond, 0)
		original := bytes.Repeat([]byte("0123456"), writeSize)
		var whole atomic.Int64
		for _, m := range b.machines {
			m.sees = func(p oip.Part) {
				if bytes.Equal(p.Images[0].Data, original) {
					whole.Add(1)
				}
			}
		}
		b.machines[0].lag = time.Second
		image := bytes.Clone(original)
		if _, err := b.line.Judge(t.Context(), "A", oip.Bytes(image)); err != nil || whole.Load() != 1 {
			t.Fatalf("%d nodes had the image at the verdict: %v", whole.Load(), err)
		}
		clear(image)
		time.Sleep(2 * time.Second)
		if whole.Load() != 2 {
			t.Error("the slow node did not get the part's own image")
		}
	})
}

type idleJudge struct{}

func (idleJudge) Serving() (string, bool) { return "v1", true }

func (idleJudge) Judge(_ context.Context, part string, _ oip.Tensor) (oip.Verdict, error) {
	return oip.Verdict{Part: part, Version: "v1", Node: "p01/l01/n1"}, nil
}

// BenchmarkUpload times a part's way to a node that does nothing with it, and back.
func BenchmarkUpload(b *testing.B) {
	node := httptest.NewServer(oip.Handler(idleJudge{}))
	defer node.Close()
	line, err := New([]string{node.URL}, Options{Line: "p01/l01"})
	if err != nil {
		b.Fatal(err)
	}
	defer line.Close()
	for _, kB := range []int{1, 150, 5_000, 15_000} {
		image := oip.Bytes(bytes.Repeat([]byte("G"), 1000*kB))
		b.Run(fmt.Sprint(kB, "kB"), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := line.Judge(b.Context(), "A", image); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
