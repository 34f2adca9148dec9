package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

const (
	// treeModelSize and treeLANCap make p01 pass a model down a tree, of which slowFeeder is at the top.
	treeModelSize = 12_000_000
	treeLANCap    = "100Mbps"
	slowFeeder    = "p01/l01/n1"
	// pairLine and roomyCell have a fallback loaded on each node.
	pairLine fleet.LineID = "p01/l01"
	// goalLimit is many times what any goal takes, and less than a node would need behind the slow disk.
	goalLimit = 2 * time.Minute
	// A throttled process runs for throttledFor in each throttlePeriod.
	throttledFor, throttlePeriod = 50 * time.Millisecond, 400 * time.Millisecond
)

// slowDown ships a version past slow machines, and then lets it meet an overload, grow and slow down.
func (r *run) slowDown(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.Seed, 3))
	next, err := r.desk.newReleaseOf(treeModelSize, "", goodRecall, nil, []check.Wave{{On: fleet.Everything, FallbackKeepers: oddLine}})
	if err != nil {
		return err
	}
	r.desk.lanCap.Store(true)
	if err := errors.Join(r.desk.insist(ctx, api.ActionApplyFleet, release{}), r.desk.insist(ctx, api.ActionPublish, next)); err != nil {
		return err
	}
	var both errgroup.Group
	started := make(chan struct{})
	both.Go(func() error { return r.slowTheDelivery(ctx, random, next.Version, started) })
	both.Go(func() error {
		<-started
		return r.desk.shipLast(ctx, next)
	})
	if err := errors.Join(both.Wait(), r.awaitFallbacks(ctx, next.Version)); err != nil {
		return err
	}
	both.Go(func() error { return r.growModel(ctx, next.Version) })
	both.Go(func() error { return r.overloadAndSlowModel(ctx, random, next.Version) })
	r.desk.lanCap.Store(false)
	if err := errors.Join(both.Wait(), r.desk.insist(ctx, api.ActionApplyFleet, release{})); err != nil {
		return err
	}
	return r.converge(ctx)
}

// slowTheDelivery keeps a feeder's disk slow, and an agent, a replica and a node throttled, until p01's other nodes serve the version.
func (r *run) slowTheDelivery(ctx context.Context, random *rand.Rand, v plan.Version, started chan<- struct{}) error {
	throttled := []string{pick(random, []string{"p01/site/1", "p01/site/2"}), r.processes[random.IntN(r.result.Replicas)].Name, string(oddLine) + "/n1"}
	r.Logf("%s goes out while the disk of %s is slow, and %v are throttled", v, slowFeeder, throttled)
	mend, err := r.lab.HarmDisk(ctx, lab.SlowDisk, slowFeeder)
	switch {
	case err == nil:
		defer mend()
		r.count("slow disk")
	case errors.Is(err, lab.ErrNoTracer):
		r.Logf("the slow disk is left out: %v", err)
	default:
		close(started)
		return err
	}
	end := r.lab.Throttle(ctx, throttledFor, throttlePeriod, throttled...)
	r.count("throttling")
	close(started)
	sound := slices.DeleteFunc(r.lab.Nodes("p01"), func(n fleet.NodeID) bool { return n == slowFeeder })
	r.pursue(ctx, check.BesideSlowMachines, sound, v, verdictDeadline)
	return end()
}

// awaitFallbacks waits until the lines whose models are to fail serve the version, and have another loaded.
func (r *run) awaitFallbacks(ctx context.Context, v plan.Version) error {
	return r.lab.AwaitFleet(ctx, patience, func(view api.FleetView) error {
		for _, n := range view.Nodes {
			if line := n.ID.Line(); (line == pairLine || line == roomyCell) && (n.Version != v || n.Second == "") {
				return errors.New(string(n.ID) + " has no fallback beside " + string(v))
			}
		}
		return nil
	})
}

// overloadAndSlowModel first overloads a line whose nodes are throttled. Then its models slow down until they are loaded again.
func (r *run) overloadAndSlowModel(ctx context.Context, random *rand.Rand, v plan.Version) error {
	nodes := r.lab.Nodes(fleet.Scope(pairLine))
	end := r.lab.Throttle(ctx, throttlePeriod/2, throttlePeriod, string(pairLine))
	if err := errors.Join(r.inflict(ctx, fault{kind: &overload, target: string(pairLine), dice: random.Uint64()}), end()); err != nil {
		return err
	}
	r.pursue(ctx, check.AfterOverload, nodes, v, verdictDeadline)

	// The line has no time for its parts until its nodes have found that out, and their fallbacks then stand in.
	defer r.modelFails("model that slows down", nodes, check.Effect{Overloads: true, Unloads: true})()
	if err := r.judgeOnEach(ctx, nodes, "L"+string(v), 1); err != nil {
		return err
	}
	r.pursue(ctx, check.AfterSlowingDown, nodes, v, runtime.LeakyFrame)
	return nil
}

// growModel has the models of a line's nodes die together some parts after a frame, as when the kernel kills them. That
// excuses no part.
func (r *run) growModel(ctx context.Context, v plan.Version) error {
	nodes := r.lab.Nodes(fleet.Scope(roomyCell))
	defer r.modelFails("model that grows", nodes, check.Effect{Unloads: true})()
	if err := errors.Join(r.judgeOnEach(ctx, nodes, "M"+string(v), 1), r.judgeOnEach(ctx, nodes, "G", runtime.GrowsFor)); err != nil {
		return err
	}
	r.pursue(ctx, check.AfterGrowing, nodes, v, verdictDeadline)
	return nil
}

// modelFails begins a fault of the nodes' models, and records it at its end.
func (r *run) modelFails(kind string, nodes []fleet.NodeID, effect check.Effect) (end func()) {
	r.count(kind)
	f := check.Fault{Kind: kind, Effect: effect, Began: clock.Now(), InForce: clock.Now()}
	for _, id := range nodes {
		f.Targets = append(f.Targets, string(id))
	}
	r.Logf("%10.3f  %s: %v", f.Began.Seconds(), kind, nodes)
	return func() {
		f.Ending, f.Ended = clock.Now(), clock.Now()
		r.record.add(check.Event{Fault: &f})
	}
}

// judgeOnEach has each node judge so many frames.
func (r *run) judgeOnEach(ctx context.Context, nodes []fleet.NodeID, frame string, count int) error {
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	b := blow{random: rand.New(rand.NewPCG(r.Seed, uint64(clock.Now())))}
	var all errgroup.Group
	for _, p := range r.processes {
		if !slices.Contains(nodes, fleet.NodeID(p.Name)) {
			continue
		}
		for range count {
			request, err := oip.NewRequest(b.part(), oip.Bytes([]byte(frame)))
			if err != nil {
				return err
			}
			all.Go(func() error {
				return lab.Await(ctx, patience, func(ctx context.Context) error {
					_, err := request.Send(ctx, transport, p.URL)
					return err
				})
			})
		}
	}
	return all.Wait()
}

// pursue records a goal, and waits until it is reached or its time is up.
func (r *run) pursue(ctx context.Context, kind check.GoalKind, nodes []fleet.NodeID, v plan.Version, under time.Duration) {
	goal := check.Goal{Kind: kind, Nodes: nodes, Version: v, Under: under, From: clock.Now(), Limit: goalLimit}
	goal.AnyOne = kind == check.AfterSlowingDown
	r.record.add(check.Event{Goal: &goal})
	r.mu.Lock()
	r.goals = append(r.goals, goal)
	r.mu.Unlock()
	if err := lab.Await(ctx, goalLimit, func(context.Context) error { return r.record.Reached(goal) }); err != nil {
		r.Logf("%v", err) // the check finds that too
	} else {
		r.Logf("%s, the nodes needed %.1f s", kind, (clock.Now() - goal.From).Seconds())
	}
}
