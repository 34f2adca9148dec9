package e2e

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/lab/virtual"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// cameras is the record of all that a rig's stations and quality labs sent and got back.
type cameras struct {
	// stop ends the traffic, once the parts that are under way have their verdicts.
	stop func() error

	mu       sync.Mutex
	attempts []traffic.Attempt
	parts    []traffic.Part
	labels   []traffic.Labels
	outages  []*outage
	// slow holds the parts for which a station gave up waiting for a node.
	slow map[string]bool
}

// outage is a time in which the lines of a scope may stall. It is open while to is zero.
type outage struct {
	scope    fleet.Scope
	from, to time.Duration
}

// startCameras sends far more defects and quicker labels than a real plant has, so that gates decide in seconds.
func (r *rig) startCameras() {
	r.t.Helper()
	options := r.Traffic()
	options.DefectRate = 0.4
	options.Rejects = traffic.Labelling{Share: 1, Delay: 200 * time.Millisecond}
	options.Passes = traffic.Labelling{Share: 1, Delay: 200 * time.Millisecond}
	if r.setup.traffic != nil {
		r.setup.traffic(&options)
	}
	r.Verdicts, r.cameras = check.NewVerdicts(), &cameras{slow: map[string]bool{}}
	r.Verdicts.Publish(lab.FirstVersion, seeded(*cmp.Or(r.setup.first, &firstModel), lab.FirstVersion))
	r.Verdicts.Allow(lab.FirstVersion, 1)

	ctx, cancel := context.WithCancel(context.Background())
	var running errgroup.Group
	hangs := traffic.NewHangs()
	if virtual.Current() == nil {
		hangs.Holds = r.partWaitsIn // in virtual time no thread stands still, so no node is excused
	}
	running.Go(func() error { return hangs.Watch(ctx, options.Plants) })
	running.Go(func() error {
		return traffic.Run(ctx, options, r.cameras.observer(r.Verdicts.Observer()), hangs.Observer())
	})
	r.cameras.stop = sync.OnceValue(func() error {
		cancel()
		return running.Wait()
	})
	r.t.Cleanup(func() {
		must(r.t, r.cameras.stop())
		_, err := r.Verdicts.Finish()
		must(r.t, err)
	})
	r.awaitParts(fleet.Everything, 1)
}

// observer records everything, and hides from the checker the stalls that a test has allowed and those that are only
// slowness. So a stall is a part that every node of its line refused, and a node that hangs is left to traffic.Hangs.
func (c *cameras) observer(checker traffic.Observer) traffic.Observer {
	return traffic.Observer{
		Attempt: func(a traffic.Attempt) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.attempts = append(c.attempts, a)
			if traffic.TimedOut(a.Error) {
				c.slow[a.Part] = true
			}
			checker.Attempt(a)
		},
		Part: func(p traffic.Part) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.parts = append(c.parts, p)
			allowed := slices.ContainsFunc(c.outages, func(o *outage) bool {
				return o.scope.Covers(string(p.Line)) && p.Done >= o.from && (o.to == 0 || p.Due <= o.to)
			})
			if !allowed && !c.slow[p.ID] && !traffic.TimedOut(p.Error) {
				if p.Error != "" {
					p.Error += c.tried(p)
				}
				checker.Part(p)
			}
		},
		Labels: func(l traffic.Labels) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.labels = append(c.labels, l)
		},
	}
}

// tried lists the requests for a part, which tell an empty line from a station that gave up too soon.
func (c *cameras) tried(p traffic.Part) (list string) {
	for _, a := range c.attempts {
		if a.Part == p.ID {
			list += fmt.Sprintf("\n  %s, from %v to %v after it was due: %s", a.Node, a.Sent-p.Due, a.Received-p.Due, a.Error)
		}
	}
	return list
}

// allowStall lets the scope's lines stall, as they must when the test takes all their nodes, until end is called.
func (r *rig) allowStall(scope fleet.Scope) (end func()) {
	o := &outage{scope: scope, from: clock.Now()}
	r.cameras.mu.Lock()
	defer r.cameras.mu.Unlock()
	r.cameras.outages = append(r.cameras.outages, o)
	return func() {
		r.cameras.mu.Lock()
		defer r.cameras.mu.Unlock()
		o.to = clock.Now()
	}
}

// verdicts returns the verdicts of the scope's nodes on the parts that were sent at or after since, a reading of clock.Now.
func (r *rig) verdicts(scope fleet.Scope, since time.Duration) []traffic.Attempt {
	r.cameras.mu.Lock()
	defer r.cameras.mu.Unlock()
	var found []traffic.Attempt
	for _, a := range r.cameras.attempts {
		if a.Error == "" && a.Sent >= since && scope.Covers(string(a.Node)) {
			found = append(found, a)
		}
	}
	return found
}

// awaitParts waits until the scope has judged n more parts, and returns their verdicts.
func (r *rig) awaitParts(scope fleet.Scope, n int) (found []traffic.Attempt) {
	r.t.Helper()
	since := clock.Now()
	r.await(func() error {
		if found = r.verdicts(scope, since); len(found) < n {
			return fmt.Errorf("%s has judged %d of %d parts", scope, len(found), n)
		}
		return nil
	})
	return found
}

// awaitWithin waits until check passes, and fails if the line has judged more than most parts by then. It is for a gate,
// which decides on counts.
func (r *rig) awaitWithin(line fleet.Scope, most int, check func() error) {
	r.t.Helper()
	for since := clock.Now(); ; r.awaitParts(line, 20) {
		judged, err := len(r.verdicts(line, since)), check()
		if err == nil {
			return
		}
		if judged > most {
			r.t.Fatalf("after %d parts on %s: %v", judged, line, err)
		}
	}
}

// awaitServing waits until each node in the scope stamps a new part with the version.
func (r *rig) awaitServing(scope fleet.Scope, version plan.Version) {
	r.t.Helper()
	r.awaitStamp(scope, version, 0)
}

// awaitStamp is awaitServing at the epoch or a later one. For the epoch of a view, that of the plant's plan in it will do.
func (r *rig) awaitStamp(scope fleet.Scope, version plan.Version, epoch plan.Epoch) {
	r.t.Helper()
	since := clock.Now()
	r.await(func() error {
		latest := map[fleet.NodeID]traffic.Verdict{}
		for _, a := range r.verdicts(scope, since) {
			latest[a.Node] = a.Verdict
		}
		for _, node := range r.Nodes(scope) {
			due := epoch
			if s, viewed := r.views.Load(epoch); viewed {
				due = planEpoch(s.(api.FleetView), node.Plant())
			}
			if v := latest[node]; v.Version != version || v.Epoch < due {
				return fmt.Errorf("%s stamps %q at epoch %d, want %s at %d or later", node, v.Version, v.Epoch, version, due)
			}
		}
		return nil
	})
	r.step("%s serves %s", scope, version)
}

// neverServed fails if a node in the scope has stamped the version on a part that was sent at or after since.
func (r *rig) neverServed(scope fleet.Scope, version plan.Version, since time.Duration) {
	r.t.Helper()
	for _, a := range r.verdicts(scope, since) {
		if a.Version == version {
			r.t.Fatalf("%s stamped part %s with %s at epoch %d", a.Node, a.Part, version, a.Epoch)
		}
	}
}
