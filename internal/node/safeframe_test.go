package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/oip"
)

// frailModel dies on every frame.
type frailModel struct{ runtime.Model }

func (frailModel) Judge(context.Context, string, *runtime.Frame) (runtime.Result, error) {
	return runtime.Result{}, runtime.ErrMidPart
}

func (frailModel) Close() error { return nil }

func TestASafeFrameStaysUntilAPartReplacesIt(t *testing.T) {
	s, load := &stream{}, swap.Load{Candidate: true}
	n := &node{streams: map[fleet.ModelName]*stream{load.Model.Name: s}}
	judge := func(image string) {
		o := &opinion{done: make(chan struct{})}
		close(o.done)
		n.keepSafeFrame(&job{Part: oip.Part{Images: []oip.Tensor{{Data: []byte(image)}}}, duty: swap.Duty{Deadline: time.Second}, first: o, given: o})
	}
	judge("before the break")
	for try := range 3 {
		if _, err := n.trySafeFrame(t.Context(), load, frailModel{}); !errors.Is(err, errDiedOnSafeFrame) {
			t.Errorf("load %d ended with %v", try+1, err)
		}
	}
	judge("after the break")
	judge("a further one")
	if len(s.safeFrame) != 1 || string(s.safeFrame[0].Data) != "after the break" {
		t.Errorf("the node keeps %v", s.safeFrame)
	}
}
