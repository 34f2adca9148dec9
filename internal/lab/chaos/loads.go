package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
)

const (
	// oddLine has other hardware than the rest, on which many releases do not load. No wave requires it, so it lags.
	oddLine fleet.Scope = "p03/l02"
	// ordinaryLines covers all others.
	ordinaryLines = "[p01, p02, p03/l01]"

	killingLoad = "killing load"
	failingLoad = "release that one line cannot load"
	// restartPace is how soon a node that a load has killed is started again.
	restartPace = 500 * time.Millisecond
)

// drawLoad decides how a release's load goes on the odd line.
func (r *run) drawLoad(random *rand.Rand) []runtime.Override {
	switch random.IntN(5) {
	case 0, 1:
		return []runtime.Override{{Scope: oddLine, LoadKills: new(true)}}
	case 2, 3:
		r.count(failingLoad)
		return []runtime.Override{{Scope: oddLine, LoadFails: new(true)}}
	}
	return nil
}

// restartKilled does what systemd does for the nodes that a load has killed.
//
// Only one at a time goes into the record as a fault, so line mates that die together are no excuse for an empty line.
func (r *run) restartKilled(ctx context.Context) error {
	alive := map[string]time.Duration{}
	for ; ctx.Err() == nil; clock.Sleep(ctx, restartPace) {
		looked := clock.Now()
		dead := r.killedNodes(ctx)
		for _, node := range r.lab.Nodes(oddLine) {
			if !slices.Contains(dead, string(node)) {
				alive[string(node)] = looked
			}
		}
		excused := false
		for _, name := range dead {
			if r.restart(ctx, name) && !excused {
				excused = true
				now := clock.Now()
				r.record.add(check.Event{Fault: &check.Fault{
					Kind: killingLoad, Targets: []string{name}, Effect: check.Effect{Down: true},
					Began: alive[name], InForce: now, Ending: now, Ended: now,
				}})
			}
		}
	}
	return nil
}

// restart starts a dead node unless a fault is keeping it down, and reports whether it did.
func (r *run) restart(ctx context.Context, name string) bool {
	if !r.claim([]string{name}) {
		return false
	}
	defer r.release([]string{name})
	if !slices.Contains(r.killedNodes(ctx), name) {
		return false // a fault had it, and has just ended
	}
	r.count(killingLoad)
	_ = r.lab.Start(ctx, name) // it may be dead again before the lab has seen it listen
	return true
}

// killedNodes returns the odd line's nodes that are not running.
func (r *run) killedNodes(ctx context.Context) (names []string) {
	status, _ := r.lab.Status(ctx) // without one, the next look finds them
	for _, p := range status.Processes {
		if oddLine.Covers(p.Name) && p.State == keeper.Stopped {
			names = append(names, p.Name)
		}
	}
	return names
}

// aroundKilled begins or ends a fault. If that fails because a load has killed one of its targets, it goes on with the others.
func (r *run) aroundKilled(b blow, act func(blow) error) error {
	for {
		err := act(b)
		if err == nil {
			return nil
		}
		dead := r.killedNodes(b.ctx)
		others := slices.DeleteFunc(slices.Clone(b.names), func(name string) bool { return slices.Contains(dead, name) })
		switch len(others) {
		case len(b.names):
			return err
		case 0:
			r.Logf("%s is dead, so its fault goes on in spite of: %v", b.target, err)
			return nil
		}
		b.names = others
	}
}
