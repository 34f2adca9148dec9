package chaos

import (
	"context"
	"time"

	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/platform/clock"
)

// clonedDisk runs a spare from an image of a node's disk, beside the original. Afterwards it does as the runbook says.
var clonedDisk = kind{
	name: "cloned disk", aims: []aim{aNode}, Effect: check.Effect{Down: true, Lossy: true}, begin: blow.runSpare, end: blow.enrolAnew,
}

func (b blow) runSpare() error {
	stop, err := b.Clone(b.ctx, b.target)
	if err != nil {
		return err
	}
	defer stop()
	clock.Sleep(b.ctx, time.Duration(b.random.Int64N(int64(maxAge))))
	return nil
}

// enrolAnew needs HQ and the plant's link, and so may outlast the storm's other faults.
func (b blow) enrolAnew() error {
	if err := lab.Await(b.ctx, patience, func(ctx context.Context) error { return b.Replace(ctx, b.target) }); err != nil {
		return err
	}
	return lab.Await(b.ctx, patience, func(ctx context.Context) error { return b.Start(ctx, b.target) })
}
