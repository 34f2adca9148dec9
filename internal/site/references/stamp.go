package references

import (
	"context"
	"slices"
	"time"

	"kestrel/internal/plant/reference"
)

// nextStamp dates an import or a removal by a hybrid logical clock, which the nodes keep too. So it is later than every
// edit that this agent or a node that answers has heard of, even on an empty disk and with a wrong wall clock.
func (lib *Library) nextStamp(ctx context.Context) int64 {
	lib.mu.Lock()
	stamp := max(lib.now().UnixNano(), lib.catalog.edited+1)
	lib.mu.Unlock()
	known := slices.Max(append(askNodes[int64](ctx, lib, lib.NodeAddrs(), reference.PathStamp, stamp), 0))
	if known < stamp {
		return stamp
	}
	askNodes[int64](ctx, lib, lib.NodeAddrs(), reference.PathStamp, known+1)
	return known + 1
}

func (lib *Library) now() time.Time {
	if lib.Now == nil {
		return time.Now()
	}
	return lib.Now()
}
