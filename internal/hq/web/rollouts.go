package web

import (
	"context"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

func (p *pages) rollouts(v *ui.Visit) (ui.Page, error) {
	o, err := p.overview(v)
	if err != nil {
		return ui.Page{}, err
	}
	return ui.Page{Template: "rollouts", Title: "Rollouts", Section: "Rollouts", Every: usual, Data: words.ByUrgency(o.Rollouts)}, nil
}

// mostCards is the most rollouts that get a card each on the fleet's page. More would push its alarms and plants out of sight.
const mostCards = 4

// crowd is many rollouts under way, a row each.
type crowd struct {
	// Waiting has the Count of them that wait for a person.
	Waiting ui.Folded[api.RolloutStatus]
	Count   int
	Others  []api.RolloutStatus
}

// crowdOf takes rollouts in the order of their urgency. It returns nil for a few.
func crowdOf(active []api.RolloutStatus) *crowd {
	if len(active) <= mostCards {
		return nil
	}
	waiting := words.Waiting(active)
	return &crowd{Count: waiting, Waiting: ui.Fold(active[:waiting]), Others: active[waiting:]}
}

// rolloutPage is a rollout with its evidence.
type rolloutPage struct {
	api.Explanation
	Proof      *proof
	Deliveries []delivery
	Ways       ui.Folded[wayOut]
	Stages     []stageCharts
	// AllWaived says that another waiver would add nothing.
	AllWaived bool
	// Entries has the decisions, newest first.
	Entries []*api.Entry
}

// Due reports whether the wave needs neither more time nor more labels.
func (p rolloutPage) Due() bool { return p.Remaining != nil && *p.Remaining == 0 }

type delivery struct {
	Plant fleet.Scope
	api.Delivery
	// Silent says that the figures are old.
	Silent bool
}

func (p *pages) rollout(v *ui.Visit) (ui.Page, error) {
	name, err := version(v)
	if err != nil {
		return ui.Page{}, err
	}
	page, err := share(p, v, "rollout "+string(name), usual, func(ctx context.Context, hq *hqclient.Client) (rolloutPage, error) {
		e, err := hq.Explain(ctx, name)
		return rolloutPage{Explanation: e, Proof: newProof(name, e.Evidence), Entries: newestFirst(e.Decisions)}, err
	})
	if err != nil {
		return ui.Page{}, err
	}
	if page.State.Active() {
		o, err := p.overview(v)
		if err != nil {
			return ui.Page{}, err
		}
		page.Deliveries, page.Ways = deliveries(o, name), ui.Fold(waysOut(page.Explanation, o.Plants))
		if v.Operates() {
			page.AllWaived = page.Waived && p.refusal(v, rollout.Advance{Version: name, Losses: page.Losses, ReferenceDoubts: page.ReferenceDoubts}) != ""
			p.dropRefused(v, name, page.Ways.First)
			p.dropRefused(v, name, page.Ways.Rest)
		}
	}
	page.Stages, err = p.charts(v, name)
	return ui.Page{Template: "rollout", Title: "Rollout " + string(name), Section: "Rollouts", Every: usual, Data: page}, err
}

func deliveries(o *overview, name plan.Version) (list []delivery) {
	for _, plant := range o.Plants {
		for _, d := range plant.Deliveries {
			if d.Version == name {
				list = append(list, delivery{fleet.Scope(plant.ID), d, plant.State == health.Unknown})
			}
		}
	}
	return list
}

func newestFirst[T any](list []T) []T {
	list = slices.Clone(list)
	slices.Reverse(list)
	return list
}
