package web

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/rollout"
	"kestrel/internal/status"
	"kestrel/internal/web"
	"kestrel/internal/wire"
	"kestrel/internal/words"
)

// overview is the status of the whole fleet, ready to be shown.
type overview struct {
	api.Status
	Headline, Trouble words.Note
	Legend            []web.Key
	Concerns          web.Folded[web.Concern]
	// Active has the rollouts that have not ended.
	Active  []status.RolloutStatus
	Cards   []web.Part
	Choices []web.Key
	palette *web.Palette
	nodes   map[string][]status.NodeStatus
}

// card is one plant in the overview.
type card struct {
	ID      fleet.PlantID
	Serving string
	Note    words.Note
	Picture web.Picture
}

func (p *pages) overview(v *web.Visit) (*overview, error) {
	return share(p, v, "fleet", usual, func(ctx context.Context, hq *api.Client) (*overview, error) {
		s, err := hq.Status(ctx, fleet.Everything)
		if err != nil {
			return nil, err
		}
		if s.Stale {
			return nil, noMajority(s.HQ.Trouble)
		}
		return p.survey(s)
	})
}

func (p *pages) survey(s api.Status) (*overview, error) {
	o, nodes := &overview{Status: s, Trouble: words.HQ(s)}, words.Nodes(s)
	var candidates, withdrawn []plan.Version
	for _, r := range slices.Backward(s.Rollouts) {
		if r.State.Active() {
			o.Active, candidates = append(o.Active, r), append(candidates, r.Version)
		} else if r.State == rollout.RolledBack {
			withdrawn = append(withdrawn, r.Version)
		}
	}
	for _, r := range s.Rollbacks {
		withdrawn = append(withdrawn, r.Version)
	}
	o.palette = web.NewPalette(nodes, candidates, withdrawn)
	o.Headline, o.Choices, o.Concerns = web.Headline(nodes, o.palette), o.palette.Choices(nodes), web.Fold(concerns(s, nodes))
	if o.Headline.Tone == words.Well && len(o.Concerns.First) > 0 {
		o.Headline = words.Wary.Of("%s, but something needs attention", o.Headline.Text)
	}
	o.Legend = o.palette.Legend(nodes)
	_, o.nodes = words.GroupNodes(nodes, func(id fleet.NodeID) string { return string(id.Plant()) })

	// A small fleet gets large marks.
	cells := 12
	for _, plant := range s.Plants {
		cells = max(cells, min(26, plant.Totals.Nodes/4))
	}
	for _, plant := range s.Plants {
		own := o.nodes[string(plant.ID)]
		part, err := p.Part("plant-"+string(plant.ID), "card",
			card{plant.ID, words.TakeCensus(own).Serving(), cardNote(plant, own), o.palette.Picture(own, cells)})
		if err != nil {
			return nil, err
		}
		o.Cards = append(o.Cards, part)
	}
	return o, nil
}

// concerns lists what is wrong, alarms first, and each cause once.
func concerns(s api.Status, nodes []status.NodeStatus) []web.Concern {
	var list []web.Concern
	for _, plant := range s.Plants {
		if note := plantNote(plant); note.Text != "" && note.Tone != words.Active {
			list = append(list, web.Concern{Scope: fleet.Scope(plant.ID), Note: note})
		}
	}
	list = slices.Concat(list, web.Obstacles(words.Alarm, s.Held), web.Troubles(slices.DeleteFunc(slices.Clone(nodes), words.ExplainedByPlant(s.Plants))))
	slices.SortStableFunc(list, func(a, b web.Concern) int { return strings.Compare(string(a.Tone), string(b.Tone)) })
	return list
}

// plantNote is for places that name the plant already.
func plantNote(plant status.PlantStatus) words.Note {
	note := words.Plant(plant)
	note.Text = words.WithoutSubject(status.Obstacle{Scope: fleet.Scope(plant.ID), Reason: note.Text})
	return note
}

// cardNote says the worst about a plant or its nodes, with its age.
func cardNote(plant status.PlantStatus, nodes []status.NodeStatus) words.Note {
	note, troubles := plantNote(plant), words.Troubles(slices.DeleteFunc(slices.Clone(nodes), web.Resting))
	if len(troubles) == 0 || plant.State != health.Current || note.Tone == words.Alarm {
		return note
	}
	t := troubles[0]
	if t.State == health.Unknown {
		return words.Alarm.Of("%d unknown for %s", len(t.Nodes), words.Seconds(t.Silent))
	}
	return words.StateTone(t.State).Of("%d %s, %s", len(t.Nodes), t.State, web.Heard(t.Silent))
}

func (p *pages) fleet(v *web.Visit) (web.Page, error) {
	o, err := p.overview(v)
	if err != nil {
		return web.Page{}, err
	}
	return web.Page{Template: "fleet", Title: o.Headline.Text, Section: "Fleet", Every: usual, Data: o}, nil
}

// plantPage is HQ's view of one plant.
type plantPage struct {
	status.PlantStatus
	Headline words.Note
	Legend   []web.Key
	Lines    []web.Line
	Concerns web.Folded[web.Concern]
}

func (p *pages) plant(v *web.Visit) (web.Page, error) {
	o, err := p.overview(v)
	if err != nil {
		return web.Page{}, err
	}
	id := v.PathValue("plant")
	i := slices.IndexFunc(o.Plants, func(plant status.PlantStatus) bool { return string(plant.ID) == id })
	if i < 0 {
		return web.Page{}, wire.Errorf(http.StatusNotFound, "the fleet has no plant %.80q", id)
	}
	nodes, own := o.nodes[id], api.Status{Status: status.Status{Plants: o.Plants[i : i+1]}}
	own.Held = slices.DeleteFunc(slices.Clone(o.Held), func(line status.Obstacle) bool { return !fleet.Scope(id).Covers(string(line.Scope)) })
	return web.Page{Template: "plant", Title: "Plant " + id, Section: "Fleet", Every: usual, Data: plantPage{
		PlantStatus: o.Plants[i], Headline: web.Headline(nodes, o.palette),
		Legend: o.palette.Legend(nodes), Lines: o.palette.Lines(nodes), Concerns: web.Fold(concerns(own, nodes)),
	}}, nil
}
