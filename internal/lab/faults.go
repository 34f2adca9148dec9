package lab

import (
	"cmp"
	"context"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/keeper"
)

// LeaderName stands for the replica that leads HQ at the moment of the call.
const LeaderName = "hq/leader"

// Resolve returns the processes that the targets name. A target is a process, LeaderName, or a scope
// such as "hq", "p01", "p01/site" or "p01/l01" for all processes in it.
func (l *Lab) Resolve(ctx context.Context, targets ...string) ([]string, error) {
	machines, err := l.resolve(ctx, targets)
	return names(machines), err
}

func (l *Lab) resolve(ctx context.Context, targets []string) ([]machine, error) {
	if err := l.checkRunning(); err != nil {
		return nil, err
	}
	var found []machine
	all := l.layout.machines()
	for _, target := range targets {
		scope, err := l.scope(ctx, all, target)
		if err != nil {
			return nil, err
		}
		for _, m := range all {
			if scope.Covers(m.Name.ID) {
				found = append(found, m)
			}
		}
	}
	return found, nil
}

// scope turns a target into a scope that holds at least one process.
func (l *Lab) scope(ctx context.Context, all []machine, target string) (fleet.Scope, error) {
	if target == LeaderName {
		leader, err := l.Leader(ctx)
		return fleet.Scope(leader), err
	}
	if !slices.ContainsFunc(all, func(m machine) bool { return fleet.Scope(target).Covers(m.Name.ID) }) {
		return "", BadInput("the lab has nothing called %.80q: names look like hq/1, %s or %s", target, LeaderName, all[len(all)-1].Name)
	}
	return fleet.Scope(target), nil
}

// Kill ends the processes with SIGKILL, and returns once they are gone.
func (l *Lab) Kill(ctx context.Context, targets ...string) error {
	return l.signal(ctx, keeper.Order{Action: keeper.Kill}, targets)
}

// Pause freezes the processes, and returns once they stand still. Their ports stay open, and answer nothing.
func (l *Lab) Pause(ctx context.Context, targets ...string) error {
	return l.signal(ctx, keeper.Order{Action: keeper.Pause}, targets)
}

// Resume lets paused processes go on.
func (l *Lab) Resume(ctx context.Context, targets ...string) error {
	return l.signal(ctx, keeper.Order{Action: keeper.Resume}, targets)
}

// Strike kills or pauses the processes and does not wait for the effect, so that the caller can act in the same instant.
func (l *Lab) Strike(ctx context.Context, action keeper.Action, targets ...string) error {
	return l.signal(ctx, keeper.Order{Action: action, NoWait: true}, targets)
}

func (l *Lab) signal(ctx context.Context, order keeper.Order, targets []string) (err error) {
	if order.Names, err = l.Resolve(ctx, targets...); err != nil {
		return err
	}
	return l.keeper().Do(ctx, order)
}

// Start starts those of the processes that are not running, on their old ports, and returns once they listen.
func (l *Lab) Start(ctx context.Context, targets ...string) error {
	machines, err := l.resolve(ctx, targets)
	if err != nil {
		return err
	}
	return l.start(ctx, machines)
}

func (l *Lab) start(ctx context.Context, machines []machine) error {
	return l.launch(ctx, names(machines), each(machines, func(m machine) string { return cmp.Or(m.Camera, m.Addr) }))
}
