package web

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// overview is the status of the whole fleet, ready to be shown.
type overview struct {
	api.Status
	Headline, Trouble words.Note
	Legend            []ui.Key
	Concerns          ui.Folded[ui.Concern]
	// Active has the rollouts that have not ended.
	Active  []api.RolloutStatus
	Cards   []ui.Part
	Choices []ui.Key
	palette *ui.Palette
	nodes   map[string][]api.NodeStatus
}

// card is one plant in the overview.
type card struct {
	ID      fleet.PlantID
	Serving string
	Note    words.Note
	Picture ui.Picture
}

func (p *pages) overview(v *ui.Visit) (*overview, error) {
	return share(p, v, "fleet", usual, func(ctx context.Context, hq *hqclient.Client) (*overview, error) {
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
		} else if r.State == api.RolledBack {
			withdrawn = append(withdrawn, r.Version)
		}
	}
	for _, r := range s.Rollbacks {
		withdrawn = append(withdrawn, r.Version)
	}
	o.palette = ui.NewPalette(nodes, candidates, withdrawn)
	o.Headline, o.Choices, o.Concerns = ui.Headline(nodes, o.palette), o.palette.Choices(nodes), ui.Fold(concerns(s, nodes))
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
func concerns(s api.Status, nodes []api.NodeStatus) []ui.Concern {
	var list []ui.Concern
	for _, plant := range s.Plants {
		if note := plantNote(plant); note.Text != "" && note.Tone != words.Active {
			list = append(list, ui.Concern{Scope: fleet.Scope(plant.ID), Note: note})
		}
	}
	list = slices.Concat(list, ui.Obstacles(words.Alarm, s.Held), ui.Troubles(slices.DeleteFunc(slices.Clone(nodes), words.ExplainedByPlant(s.Plants))))
	slices.SortStableFunc(list, func(a, b ui.Concern) int { return strings.Compare(string(a.Tone), string(b.Tone)) })
	return list
}

// plantNote is for places that name the plant already.
func plantNote(plant api.PlantStatus) words.Note {
	note := words.Plant(plant)
	note.Text = words.WithoutSubject(api.Obstacle{Scope: fleet.Scope(plant.ID), Reason: note.Text})
	return note
}

// cardNote says the worst about a plant or its nodes, with its age.
func cardNote(plant api.PlantStatus, nodes []api.NodeStatus) words.Note {
	note, troubles := plantNote(plant), words.Troubles(slices.DeleteFunc(slices.Clone(nodes), ui.Resting))
	if len(troubles) == 0 || plant.State != health.Current || note.Tone == words.Alarm {
		return note
	}
	t := troubles[0]
	if t.State == health.Unknown {
		return words.Alarm.Of("%d unknown for %s", len(t.Nodes), words.Seconds(t.Silent))
	}
	return words.StateTone(t.State).Of("%d %s, %s", len(t.Nodes), t.State, ui.Heard(t.Silent))
}

func (p *pages) fleet(v *ui.Visit) (ui.Page, error) {
	o, err := p.overview(v)
	if err != nil {
		return ui.Page{}, err
	}
	return ui.Page{Template: "fleet", Title: o.Headline.Text, Section: "Fleet", Every: usual, Data: o}, nil
}

// plantPage is HQ's view of one plant.
type plantPage struct {
	api.PlantStatus
	Headline words.Note
	Legend   []ui.Key
	Lines    []ui.Line
	Concerns ui.Folded[ui.Concern]
}

func (p *pages) plant(v *ui.Visit) (ui.Page, error) {
	o, err := p.overview(v)
	if err != nil {
		return ui.Page{}, err
	}
	id := v.PathValue("plant")
	i := slices.IndexFunc(o.Plants, func(plant api.PlantStatus) bool { return string(plant.ID) == id })
	if i < 0 {
		return ui.Page{}, rpc.Errorf(http.StatusNotFound, "the fleet has no plant %.80q", id)
	}
	nodes, own := o.nodes[id], api.Status{FleetView: api.FleetView{Plants: o.Plants[i : i+1]}}
	own.Held = slices.DeleteFunc(slices.Clone(o.Held), func(line api.Obstacle) bool { return !fleet.Scope(id).Covers(string(line.Scope)) })
	return ui.Page{Template: "plant", Title: "Plant " + id, Section: "Fleet", Every: usual, Data: plantPage{
		PlantStatus: o.Plants[i], Headline: ui.Headline(nodes, o.palette),
		Legend: o.palette.Legend(nodes), Lines: o.palette.Lines(nodes), Concerns: ui.Fold(concerns(own, nodes)),
	}}, nil
}
