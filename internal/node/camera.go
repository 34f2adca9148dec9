package node

import (
	"context"
	"errors"
	"net/http"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/build"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// wholePort is the node as its stations see it. It implements oip.Repository.
type wholePort struct {
	*node
	// as gives the node under one of its line's names.
	as func(cameraPort) oip.Inspector
}

func (n *node) stationsPort() http.Handler {
	return oip.Port(wholePort{n, func(c cameraPort) oip.Inspector { return c }})
}

func (w wholePort) line() (line fleet.Line, listed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rules.Line()
}

// onlyName returns the node under its line's one name, or nil if that has several.
func (w wholePort) onlyName() oip.Inspector {
	line, _ := w.line()
	if line.Parks() {
		return nil
	}
	return w.as(cameraPort{node: w.node, model: line.Names()[0]})
}

func (w wholePort) Names() (names []string) {
	line, _ := w.line()
	for _, model := range line.Names() {
		names = append(names, model.String())
	}
	return names
}

func (w wholePort) Model(name string) (oip.Inspector, bool) {
	model, err := fleet.ParseModelName(name)
	line, listed := w.line()
	// A node without a plan cannot say that its line lacks a name, and the station should try a line mate.
	return w.as(cameraPort{node: w.node, model: model}), err == nil && (line.Lists(model) || !listed)
}

func (w wholePort) Inspect(context.Context, oip.Part) (oip.Verdict, error) {
	return oip.Verdict{}, errNotServing
}

// Refused is for a part whose model name is wrong or unreadable. Only a line with one name knows which it was for.
func (w wholePort) Refused(status int) {
	if status == http.StatusNotFound {
		w.mu.Lock()
		w.misnamed.add(clock.Now())
		w.mu.Unlock()
	}
	if only := w.onlyName(); only != nil {
		only.Refused(status)
		return
	}
	w.countRefusal(status)
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := clock.Now(); w.rules.Nameless(now) {
		w.step(now)
	}
}

// Serving says whether a load balancer should send the node parts.
func (w wholePort) Serving() (string, bool) {
	if only := w.onlyName(); only != nil {
		return only.Serving()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for model := range w.duties() {
		if w.stream(model).hazards.diverting {
			return "", false
		}
	}
	return "", w.slots != nil && !w.orders.Thawing && w.rules.TakesParts()
}

func (w wholePort) Describe() oip.Description {
	if only := w.onlyName(); only != nil {
		return only.Describe()
	}
	return oip.Description{Node: string(w.id), Build: build.Version()}
}

// cameraPort is the node as the stations of one model name see it. It implements oip.Inspector.
type cameraPort struct {
	*node
	model fleet.ModelName
	// passed says that its parts come from a line mate, and so are not passed on again.
	passed bool
}

// noteArrival starts the name's load if it is parked, and keeps it loaded. It needs the node's mu.
func (c cameraPort) noteArrival() {
	if now := clock.Now(); c.rules.Arrived(now, c.model) {
		c.step(now)
	}
}

func (c cameraPort) Inspect(ctx context.Context, p oip.Part) (oip.Verdict, error) {
	arrived := clock.Now()
	c.mu.Lock()
	c.noteArrival()
	c.mu.Unlock()
	defer c.leavePort()
	if err := c.passReference(c.model, p.Upload); err != nil {
		return oip.Verdict{}, err
	}
	done, err := c.screen(c.model, p)
	if err != nil {
		c.Refused(statusOf(err))
		return oip.Verdict{}, err
	}
	defer done()
	p.Upload += clock.Now() - arrived
	verdict, err := c.judge(&job{Part: p, model: c.model, arrived: clock.Now()})
	if err == nil {
		c.countVerdict(verdict, clock.Now()-arrived)
		return verdict, nil
	}
	if verdict, err = c.passOn(ctx, p, err); err != nil {
		c.countRefusal(statusOf(err))
	}
	return verdict, err
}

func statusOf(err error) int {
	if errors.Is(err, oip.ErrBadInput) {
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

func (c cameraPort) Refused(status int) {
	c.countRefusal(status)
	c.mu.Lock()
	defer c.mu.Unlock()
	if status == http.StatusServiceUnavailable {
		c.noteArrival()
	}
	// A node that sends parts to a free line mate for a few seconds leaves none unjudged.
	if !c.stream(c.model).hazards.diverting {
		c.unjudged(c.rules.Track(c.model), "")
	}
}

func (c cameraPort) Serving() (string, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	version := c.duty(c.model).Version
	return string(version), version != "" && !c.stream(c.model).hazards.diverting
}

func (c cameraPort) Describe() oip.Description {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := oip.Description{Node: string(c.id), Build: build.Version()}
	if s := c.slots[c.orders.Duties[c.model].Version]; s != nil {
		d.Inputs, d.Outputs = s.inputs, s.outputs
	}
	return d
}
