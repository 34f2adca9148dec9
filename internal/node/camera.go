package node

import (
	"context"
	"errors"
	"net/http"

	"kestrel/internal/platform/build"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// cameraPort is the node as its stations see it. It implements oip.Inspector.
type cameraPort struct{ *node }

func (c cameraPort) Inspect(_ context.Context, p oip.Part) (oip.Verdict, error) {
	arrived := clock.Now()
	defer c.leavePort()
	if err := c.passReference(p.Upload); err != nil {
		return oip.Verdict{}, err
	}
	done, err := c.screen(p)
	if err != nil {
		c.Refused(statusOf(err))
		return oip.Verdict{}, err
	}
	defer done()
	p.Upload += clock.Now() - arrived
	verdict, err := c.judge(&job{Part: p, arrived: clock.Now()})
	if err != nil {
		c.countRefusal(statusOf(err))
		return verdict, err
	}
	c.countVerdict(verdict, clock.Now()-arrived)
	return verdict, nil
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
	// A node that sends parts to a free mate for a few seconds leaves none unjudged.
	if !c.hazards.diverting {
		c.unjudged("")
	}
}

func (c cameraPort) Serving() (string, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	version := c.duty().Version
	return string(version), version != "" && !c.hazards.diverting
}

func (c cameraPort) Describe() oip.Description {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := oip.Description{Node: string(c.id), Build: build.Version()}
	if s := c.slots[c.orders.Duty.Version]; s != nil {
		d.Inputs, d.Outputs = s.inputs, s.outputs
	}
	return d
}
