package web

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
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
	// Liftable has the holds, those of alarms first.
	Liftable ui.Folded[api.Hold]
	// Active has the rollouts that have not ended.
	Active []api.RolloutStatus
	// Crowd has them too, if they are too many for a card each.
	Crowd *crowd
	// Ended has the one that ended last, and any that were rolled back or cancelled lately.
	Ended ui.Folded[api.RolloutStatus]
	Cards []ui.Part
	// UnwatchedLines and UncappedLines count the lines in Unwatched and Uncapped.
	UnwatchedLines, UncappedLines int
	palette                       *ui.Palette
	drawn                         map[fleet.PlantID]drawnCard
}

type drawnCard struct {
	card card
	part ui.Part
}

// card is one plant in the overview.
type card struct {
	ID      fleet.PlantID
	Title   string
	Serving string
	Note    words.Note
	Picture ui.Picture
}

func (p *pages) overview(v *ui.Visit) (*overview, error) {
	return share(p, v, "fleet", usual, func(ctx context.Context, hq *hqclient.Client) (*overview, error) {
		s, leads := p.replica.Status(ctx)
		var err error
		if !leads {
			s, err = hq.Status(ctx, fleet.Everything)
		}
		if err != nil {
			return nil, err
		}
		if s.Stale {
			return nil, ui.NoMajority(api.Caller{NoMajority: s.HQ.Trouble, Closed: s.HQ.Closed})
		}
		var before map[fleet.PlantID]drawnCard
		// Whoever fetches a view has its turn.
		if last, made := p.views.find("fleet").value.(*overview); made {
			before = last.drawn
		}
		return p.survey(s, before, time.Now())
	})
}

// survey draws only the cards that differ from those before.
func (p *pages) survey(s api.Status, before map[fleet.PlantID]drawnCard, now time.Time) (_ *overview, err error) {
	o, nodes := &overview{Status: s, drawn: map[fleet.PlantID]drawnCard{}, Trouble: words.HQ(s), Ended: ui.Fold(lately(s.Rollouts, now))}, words.Nodes(s)
	o.UnwatchedLines, o.UncappedLines = countLines(s, s.Unwatched), countLines(s, s.Uncapped)
	var candidates, withdrawn []plan.Version
	for _, r := range slices.Backward(s.Rollouts) {
		if r.State.Active() {
			o.Active, candidates = append(o.Active, r), append(candidates, r.Version)
		} else if r.State == api.RolledBack {
			withdrawn = append(withdrawn, r.Version)
		}
	}
	o.Active = words.ByUrgency(o.Active)
	o.Crowd = crowdOf(o.Active)
	for _, r := range s.Rollbacks {
		withdrawn = append(withdrawn, r.Version)
	}
	o.palette = ui.NewPalette(nodes, candidates, withdrawn)
	list := concerns(s, nodes)
	o.Headline, o.Concerns = ui.Headline(s.Account, o.palette), ui.Fold(list)
	only := func(routine bool) []api.Hold {
		return slices.DeleteFunc(slices.Clone(s.Holds), func(h api.Hold) bool { return h.Routine != routine })
	}
	o.Liftable = ui.Fold(append(only(false), only(true)...))
	if unseen := unseenExposure(s); unseen.Text != "" && words.Stopped(s.Account).Text == "" {
		o.Headline = unseen
	}
	if o.Headline.Tone == words.Well && len(s.Rollbacks) > 0 {
		o.Headline = words.Wary.Of("The rollback of %s is not confirmed yet", s.Rollbacks[0].Version)
	}
	if i := slices.IndexFunc(o.Active, func(r api.RolloutStatus) bool { return r.NeedsPerson != "" }); i >= 0 && o.Headline.Tone == words.Well {
		o.Headline = words.Wary.Of("%s, and the rollout of %s waits for a person", o.Headline.Text, o.Active[i].Version)
	}
	o.Headline = ui.Qualify(o.Headline, list)
	o.Legend = o.palette.Legend(nodes)
	_, byPlant := words.GroupNodes(nodes, func(id fleet.NodeID) string { return string(id.Plant()) })

	lines := map[fleet.PlantID][]api.LineStatus{}
	for _, line := range s.Lines {
		if line.Alarming() {
			lines[line.ID.Plant()] = append(lines[line.ID.Plant()], line)
		}
	}
	// A small fleet gets large marks.
	cells := 12
	for _, plant := range s.Plants {
		cells = max(cells, min(26, plant.Totals.Nodes/4))
	}
	for _, plant := range s.Plants {
		own := byPlant[string(plant.ID)]
		note := cardNote(plant, api.Account{Nodes: own, Lines: lines[plant.ID], Alarms: alarmsIn(plant.ID, s.Alarms)}, holdsIn(plant.ID, s.Holds))
		drawn := drawnCard{card: card{plant.ID, plant.Title(), cardServing(own), note, o.palette.Picture(own, cells)}}
		if last := before[plant.ID]; reflect.DeepEqual(last.card, drawn.card) {
			drawn = last
		} else if drawn.part, err = p.Part("plant-"+string(plant.ID), "card", drawn.card); err != nil {
			return nil, err
		}
		o.Cards, o.drawn[plant.ID] = append(o.Cards, drawn.part), drawn
	}
	return o, nil
}

// countLines counts a line once, although it may be listed for each of its model names.
func countLines(s api.Status, reasons []api.Unwatched) (count int) {
	listed := fleet.Scopes{}
	for _, u := range reasons {
		maps.Copy(listed, fleet.NewScopes(u.On...))
	}
	for _, line := range s.Lines {
		if listed.CoversLine(line.ID) {
			count++
		}
	}
	return count
}

// unseenExposure names a withdrawn version that must be taken to serve on more nodes than HQ hears on it.
func unseenExposure(s api.Status) words.Note {
	for _, r := range s.Rollbacks {
		if !r.Awaited && r.Serving > words.TakeCensus(s.Nodes).Versions[r.Version] {
			return words.Alarm.Of("%s may still be on %s, which was rolled back", ui.Count(r.Serving, "node"), r.Version)
		}
	}
	return words.Note{}
}

// cardServing says what a plant's nodes serve, or if none is heard, what they last did.
func cardServing(nodes []api.NodeStatus) string {
	if serving := words.TakeCensus(nodes).Serving(); serving != "" {
		return serving
	}
	var last []plan.Version
	for _, n := range nodes {
		for _, v := range n.Versions() {
			if !slices.Contains(last, v) {
				last = append(last, v)
			}
		}
	}
	if len(last) == 0 {
		return ""
	}
	return "was on " + prose.Some(last)
}

// lately returns the rollout that ended last, and those that failed within a day, so that no later one hides them.
func lately(rollouts []api.RolloutStatus, now time.Time) []api.RolloutStatus {
	ended := slices.DeleteFunc(slices.Clone(rollouts), func(r api.RolloutStatus) bool { return r.State.Active() })
	slices.SortStableFunc(ended, func(a, b api.RolloutStatus) int { return b.Ended.Compare(a.Ended) })
	var shown []api.RolloutStatus
	for i, r := range ended {
		if i == 0 || r.State != api.Done && now.Sub(r.Ended) < 24*time.Hour {
			shown = append(shown, r)
		}
	}
	return shown
}

// concerns lists what is wrong, lines without verdicts first, then other alarms, and each cause once.
func concerns(s api.Status, nodes []api.NodeStatus) []ui.Concern {
	var list []ui.Concern
	for _, plant := range s.Plants {
		if note := plantNote(plant); note.Text != "" && note.Tone != words.Active && !resting(plant) {
			list = append(list, ui.Concern{Scope: fleet.Scope(plant.ID), Note: note})
		}
	}
	suspected, _ := words.Holds(s.Holds)
	list = slices.Concat(list, ui.Obstacles(words.Wary, suspected), ui.Obstacles(words.Alarm, s.NoGoodVersion), ui.Obstacles(words.Wary, slices.Concat(s.Unlisted, s.SecondKeys, s.Unstocked, words.Warnings(s.Account))),
		ui.Troubles(slices.DeleteFunc(notCurrent(nodes), words.ExplainedByPlant(s.Plants)), s.Account))
	slices.SortStableFunc(list, func(a, b ui.Concern) int { return strings.Compare(string(a.Tone), string(b.Tone)) })
	return append(ui.Alarms(s.Account), list...)
}

// notCurrent copies only the nodes that may need attention, which in a large fleet are few of many.
func notCurrent(nodes []api.NodeStatus) []api.NodeStatus {
	count := 0
	for i := range nodes {
		if nodes[i].State != health.Current {
			count++
		}
	}
	some := make([]api.NodeStatus, 0, count)
	for _, n := range nodes {
		if n.State != health.Current {
			some = append(some, n)
		}
	}
	return some
}

func resting(plant api.PlantStatus) bool {
	return plant.State == health.Unknown && (plant.NotBuilt || plant.Maintenance)
}

// plantNote is for places that name the plant already.
func plantNote(plant api.PlantStatus) words.Note {
	note := words.Plant(plant)
	note.Text = words.WithoutSubject(api.Obstacle{Scope: fleet.Scope(plant.ID), Reason: note.Text})
	return note
}

func alarmsIn(plant fleet.PlantID, all []api.LineAlarm) (own []api.LineAlarm) {
	for _, a := range all {
		if fleet.Scope(plant).Covers(string(a.Scope)) {
			own = append(own, a)
		}
	}
	return own
}

func holdsIn(plant fleet.PlantID, all []api.Hold) (own []api.Hold) {
	for _, h := range all {
		if h.Scope == fleet.Everything || fleet.Scope(plant).Covers(string(h.Scope)) {
			own = append(own, h)
		}
	}
	return own
}

// cardNote says the worst about a plant's machines, and adds what is known against its verdicts.
func cardNote(plant api.PlantStatus, own api.Account, holds []api.Hold) words.Note {
	note := machinesNote(plant, own)
	add := func(more words.Note) {
		if note.Tone != words.Alarm {
			note.Tone = more.Tone
		}
		note.Text = strings.TrimPrefix(note.Text+" · "+more.Text, " · ")
	}
	if blind := words.Blind(own); blind.Text != "" {
		add(blind)
	}
	held := map[plan.Version]bool{}
	for _, h := range holds {
		if !h.Routine || h.NeedsPerson {
			held[h.Version] = true
		}
	}
	if len(held) > 0 {
		add(words.Wary.Of("%s held", prose.List(slices.Sorted(maps.Keys(held)), 2)))
	}
	return note
}

// machinesNote says the worst about a plant or its nodes, with its age.
func machinesNote(plant api.PlantStatus, own api.Account) words.Note {
	if stopped := words.Stopped(own); stopped.Text != "" {
		return stopped
	}
	if i := slices.IndexFunc(own.Nodes, func(n api.NodeStatus) bool { return n.Cause == health.Cloned }); i >= 0 {
		return words.Alarm.Of("two machines as %s", own.Nodes[i].ID)
	}
	note, troubles := plantNote(plant), words.Troubles(slices.DeleteFunc(notCurrent(own.Nodes), words.Resting))
	if len(troubles) == 0 || plant.State != health.Current || note.Tone == words.Alarm {
		return note
	}
	worst, count, silent := troubles[0], 0, troubles[0].Silent
	for _, t := range troubles {
		if t.State == worst.State {
			count, silent = count+len(t.Nodes), min(silent, t.Silent)
		}
	}
	if worst.State == health.Unknown {
		return words.Alarm.Of("%d unknown for %s", count, words.Seconds(silent))
	}
	return worst.Tone.Of("%d %s, %s", count, worst.State, ui.Heard(silent))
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
	Holds    []api.Hold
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
	// The overview may have one row for several nodes.
	scope := fleet.Scope(id)
	listed, err := share(p, v, "plant "+id, usual, func(ctx context.Context, hq *hqclient.Client) (api.Status, error) { return hq.Status(ctx, scope) })
	if err != nil {
		return ui.Page{}, err
	}
	nodes := words.Nodes(listed)
	within := func(list []api.Obstacle) []api.Obstacle {
		return slices.DeleteFunc(slices.Clone(list), func(o api.Obstacle) bool { return !scope.Covers(string(o.Scope)) })
	}
	own := api.Status{FleetView: api.FleetView{Plants: o.Plants[i : i+1], NoGoodVersion: within(o.NoGoodVersion), Unlisted: within(o.Unlisted), SecondKeys: within(o.SecondKeys)}}
	own.Account = api.Account{Stopped: within(o.Stopped), Cloned: within(o.Cloned), Nodes: nodes}
	own.Holds = holdsIn(o.Plants[i].ID, o.Holds)
	own.Warnings = slices.DeleteFunc(slices.Clone(o.Warnings), func(w api.Warning) bool { return !scope.Covers(string(w.Scope)) })
	own.Alarms = alarmsIn(o.Plants[i].ID, o.Alarms)
	own.Lines = listed.Lines
	list := concerns(own, nodes)
	return ui.Page{Template: "plant", Title: "Plant " + id, Section: "Fleet", Every: usual, Data: plantPage{
		PlantStatus: o.Plants[i], Headline: ui.Qualify(ui.Headline(own.Account, o.palette), list),
		Legend: o.palette.Legend(nodes), Lines: o.palette.Lines(own.Account), Concerns: ui.Fold(list), Holds: own.Holds,
	}}, nil
}
