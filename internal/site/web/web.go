// Package web is a plant's own control room. It needs nothing but the site agent that serves it, so it works while the
// plant is cut off. Orders and traces go through the agent's API, with the visitor's own token.
package web

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fence"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/status"
	"kestrel/internal/web"
	"kestrel/internal/wire"
	"kestrel/internal/words"
)

//go:embed templates
var templates embed.FS

// Agent is what the pages need of the site agent.
type Agent struct {
	Identity *pki.Identity
	// Others has the addresses of the plant's other agents, and Proxy, unless nil, leads to them.
	Others    []string
	Proxy     *url.URL
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// Status and Memory are called only once a token has been accepted, and so once there is a plan.
	Status func() wire.PlantStatus
	Memory func() fence.Memory
}

type pages struct {
	Agent
	api http.Handler
}

// Mount adds the pages to a mux that serves the agent's API.
func Mount(mux *http.ServeMux, agent Agent) {
	p, plant := &pages{agent, mux}, string(agent.Identity.Name.Plant())
	room := web.New(mux, web.Options{
		Key: agent.Identity.SessionKey(), SignOuts: web.SignOutFile(filepath.Join(agent.Identity.Dir(), "sign-outs.json")),
		Place: "Plant " + plant, Server: "This site agent",
		Others: agent.Others, Templates: templates, Identify: p.identify,
		Nav:       []web.Link{{Name: "Plant", Path: "/"}, {Name: "Trace", Path: "/trace"}},
		PlantPath: func(fleet.PlantID) string { return "/" },
	})
	room.Show("/{$}", p.plant)
	room.Show("/rollbacks", p.chooseRollback)
	room.Show("/rollbacks/{version}", p.rollback)
	room.Act("/rollbacks/{version}", p.rollBack)
	room.Show("/trace", p.trace)
	room.Serve("GET /trace.csv", p.download)
}

func (p *pages) identify(ctx context.Context, token string) (api.Caller, error) {
	request := http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
	name, err := p.Authorize(request.WithContext(ctx), plan.PlantOperator)
	return api.Caller{Name: name, Role: plan.PlantOperator}, err
}

func (p *pages) palette(s wire.PlantStatus) *web.Palette {
	var candidates []plan.Version
	for _, r := range p.Memory().Plan.Rollouts {
		candidates = append(candidates, r.Version)
	}
	return web.NewPalette(s.Nodes, candidates, s.Withdrawn)
}

// plantPage is the agent's view of its plant.
type plantPage struct {
	wire.PlantStatus
	Headline, Link, Download words.Note
	Legend                   []web.Key
	Lines                    []web.Line
	Concerns                 web.Folded[web.Concern]
}

func (p *pages) plant(*web.Visit) (web.Page, error) {
	const shownDecisions = 50
	s := p.Status()
	s.Audit = s.Decisions()
	slices.Reverse(s.Audit)
	s.Audit = s.Audit[:min(len(s.Audit), shownDecisions)]
	palette := p.palette(s)
	page := plantPage{
		PlantStatus: s, Headline: web.Headline(s.Nodes, palette), Link: words.Link(s),
		Legend: palette.Legend(s.Nodes), Lines: palette.Lines(s.Nodes), Concerns: web.Fold(web.Troubles(s.Nodes)),
	}
	if s.Fetch.Version != "" {
		page.Download = words.Fetch(s.Fetch)
	}
	return web.Page{Template: "plant", Title: page.Headline.Text, Section: "Plant", Every: time.Second, Data: page}, nil
}

func (p *pages) chooseRollback(*web.Visit) (web.Page, error) {
	s := p.Status()
	return web.Page{Template: "choose", Title: "Roll back", Data: p.palette(s).Choices(s.Nodes)}, nil
}

// rollback shows what a local rollback would do, or once it is made, how far it has come.
func (p *pages) rollback(v *web.Visit) (web.Page, error) {
	version, s, memory := plan.Version(v.PathValue("version")), p.Status(), p.Memory()
	if slices.Contains(s.Withdrawn, version) {
		return web.Page{Template: "rollback", Title: "Rollback of " + string(version), Every: time.Second / 4, Data: progress(s, version)}, nil
	}
	if _, listed := memory.Plan.Models[version]; !listed {
		return web.Page{}, wire.Errorf(http.StatusNotFound, "plant %s has no version %.80q", s.Plant, version)
	}
	serves := map[fleet.NodeID]bool{}
	for _, n := range s.Nodes {
		serves[n.ID] = n.Version == version
	}
	preview := status.RollbackPreview{Version: version}
	preview.AddPlant(memory, func(id fleet.NodeID) bool { return serves[id] })
	return web.Page{Template: "confirm", Title: fmt.Sprintf("Roll back %s?", version), Every: time.Second, Data: preview}, nil
}

// progress counts the nodes that have left a version. A silent one has not, whatever it last said.
func progress(s wire.PlantStatus, version plan.Version) status.RollbackStatus {
	r := status.RollbackStatus{Version: version}
	for _, n := range slices.DeleteFunc(s.Nodes, web.Resting) {
		r.Nodes++
		if n.Version == version {
			r.Serving++
		}
		obstacle := status.Obstacle{Scope: fleet.Scope(n.ID), Reason: cmp.Or(n.Reason, "has not confirmed yet")}
		switch {
		case n.Version == version && n.State == health.Refused:
			r.Refused = append(r.Refused, obstacle)
		case n.Version == version || n.State == health.Unknown:
			r.Waiting = append(r.Waiting, obstacle)
		default:
			r.Confirmed++
		}
	}
	r.Done = r.Confirmed == r.Nodes
	return r
}

func (p *pages) rollBack(v *web.Visit) (next string, _ error) {
	order := wire.Order{Kind: plan.OperatorRollback, Version: plan.Version(v.PathValue("version")), Reason: v.PostFormValue("reason")}
	_, err := wire.Call[wire.Audit](v.Context(), wire.Loopback(p.api, v.Token), "agent", wire.PathPlantOrder, order)
	if refusal, ok := errors.AsType[*wire.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		return "", &web.Problem{Status: refusal.Status, Title: "The rollback is not safely saved yet", Cause: refusal.Message + " by reloading this page."}
	}
	return "/rollbacks/" + string(order.Version), err
}
