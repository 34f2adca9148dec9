package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
)

// kind is a kind of fault.
type kind struct {
	name string
	aims []aim
	check.Effect
	// wires says that it acts on the network, and so can overlap with a fault of the process itself.
	wires, clocks, brief bool
	// frame says that it is sent to a line, whose nodes must be able to warn each other.
	frame      bool
	begin, end func(blow) error
}

// blow is a fault at the moment when it strikes.
type blow struct {
	*lab.Lab
	ctx    context.Context
	target string
	// names is the processes in the target.
	names  []string
	random *rand.Rand
	dice   uint64
	desk   *desk
	// note records a further effect on one process, from began until now.
	note func(name string, effect check.Effect, began time.Duration)
}

var (
	anyOne    = []aim{aReplica, theLeader, anAgent, anAgent, aNode, aNode}
	lossy     = check.Effect{Down: true, Lossy: true}
	oldDisk   = kind{name: "old disk", aims: anyOne, Effect: lossy, begin: all((*lab.Lab).Rewind), end: all((*lab.Lab).Start)}
	emptyDisk = kind{name: "empty disk", aims: anyOne, Effect: lossy, begin: all((*lab.Lab).Wipe), end: all((*lab.Lab).Start)}

	linkCut = kind{name: "link cut", aims: []aim{aPlant}, Effect: check.Effect{CutOff: true}, wires: true, begin: blow.cut, end: blow.heal}
	replay  = kind{name: "replay", aims: []aim{aPlant}, Effect: check.Effect{CutOff: true}, wires: true, begin: blow.replay, end: blow.heal}
)

func kinds() []*kind {
	inPlant := []aim{anAgent, aNode}
	down := check.Effect{Down: true}
	start, resume := all((*lab.Lab).Start), all((*lab.Lab).Resume)
	return []*kind{
		{name: "kill", aims: anyOne, Effect: down, begin: all((*lab.Lab).Kill), end: start},
		{name: "kill", aims: []aim{theLeader, aNode}, Effect: down, begin: all((*lab.Lab).Kill), end: start},
		{name: "kill of many", aims: []aim{aPlant, bothAgents, allOfHQ}, Effect: down, begin: all((*lab.Lab).Kill), end: start},
		{name: "pause", aims: anyOne, Effect: down, begin: all((*lab.Lab).Pause), end: resume},
		{name: "suspend", aims: append(anyOne, aPlant), Effect: down, clocks: true, begin: all((*lab.Lab).Suspend), end: resume},
		{name: "clock step", aims: append(anyOne, aPlant), clocks: true, begin: blow.stepClock, end: blow.resetClock},
		{name: "snapshot", aims: anyOne, Effect: down, brief: true, begin: all((*lab.Lab).Snapshot)},
		&oldDisk,
		{name: "old disk behind a cut", aims: inPlant, Effect: lossy, begin: all((*lab.Lab).Rewind), end: blow.startAlone},
		&emptyDisk,
		{name: "damaged log", aims: anyOne, Effect: lossy, begin: killAndDamage(lab.Logs), end: start},
		{name: "damaged plan", aims: inPlant, Effect: lossy, begin: killAndDamage(lab.SavedPlan), end: start},
		{name: "damaged model", aims: anyOne, Effect: lossy, begin: killAndDamage(lab.Models), end: start},
		{name: "model damaged in use", aims: inPlant, Effect: check.Effect{Lossy: true}, brief: true, begin: func(b blow) error { return b.damage(lab.Models) }},
		{name: "read-only disk", aims: inPlant, Effect: check.Effect{Lossy: true}, begin: blow.restartReadOnly, end: all((*lab.Lab).MakeWritable)},
		{name: "slow frame", aims: []aim{aLine}, frame: true, brief: true, begin: blow.sendSlowFrame},
		{name: "poisonous frame", aims: []aim{aLine}, frame: true, brief: true, begin: blow.sendPoisonousFrame},
		&linkCut, &replay, &coldStart, &clonedDisk, &deposedLeader, &staleReplica,
		{name: "cut of a process", aims: anyOne, wires: true, begin: blow.cut, end: blow.heal},
		{name: "split", aims: []aim{aPlant}, wires: true, begin: blow.split, end: blow.heal},
		{name: "split", aims: []aim{allOfHQ}, wires: true, begin: blow.split, end: blow.heal},
	}
}

func all(do func(*lab.Lab, context.Context, ...string) error) func(blow) error {
	return func(b blow) error { return do(b.Lab, b.ctx, b.names...) }
}

func (b blow) style() lab.Style {
	return pick(b.random, []lab.Style{lab.Blackhole, lab.Blackhole, lab.Reset})
}

func (b blow) cut() error {
	return b.Cut(b.ctx, b.target, pick(b.random, []lab.Direction{lab.Both, lab.ToHQ, lab.ToPlant}), b.style())
}

func (b blow) split() error {
	side := slices.Clone(b.names)
	b.random.Shuffle(len(side), func(i, j int) { side[i], side[j] = side[j], side[i] })
	return b.Split(b.ctx, b.style(), side[:1+b.random.IntN(len(side)-1)]...)
}

// replay waits for the tap to have something to play, which at the start of a run on a slow machine it may not.
func (b blow) replay() error {
	return lab.Await(b.ctx, patience, func(ctx context.Context) error { return b.Replay(ctx, fleet.PlantID(b.target)) })
}

func (b blow) heal() error { return b.Heal(b.ctx, b.target) }

// startAlone gives a machine time to act on what its disk says, before any other can put it right.
func (b blow) startAlone() error {
	if err := errors.Join(b.Cut(b.ctx, b.target, lab.Both, b.style()), b.Start(b.ctx, b.target)); err != nil {
		return err
	}
	clock.Sleep(b.ctx, maxAge/2)
	return b.heal()
}

// restartReadOnly excuses its target only until it has started, since it must then do its work.
func (b blow) restartReadOnly() error {
	defer b.note(b.target, check.Effect{Down: true}, clock.Now())
	return b.RestartReadOnly(b.ctx, b.names...)
}

func (b blow) stepClock() error {
	const day = 24 * time.Hour
	return b.SetClock(b.ctx, pick(b.random, []time.Duration{time.Until(time.Unix(1, 0)), -day, day, -time.Minute, time.Minute}), b.names...)
}

func (b blow) resetClock() error { return b.SetClock(b.ctx, 0, b.names...) }

func killAndDamage(files lab.Files) func(blow) error {
	return func(b blow) error { return errors.Join(b.Kill(b.ctx, b.names...), b.damage(files)) }
}

func (b blow) damage(files lab.Files) error {
	_, err := b.Damage(b.ctx, lab.Harm{Files: files, Truncate: b.random.IntN(2) == 0, Seed: b.random.Uint64()}, b.names...)
	if errors.Is(err, lab.ErrNoFile) {
		return nil // the disk was emptied a moment ago
	}
	return err
}

// storm returns once every fault has come and gone.
func (r *run) storm(ctx context.Context, s storm) error {
	var faults errgroup.Group
	if s.ambush != "" && r.desk.hold(ctx, s.ambush) {
		faults.Go(func() error {
			clock.Sleep(ctx, maxAge+time.Second)
			r.desk.holding.Store(false)
			return nil
		})
	}
	r.desk.stormy.Store(true)
	defer r.desk.stormy.Store(false)
	for _, f := range s.faults {
		faults.Go(func() error {
			clock.Sleep(ctx, f.at)
			if err := r.inflict(ctx, f); err != nil {
				return fmt.Errorf("%s of %s: %w", f.name, f.target, err)
			}
			return nil
		})
	}
	return faults.Wait()
}

// inflict leaves out a fault whose target is in the grip of another, since the end of one would end both.
func (r *run) inflict(ctx context.Context, f fault) (err error) {
	b := blow{Lab: r.lab, ctx: ctx, target: f.target, desk: r.desk, dice: f.dice, random: rand.New(rand.NewPCG(f.dice, 0))}
	if f.target == lab.LeaderName {
		b.target = r.leader(ctx)
	}
	// Until all have joined again, a majority may still lack a log. With an old disk beside them, HQ must then wait for a person.
	if r.hqEmptied && f.Lossy && siteOf(b.target) == string(pki.HQ) {
		if err := r.lab.AwaitReplicas(ctx); err != nil {
			return err
		}
	}
	if b.names, err = r.lab.Resolve(ctx, b.target); err != nil {
		return err
	}
	b.note = func(name string, effect check.Effect, began time.Duration) {
		now := clock.Now()
		r.record.add(check.Event{Fault: &check.Fault{
			Kind: f.name, Targets: []string{name}, Effect: effect, Began: began, InForce: now, Ending: now, Ended: now,
		}})
	}
	claims := b.names
	switch {
	case f.Overloads:
		claims = nil // it can overlap with any other
	case f.wires:
		claims = []string{wiresOf(b.target)}
	case f.frame:
		claims = append(slices.Clone(claims), wiresOf(siteOf(b.target)))
		for _, name := range b.names {
			claims = append(claims, wiresOf(name))
		}
	}
	if f.kind == &coldStart {
		// It ends by healing the plant's link, which would end another cut too.
		claims = append(slices.Clip(claims), "the wires of "+b.target)
	}
	if !r.claim(claims) {
		return nil
	}
	r.count(f.name)
	defer r.release(claims)
	event := check.Fault{Kind: f.name, Targets: b.names, Effect: f.Effect, Began: clock.Now()}
	r.Logf("%10.3f  %s: %s, for %.1f s", event.Began.Seconds(), f.name, b.target, f.lasts.Seconds())
	err = r.aroundKilled(b, f.begin)
	if event.InForce = clock.Now(); f.brief {
		event.InForce, event.Ending = event.Began, event.Began
	} else if err == nil {
		clock.Sleep(ctx, f.lasts)
		event.Ending = clock.Now()
		err = r.aroundKilled(b, f.end)
	}
	event.Ended = clock.Now()
	r.record.add(check.Event{Fault: &event})
	return err
}

func wiresOf(target string) string { return "the wires of " + target }

// leader returns the replica that leads, or the first while none does.
func (r *run) leader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if name, err := r.lab.Leader(ctx); err == nil {
		return name
	}
	return r.processes[0].Name
}

func (r *run) claim(things []string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.ContainsFunc(things, func(thing string) bool { return r.busy[thing] }) {
		return false
	}
	for _, thing := range things {
		r.busy[thing] = true
	}
	return true
}

func (r *run) count(kind string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Faults[kind]++
}

func (r *run) release(things []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, thing := range things {
		delete(r.busy, thing)
	}
}
