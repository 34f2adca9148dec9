package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheGateLooksAfterEachBatchOfLabelsAndAtEachTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		a := newAlarms()
		var looks atomic.Int64
		go a.keepLooking(ctx, func() { looks.Add(1) })
		time.Sleep(tick / 4)
		a.noteLabels()
		if time.Sleep(tick / 4); looks.Load() != 2 {
			t.Errorf("%d looks within half a tick", looks.Load())
		}
		if time.Sleep(tick); looks.Load() != 3 {
			t.Errorf("%d looks after a further tick", looks.Load())
		}
	})
}
