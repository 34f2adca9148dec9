package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

const (
	// watchLead is how long before a command its round's late parts begin to count.
	watchLead = 500 * time.Millisecond
	// stallAfter is how long a line may go with no verdict in time before it counts as stalled.
	stallAfter   = 500 * time.Millisecond
	progressPace = 10 * time.Second
)

// cameras sums up what one plant's stations see in each round.
type cameras struct {
	*host
	mu   sync.Mutex
	seen []plantRound
	// serving has each node's latest stamp.
	serving map[fleet.NodeID]plan.Version
	lines   map[fleet.LineID]*lineState
}

// lineState says when a line last got a verdict, and one in time.
type lineState struct {
	judged, inTime time.Duration
	stalled        bool
}

func (h *host) newCameras() *cameras {
	return &cameras{host: h, seen: make([]plantRound, len(h.rounds)), serving: map[fleet.NodeID]plan.Version{}, lines: map[fleet.LineID]*lineState{}}
}

// watchLines sends parts and labels to all of a plant's lines from the start to the end of the last round.
func (h *host) watchLines(ctx context.Context, p plant, seen *results) error {
	options, err := h.trafficFor(ctx, p)
	if err != nil {
		return err
	}
	c, verdicts, meter := h.newCameras(), h.newChecker(), &traffic.Meter{}
	h.clock.sleepUntil(ctx, 0)
	running, stop := context.WithCancel(ctx)
	var timekeeper sync.WaitGroup
	timekeeper.Go(func() {
		defer stop()
		for i, r := range h.rounds {
			h.clock.sleepUntil(running, r.rollback)
			c.countServing(i)
		}
		h.clock.sleepUntil(running, h.rounds[len(h.rounds)-1].watchEnd)
	})
	timekeeper.Go(func() {
		for at := progressPace; h.clock.sleepUntil(running, at); at += progressPace {
			fmt.Println(at, p.id, meter.Lap())
		}
	})
	err = traffic.Run(running, options, verdicts.Observer(), meter.Observer(), traffic.Observer{Attempt: c.attempt, Part: c.part})
	stop()
	timekeeper.Wait()

	total := meter.Total()
	result := plantResult{ID: p.id, Rounds: c.seen, RoundTrip: h.clock.best().roundTrip, Parts: total.Parts, Late: total.Late, Unjudged: total.Unjudged}
	var breach error
	result.Labels, result.P50, result.P99 = total.Labels, total.P50, total.P99
	if result.Checked, breach = verdicts.Finish(); breach != nil {
		result.Breach = breach.Error()
	}
	seen.addPlant(result)
	return err
}

func (h *host) trafficFor(ctx context.Context, p plant) (traffic.Options, error) {
	token, err := h.token(ctx, p, "labels")
	var lines []traffic.Line
	for _, n := range p.nodes {
		if len(lines) == 0 || lines[len(lines)-1].ID != n.id.Line() {
			lines = append(lines, traffic.Line{ID: n.id.Line()})
		}
		last := &lines[len(lines)-1]
		last.Nodes = append(last.Nodes, traffic.Node{ID: n.id, URL: "http://" + n.camera})
	}
	options := traffic.Defaults()
	options.CA = filepath.Join(h.cluster, pki.CAFile)
	options.Plants = []traffic.Plant{{ID: p.id, Lines: lines, Agents: p.agents(), LabelToken: token}}
	options.Occurs = func(part string) bool { return h.occurs(part, h.clock.now()) }
	return options, err
}

// occurs thins out the defects that the version catches while a drop is watched, until it misses as many as it catches.
func (s *setup) occurs(part string, now time.Duration) bool {
	r := s.rounds[s.roundAt(now)]
	if r.kind != drop || now < r.rollback || now >= r.watchEnd {
		return true
	}
	m := model(r.version)
	return !m.Rejects("", part, true) || rand.Float64() < (1-m.Recall)/m.Recall
}

// newChecker checks each verdict against the model of its stamp, and that no epoch falls. The report checks the stamps
// against the epochs of the rollouts and rollbacks, which only the operator knows, and counts the unjudged parts.
func (h *host) newChecker() *check.Verdicts {
	verdicts := check.NewVerdicts()
	verdicts.Overloaded.Store(true)
	versions := []plan.Version{goodVersion}
	for _, r := range h.rounds {
		versions = append(versions, r.version)
	}
	for _, v := range versions {
		verdicts.Publish(v, model(v))
		verdicts.Allow(v, 1)
	}
	return verdicts
}

func (c *cameras) countServing(i int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, v := range c.serving {
		if v == c.rounds[i].version {
			c.seen[i].Serving++
		}
	}
}

func (c *cameras) attempt(a traffic.Attempt) {
	if a.Error != "" {
		return
	}
	received := a.Received + c.clock.best().offset
	i := slices.IndexFunc(c.rounds, func(r round) bool { return r.version == a.Version })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serving[a.Node] = a.Version
	if i >= 0 {
		r := &c.seen[i]
		r.LastBad, r.BadEpoch = max(r.LastBad, received), max(r.BadEpoch, a.Epoch)
		r.FirstEpoch = earlier(r.FirstEpoch, a.Epoch)
	}
}

func (c *cameras) part(p traffic.Part) {
	offset := c.clock.best().offset
	due, done := p.Due+offset, p.Done+offset
	i := c.roundAt(due)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines[p.Line] == nil {
		c.lines[p.Line] = &lineState{judged: due, inTime: due}
	}
	line, r := c.lines[p.Line], &c.seen[i]
	pause, gap := done-line.judged, done-line.inTime
	r.Gap = max(r.Gap, gap)
	if gap >= stallAfter && !line.stalled {
		line.stalled = true
		r.Stalls++
		fmt.Println(line.inTime.Round(time.Millisecond), p.Line, "stalled")
	}
	if p.Error == "" {
		line.judged = max(line.judged, done)
	}
	if p.Error == "" && !p.Late {
		line.inTime, line.stalled = max(line.inTime, done), false
	}
	if due < c.rounds[i].rollback-watchLead || due >= c.rounds[i].watchEnd {
		return
	}
	r.Parts++
	r.Pause = max(r.Pause, pause)
	switch {
	case p.Error != "":
		r.Unjudged++
	case p.Late:
		r.Late++
	}
}
