// Package mqtt tells a plant's own systems how its lines are, through their MQTT broker, and takes their announcements of
// changeovers. It only reads the agent's state, so no part, plan or report ever waits for the broker.
//
// Both agents write to the same topics. Each subscribes to them too, and publishes only what the broker lacks.
package mqtt

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
	"kestrel/internal/site/announce"
)

const (
	// tick is how often the agent looks at its lines.
	tick = 250 * time.Millisecond
	// heartbeat is how often a message about the present is repeated, and lifetime for how long the broker retains it.
	heartbeat = 10 * time.Second
	lifetime  = 3 * heartbeat
	// skew is by how much two sound agents may differ in when they learn of something.
	skew = 5 * time.Second

	fileFormat = 1
)

// Options configure a Publisher.
type Options struct {
	config.MQTT
	// Dir is a folder for the publisher alone.
	Dir  string
	Self pki.Name
	// Lines describes each of the plant's lines.
	Lines func() []Status
	// Prepare asks the nodes after one of the Announcements.
	Announcements *announce.Lists
	Prepare       func(context.Context, api.Prepare) (api.Preparation, error)
	Records       Records
}

// Publisher is one site agent's client of the broker.
type Publisher struct {
	Options
	// unsaved counts the changes to the log of alarms.
	unsaved watch.Value[uint64]
	// feed belongs to the one session that runs.
	feed feed

	// mu is never held across I/O. It also guards the sessions' state.
	mu     sync.Mutex
	lines  []Status
	alarms alarmLog
	sent   spans
	// looked is when lines was set, and awake since when the agent has run without a pause.
	looked, awake time.Duration
	// troubles has the last error of each job that is failing.
	troubles map[string]string
}

// Open reads what the agent has yet to publish. It fails only on the files of a later release.
func Open(o Options) (*Publisher, error) {
	p := &Publisher{Options: o, troubles: map[string]string{}}
	p.alarms = alarmLog{
		heardHere: map[fleet.LineID]time.Duration{}, heardThere: map[fleet.LineID]time.Duration{},
		saidThere: map[fleet.LineID]Status{}, headcounts: map[fleet.LineID]headcount{},
	}
	if err := errors.Join(p.load(alarmsFile, &p.alarms.entries), p.load(feedFile, &p.feed)); err != nil {
		return nil, err
	}
	p.openFeed()
	return p, nil
}

func (p *Publisher) load(name string, v any) error {
	err := durable.Load(filepath.Join(p.Dir, name), fileFormat, v)
	if errors.Is(err, durable.ErrNewerFormat) {
		return err
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("only the other agent can still publish what was waiting for the MQTT broker", "error", err)
	}
	return nil
}

func (p *Publisher) save(name string, v any) error {
	err := durable.Save(filepath.Join(p.Dir, name), fileFormat, v)
	p.note("save its "+name+" for", err)
	return err
}

// Run publishes until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	p.look()
	workers.Go(func() {
		for clock.Sleep(ctx, tick) {
			p.look()
		}
	})
	workers.Go(func() { p.unsaved.Follow(ctx, p.saveAlarms) })
	for running := true; running; running = clock.Sleep(ctx, time.Second) {
		if err := p.runSession(ctx); ctx.Err() == nil {
			p.note(jobConnect, err)
		}
	}
}

func (p *Publisher) look() {
	lines, now := p.Lines(), clock.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.looked > 0 && now-p.looked > heartbeat {
		p.awake = now
	}
	p.lines, p.looked = lines, now
	p.alarms.observe(now, wallTime(), p.Self, lines)
	p.unsaved.Set(p.alarms.changes)
}

func (p *Publisher) saveAlarms(ctx context.Context, changes uint64) {
	p.mu.Lock()
	entries := slices.Clone(p.alarms.entries)
	p.mu.Unlock()
	for due := changes > 0; due; {
		due = p.save(alarmsFile, entries) != nil && clock.Sleep(ctx, time.Second)
	}
}

// note records how a job has gone. Its name fits between "cannot" and "the MQTT broker".
func (p *Publisher) note(job string, err error) {
	p.mu.Lock()
	_, failing := p.troubles[job]
	delete(p.troubles, job)
	if err != nil {
		p.troubles[job] = "it cannot " + job + " the MQTT broker: " + err.Error()
	}
	p.mu.Unlock()
	switch {
	case err != nil && !failing:
		slog.Warn("cannot "+job+" the MQTT broker", "broker", p.Broker, "error", err)
	case err == nil && failing:
		slog.Info("can "+job+" the MQTT broker again", "broker", p.Broker)
	}
}

// Warnings says why the plant's systems are not hearing this agent. A nil Publisher has none.
func (p *Publisher) Warnings() []api.Warning {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.troubles) == 0 {
		return nil
	}
	reason := strings.Join(slices.Sorted(maps.Values(p.troubles)), "; ")
	return []api.Warning{{Obstacle: api.Obstacle{Scope: fleet.Scope(p.Self.ID), Reason: reason}, Kind: api.WarningMQTT}}
}

func wallTime() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// lineTopic returns a line's topic, without the levels that all of the plant's share.
func lineTopic(line fleet.LineID, leaf string) string {
	_, name, _ := strings.Cut(string(line), "/")
	return "lines/" + name + "/" + leaf
}
