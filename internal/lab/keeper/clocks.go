package keeper

import (
	"context"
	"errors"
	"time"

	"kestrel/internal/lab/skew"
	"kestrel/internal/platform/clock"
)

// leaveVDSO is time for a thread to finish a reading of the true clock that it had begun.
const leaveVDSO = 20 * time.Millisecond

// shift carries out SetClock or Suspend, which both need the processes to stand still for a moment.
func (f *family) shift(ctx context.Context, order Order) error {
	before := f.Status()
	for _, name := range order.Names {
		one := func(action Action) error { return f.Do(ctx, Order{Action: action, Names: []string{name}}) }
		if err := one(Pause); err != nil {
			return err
		}
		err := f.withChild(name, func(c *child) error {
			if order.Action == SetClock {
				c.Clock = order.Ahead
			}
			return c.setClocks()
		})
		if before[name].State == Running {
			err = errors.Join(err, one(Resume))
		}
		if err != nil {
			return err
		}
	}
	if order.Action == SetClock {
		return nil
	}
	clock.Sleep(ctx, leaveVDSO)
	err := f.Do(ctx, Order{Action: Pause, Names: order.Names})
	for _, name := range order.Names {
		err = errors.Join(err, f.withChild(name, func(c *child) error {
			if c.suspended == 0 {
				c.suspended = clock.Now()
			}
			return nil
		}))
	}
	return err
}

// withChild holds the lock, so that the child's pid cannot pass to a stranger meanwhile.
func (f *family) withChild(name string, do func(*child) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c := f.byName[name]; c != nil && c.State == Paused {
		return do(c)
	}
	return errors.New(name + " does not stand still")
}

// wake takes the time that a suspended child has slept out of its clocks.
func (c *child) wake() error {
	if c.suspended == 0 {
		return nil
	}
	slept := clock.Now() - c.suspended
	c.Clock, c.slept, c.suspended = c.Clock-slept, c.slept+slept, 0
	return c.setClocks()
}

func (c *child) setClocks() error {
	return skew.Set(c.PID, skew.Offsets{Wall: c.Clock, Monotonic: -c.slept})
}
