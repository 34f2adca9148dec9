package main

import (
	"context"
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

// watchLead is how long before a command its round's late parts begin to count.
const watchLead = 500 * time.Millisecond

// cameras sums up what one plant's stations see in each round.
type cameras struct {
	*host
	mu   sync.Mutex
	seen []plantRound
	// serving has each node's latest stamp, and judged when each line last got a verdict.
	serving map[fleet.NodeID]plan.Version
	judged  map[fleet.LineID]time.Duration
}

// watchLines sends parts and labels to all of a plant's lines from the start to the end of the last round.
func (h *host) watchLines(ctx context.Context, p plant, seen *results) error {
	options, err := h.trafficFor(ctx, p)
	if err != nil {
		return err
	}
	c := &cameras{host: h, seen: make([]plantRound, len(h.rounds)), serving: map[fleet.NodeID]plan.Version{}, judged: map[fleet.LineID]time.Duration{}}
	verdicts, meter := h.newChecker(), &traffic.Meter{}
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
	err = traffic.Run(running, options, verdicts.Observer(), meter.Observer(), traffic.Observer{Attempt: c.attempt, Part: c.part})
	stop()
	timekeeper.Wait()

	total := meter.Total()
	result := plantResult{ID: p.id, Rounds: c.seen, RoundTrip: h.clock.best().roundTrip, Parts: total.Parts, Late: total.Late, Unjudged: total.Unjudged}
	if _, breach := verdicts.Finish(); breach != nil {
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
	return options, err
}

// newChecker checks each verdict against the model of its stamp, and that no epoch falls. The report checks the stamps
// against the rollbacks' epochs, which only the operator knows, and counts the unjudged parts.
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
	}
}

func (c *cameras) part(p traffic.Part) {
	offset := c.clock.best().offset
	due, done := p.Due+offset, p.Done+offset
	i := slices.IndexFunc(c.rounds, func(r round) bool { return due >= r.rollback-watchLead && due < r.watchEnd })
	c.mu.Lock()
	defer c.mu.Unlock()
	pause := done - c.judged[p.Line]
	if p.Error == "" {
		c.judged[p.Line] = max(c.judged[p.Line], done)
	}
	if i < 0 {
		return
	}
	r := &c.seen[i]
	r.Parts++
	r.Pause = max(r.Pause, pause)
	switch {
	case p.Error != "":
		r.Unjudged++
	case p.Late:
		r.Late++
	}
}
