package chaos

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

const (
	// broken is a name of the tight cell whose only version never loads.
	broken fleet.ModelName = "broken"
	// trayLength outlasts the time for which a part alone keeps its product's slot.
	trayLength = 4 * time.Second
)

// repeatTrays has the cells, which are making shafts, change to hubs and back a few times with no announcement.
func (r *run) repeatTrays(ctx context.Context) error {
	for _, product := range []fleet.ModelName{hub, shaft, hub, shaft} {
		r.planner.Make(slices.Index(products, product), false)
		clock.Sleep(ctx, trayLength)
	}
	return ctx.Err()
}

// sendToEach gives the image to each node in the scope, and returns their answers.
func (r *run) sendToEach(ctx context.Context, scope fleet.Scope, model fleet.ModelName, image string) (attempts []traffic.Attempt) {
	for _, p := range r.processes {
		if p.Role != pki.Node || !scope.Covers(p.Name) {
			continue
		}
		request, err := oip.NewRequest("odd-"+clock.Now().String(), oip.Bytes([]byte(image)))
		if err != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, frameTimeout)
		sent := clock.Now()
		v, err := request.For(model.String()).Send(ctx, &http.Transport{DisableKeepAlives: true}, p.URL)
		cancel()
		a := traffic.Attempt{
			Part: v.Part, Model: model, Node: fleet.NodeID(p.Name), Sent: sent, Received: clock.Now(),
			Verdict: traffic.Verdict{Version: plan.Version(v.Version), Reject: v.Reject, Reinspect: v.Reinspect},
		}
		if err != nil {
			a.Error = err.Error()
		}
		attempts = append(attempts, a)
	}
	return attempts
}

// askForBroken sends the tight cell's nodes a part of that name, and reports whether one says that its load has failed.
func (r *run) askForBroken(ctx context.Context) bool {
	attempts := r.sendToEach(ctx, fleet.Scope(tightCell), broken, "G")
	for _, a := range attempts {
		r.record.add(check.Event{Broken: &a})
	}
	return slices.ContainsFunc(attempts, check.AdmitsFailure)
}

func (r *run) awaitBrokenLoad(ctx context.Context) error {
	return lab.Await(ctx, patience, func(ctx context.Context) error {
		if r.askForBroken(ctx) {
			return nil
		}
		return errors.New("no node says that it has failed to load the broken name")
	})
}

// keepAskingForBroken keeps the nodes trying to load that name. It excuses no other name's part.
func (r *run) keepAskingForBroken(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		r.askForBroken(ctx)
	}
	return nil
}

// awaitStandIn sends a frame that the serving version cannot read, until an older one has passed it.
func (r *run) awaitStandIn(ctx context.Context, serving plan.Version) error {
	awaitServing := func() error {
		return r.awaitJudging(ctx, func(v plan.Version, _ plan.Epoch) bool { return v == serving })
	}
	// The check needs the nodes' verdicts before and afterwards.
	return errors.Join(awaitServing(), lab.Await(ctx, patience, func(ctx context.Context) error {
		passed := false
		for _, a := range r.sendToEach(ctx, "p01", "", "U"+string(serving)) {
			if a.Error == "" {
				passed = passed || !a.Reject
				a.Unreadable = serving
				r.record.add(check.Event{Attempt: &a})
			}
		}
		if passed {
			return nil
		}
		clock.Sleep(ctx, time.Second)
		return errors.New("no older version has passed a frame that the serving one cannot read")
	}), awaitServing())
}
