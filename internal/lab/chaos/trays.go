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

// sendToEach gives the image to each node in the scope, and returns the verdicts.
func (r *run) sendToEach(ctx context.Context, scope fleet.Scope, model fleet.ModelName, image string) (verdicts []oip.Verdict) {
	for _, p := range r.processes {
		if p.Role != pki.Node || !scope.Covers(p.Name) {
			continue
		}
		request, err := oip.NewRequest("odd-"+clock.Now().String(), oip.Bytes([]byte(image)))
		if err != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, frameTimeout)
		if v, err := request.For(model.String()).Send(ctx, &http.Transport{DisableKeepAlives: true}, p.URL); err == nil {
			verdicts = append(verdicts, v)
		}
		cancel()
	}
	return verdicts
}

// askForBroken keeps the tight cell's nodes trying to load that name. It excuses no other name's part.
func (r *run) askForBroken(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		r.sendToEach(ctx, fleet.Scope(tightCell), broken, "G")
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
		sent, passed := clock.Now(), false
		for _, v := range r.sendToEach(ctx, "p01", "", "U"+string(serving)) {
			passed = passed || !v.Reject
			r.record.add(check.Event{Attempt: &traffic.Attempt{
				Part: v.Part, Node: fleet.NodeID(v.Node), Unreadable: serving, Sent: sent, Received: clock.Now(),
				Verdict: traffic.Verdict{Version: plan.Version(v.Version), Reject: v.Reject, Reinspect: v.Reinspect},
			}})
		}
		if passed {
			return nil
		}
		clock.Sleep(ctx, time.Second)
		return errors.New("no older version has passed a frame that the serving one cannot read")
	}), awaitServing())
}
