package traffic

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
	"kestrel/oip"
	"kestrel/station"
)

// maxBacklog is how many seconds' worth of a line's parts may wait for verdicts. Further parts go unjudged: without a
// bound, an overloaded machine spends ever more of its time and memory on parts that are long overdue.
const maxBacklog = 3

// stagger is the time between the starts of two lines. Opening thousands of connections at once would make parts late.
const stagger = 3 * time.Millisecond

var errBacklog = errors.New("never sent: too many of the line's parts are waiting")

// camera is one station of a line. It judges one product at a time.
type camera struct {
	*factory
	line fleet.LineID
	// number is its place among the line's cameras.
	number   int
	products []fleet.ModelName
	// named says that the line has names which its nodes load only when asked.
	named    bool
	nodes    map[string]fleet.NodeID // by URL
	clients  map[fleet.ModelName]*station.Line
	labeller *labeller
	// serial numbers the parts of all of the line's cameras.
	serial *atomic.Int64
	period time.Duration
	// delay holds back the line's first part.
	delay time.Duration
}

func (f *factory) newCameras(line Line, index int, labeller *labeller) (all []*camera, err error) {
	// Steps of the golden ratio cover the range of rates evenly for any number of lines, and alike in every run.
	_, place := math.Modf(0.5 + float64(index)*math.Phi)
	rate := f.Rate * (1 + f.Spread*(2*place-1))
	nodes, serial := map[string]fleet.NodeID{}, new(atomic.Int64)
	var urls []string
	for _, node := range line.Nodes {
		nodes[strings.TrimSuffix(node.URL, "/")] = node.ID
		urls = append(urls, node.URL)
	}
	cameras := line.Cameras
	if len(cameras) == 0 {
		cameras = [][]fleet.ModelName{{""}}
	}
	for number, products := range cameras {
		c := &camera{
			factory: f, line: line.ID, number: number, products: products, named: len(line.Cameras) > 0,
			nodes: nodes, clients: map[fleet.ModelName]*station.Line{}, labeller: labeller, serial: serial,
			period: time.Duration(float64(number+1) * float64(time.Second) / rate), delay: time.Duration(index) * stagger,
		}
		for _, model := range products {
			trace := func(part, url string) func(oip.Verdict, error) { return c.trace(model, part, url) }
			options := station.Options{Line: string(line.ID), Model: string(model), Deadline: f.Deadline, Dial: wire.Dial, Trace: trace}
			if c.clients[model], err = station.New(urls, options); err != nil {
				return nil, err
			}
		}
		all = append(all, c)
	}
	return all, nil
}

func (c *camera) run(ctx context.Context) {
	var parts sync.WaitGroup
	for _, client := range c.clients {
		defer client.Close()
	}
	defer parts.Wait()
	model, changes := c.products[0], make(chan Changeover, 1)
	if c.named {
		changes <- c.changeTo(ctx, Order{Announce: true})
	}
	if len(c.products) > 1 && c.Schedule != nil {
		parts.Go(func() { c.followSchedule(ctx, changes) })
	}
	prefix := fmt.Sprintf("%s-%s-", c.name, strings.ReplaceAll(string(c.line), "/", "_"))
	waiting := make(chan struct{}, maxBacklog*(1+time.Second/c.period))
	// Lines start out of step, as real ones are.
	for due := clock.Now() + c.delay + rand.N(c.period); clock.Sleep(ctx, due-clock.Now()); {
		select {
		case change := <-changes:
			model = change.Model
			c.begin(change, due)
		default:
		}
		part := Part{Line: c.line, Model: model, Due: due}
		part.ID, part.Defective = c.nextPart(prefix)
		select {
		case waiting <- struct{}{}:
			parts.Go(func() {
				// The end of the run is no fault of the nodes, so a part that is under way gets to finish.
				c.send(context.WithoutCancel(ctx), part)
				<-waiting
			})
		default:
			c.finish(part, oip.Verdict{}, errBacklog)
		}
		due += c.period
		if c.Thin != nil && c.Thin() {
			due += 9 * c.period
		}
	}
}

func (c *camera) nextPart(prefix string) (id string, defective bool) {
	next := func() string { return prefix + strconv.FormatInt(c.serial.Add(1), 10) }
	id = next()
	if !c.isDefective(id) {
		return id, false
	}
	for !c.isDefective(id) || c.Occurs != nil && !c.Occurs(id) {
		id = next()
	}
	return id, true
}

func (c *camera) send(ctx context.Context, part Part) {
	image := c.good
	if part.Defective {
		image = c.defective
	}
	if c.Image != nil {
		image = c.Image(part.Defective)
	}
	verdict, err := c.clients[part.Model].Judge(ctx, part.ID, image)
	c.finish(part, verdict, err)
}

func (c *camera) finish(part Part, verdict oip.Verdict, err error) {
	part.Done, part.Node, part.Verdict, part.Error = clock.Now(), fleet.NodeID(verdict.Node), verdictOf(verdict), errorText(err)
	if err == nil {
		part.Late = part.Latency() > c.Deadline
		c.labeller.consider(part)
	}
	for _, o := range c.observers {
		if o.Part != nil {
			o.Part(part)
		}
	}
}

func (c *camera) trace(model fleet.ModelName, part, url string) func(oip.Verdict, error) {
	sent := clock.Now()
	for _, o := range c.observers {
		if o.Sending != nil {
			o.Sending(c.nodes[url], part)
		}
	}
	return func(verdict oip.Verdict, err error) {
		attempt := Attempt{
			Part: part, Model: model, Node: c.nodes[url], Sent: sent, Received: clock.Now(),
			Verdict: verdictOf(verdict), Defective: c.isDefective(part), Error: errorText(err),
		}
		if verdict.Via != "" {
			// The verdict is that of the node which stamped it.
			passed := attempt
			passed.Verdict, passed.Error, attempt.Node = Verdict{}, "passed on to "+verdict.Node, fleet.NodeID(verdict.Node)
			c.attempted(passed)
		}
		c.attempted(attempt)
	}
}

func (c *camera) attempted(a Attempt) {
	for _, o := range c.observers {
		if o.Attempt != nil {
			o.Attempt(a)
		}
	}
}

func verdictOf(v oip.Verdict) Verdict {
	return Verdict{Version: plan.Version(v.Version), Epoch: plan.Epoch(v.Epoch), Reject: v.Reject, Reinspect: v.Reinspect}
}
