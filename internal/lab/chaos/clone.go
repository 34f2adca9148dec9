package chaos

import (
	"context"
	"time"

	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/platform/clock"
)

// clonedDisk runs a spare from an image of a node's disk, beside the original. Afterwards it does as the runbook says.
// The original is stopped before the fault is in force, since the checks take a verdict after that for the node's return.
var clonedDisk = kind{
	name: "cloned disk", aims: []aim{aNode}, Effect: check.Effect{Down: true, Lossy: true}, begin: blow.cloneAndRevoke, end: blow.enrolAnew,
}

// cloneAndRevoke needs HQ and the plant's link, and so may outlast the storm's other faults.
func (b blow) cloneAndRevoke() error {
	linger := func() { clock.Sleep(b.ctx, time.Duration(b.random.Int64N(int64(maxAge)))) }
	stop, err := b.Clone(b.ctx, b.target)
	if err != nil {
		return err
	}
	linger()
	stop()
	linger()
	return lab.Await(b.ctx, patience, func(ctx context.Context) error { return b.Replace(ctx, b.target) })
}

func (b blow) enrolAnew() error {
	return lab.Await(b.ctx, patience, func(ctx context.Context) error { return b.Start(ctx, b.target) })
}
