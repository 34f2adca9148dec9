package chaos

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"kestrel/internal/lab/check"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// overloadLasts is long enough for a node to fill its queue, and then to find that it will not catch up.
const overloadLasts = 4 * time.Second

var overload = kind{name: "overload", Effect: check.Effect{Overloads: true}, brief: true, begin: blow.overload}

// overloadOfALine has dice of its own, so that the storms which are on record for a seed stay as they are.
func (w *weather) overloadOfALine(random *rand.Rand) fault {
	return fault{kind: &overload, target: pick(random, w.targets[aLine]), at: time.Duration(random.Int64N(int64(stormOnset))), dice: random.Uint64()}
}

// overload sends a line twice the frames that it can judge, as a station does that asks each line mate once.
func (b blow) overload() error {
	_, urls, err := b.cameraPorts()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(b.ctx, overloadLasts)
	defer cancel()
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	var parts sync.WaitGroup
	defer parts.Wait()
	for part := 0; clock.Sleep(ctx, runtime.HeavyFrame/time.Duration(2*len(urls))); part++ {
		request, err := oip.NewRequest(b.part(), oip.Bytes([]byte("H")))
		if err != nil {
			return err
		}
		parts.Go(func() {
			for i := range urls {
				if _, err := request.Send(ctx, transport, urls[(part+i)%len(urls)]); err == nil {
					return
				}
			}
		})
	}
	return nil
}
