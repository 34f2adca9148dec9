// Package web is a plant's own control room. It needs nothing but the site agent that serves it, so it works while the
// plant is cut off. Orders, labels and traces go through the agent's API, with the visitor's own token.
package web

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger"
	"kestrel/internal/site/mappings"
	"kestrel/internal/site/references"
	"kestrel/internal/site/spare"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

//go:embed templates
var templates embed.FS

// Agent is what the pages need of the site agent.
type Agent struct {
	Identity *pki.Identity
	// Others has the addresses of the plant's other agents, and Proxy, unless nil, leads to them.
	Others []string
	Proxy  *url.URL
	// LAN calls those agents.
	LAN       *http.Client
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// Status and Memory are called only once a token has been accepted, and so once there is a plan.
	Status func() api.SiteStatus
	Memory func() fence.Memory
	// Boot returns the number of the boot in which a node was last heard.
	Boot func(fleet.NodeID) uint64
	// Spares returns the orders to replace nodes.
	Spares func() spare.Book
	// Rollback says how far the plant has come in leaving a version, and Account what was last heard of each line.
	Rollback func(plan.Version) api.RollbackStatus
	Account  func() []account.Line
	// Watches returns the watch of each track, or of one line's.
	Watches func(fleet.LineID) ([]linewatch.View, error)
	// Ledger and References check no token, so a page that changes them must.
	Ledger     *ledger.Ledger
	References *references.Library
	Mappings   *mappings.Service
}

type pages struct {
	Agent
	api http.Handler
}

// Mount adds the pages to a mux that serves the agent's API. The agent must run what it returns.
func Mount(mux *http.ServeMux, agent Agent) (run func(context.Context)) {
	signOuts := mountSignOuts(mux, agent)
	p, plant := &pages{agent, mux}, string(agent.Identity.Name.Plant())
	room := ui.New(mux, ui.Options{
		Key: agent.Identity.SessionKey(), SignOuts: signOuts, Machine: agent.Identity.Name.ID,
		Place: "Plant " + plant, Server: "This site agent",
		Others: agent.Others, Templates: templates, Identify: p.identify,
		Nav: []ui.Link{
			{Name: "Plant", Path: "/"}, {Name: "Watch", Path: "/watch"}, {Name: "Trace", Path: "/trace"}, {Name: "Part", Path: "/part"},
			{Name: "Labels", Path: "/labels"}, {Name: "References", Path: "/references"},
		},
		PlantPath: func(fleet.PlantID) string { return "/" },
	})
	room.Show("/{$}", p.plant)
	room.Show("/rollbacks", p.chooseRollback)
	room.Show("/rollbacks/{version}", p.rollback)
	room.Act("/rollbacks/{version}", p.rollBack)
	room.Show("/watch", p.watches)
	room.Show("/watch/{plant}/{line}", p.watch)
	room.Act("/watch/{plant}/{line}/accept", p.accept)
	room.Act("/watch/{plant}/{line}/challenge", p.challenge)
	room.Show("/trace", p.trace)
	room.Offer("/trace.csv", p.download)
	room.Show("/nodes/{node...}", p.node)
	room.Act("/nodes/{node...}", p.resolve)
	room.Show("/part", p.part)
	room.Show("/labels", p.labels)
	room.Receive("/labels", p.uploadLabels)
	room.Act("/mappings/{id}", p.forgetMapping)
	room.Show("/queue", p.queue)
	room.Act("/queue", p.label)
	room.Offer("/queue/picture", p.partPicture)
	room.Show("/references", p.references)
	room.Receive("/references", p.addReferences)
	room.Show("/references/{line}", p.gallery)
	room.Show("/missed/{version}", p.gallery)
	room.Show("/reference/{line}/{key}", p.reference)
	room.Act("/reference/{line}/{key}", p.removeReference)
	room.Offer("/reference/{line}/{key}/picture", p.referencePicture)
	room.Otherwise(func(w http.ResponseWriter, r *http.Request) {
		status := http.StatusNotFound
		if allowed := methodsAt(mux, r); len(allowed) > 0 {
			status = http.StatusMethodNotAllowed
			w.Header().Set("Allow", strings.Join(allowed, ", "))
		}
		rpc.WriteError(w, rpc.Errorf(status, "a site agent has no call %.20s %.200q", r.Method, r.URL.Path))
	})
	return signOuts.keepShared
}

// methodsAt returns the methods that the request's path has. A mux says so itself only while no pattern takes all paths.
func methodsAt(mux *http.ServeMux, r *http.Request) []string {
	methods := []string{http.MethodDelete, http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut}
	return slices.DeleteFunc(methods, func(method string) bool {
		_, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL, Host: r.Host})
		return pattern == "/"
	})
}

func (p *pages) identify(ctx context.Context, token string) (caller api.Caller, err error) {
	request := http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
	for _, role := range []plan.Role{plan.PlantOperator, plan.PlantQuality, plan.PlantViewer} {
		caller.Role = role
		if caller.Name, err = p.Authorize(request.WithContext(ctx), role); rpc.StatusOf(err) != http.StatusForbidden {
			break
		}
	}
	return caller, err
}

// post makes a call of the agent's API with the visitor's token.
func post[Out any](p *pages, v *ui.Visit, path string, in any) (Out, error) {
	return rpc.Call[Out](v.Context(), rpc.Loopback(p.api, v.Token), "agent", path, in)
}

// mayInspect refuses a visitor who may only read.
func mayInspect(v *ui.Visit) error {
	if !v.Inspects() {
		return rpc.Errorf(http.StatusForbidden, "token %s has the role %s, and this needs %s", v.Name, v.Role, plan.PlantQuality)
	}
	return nil
}

// skipped returns how many items of a list the visitor has passed over.
func skipped(v *ui.Visit, most int) int {
	n, _ := strconv.Atoi(v.FormValue("skip")) // a mangled address gives the first page
	return min(max(n, 0), most)
}

// pager is the part of a list that a page shows, and the addresses of those beside it.
type pager struct {
	From, To, Total int
	Previous, Next  string
}

// pagerOf leads no further than reach items into the list.
func pagerOf(v *ui.Visit, size, total, reach int) pager {
	reach = min(reach, total)
	skip := skipped(v, max(0, reach-1))
	at := func(skip int) string {
		query := v.URL.Query()
		query.Set("skip", strconv.Itoa(skip))
		query.Del("removed")
		return v.URL.Path + "?" + query.Encode()
	}
	page := pager{From: skip, To: min(skip+size, reach), Total: total}
	if skip > 0 {
		page.Previous = at(max(0, skip-size))
	}
	if page.To < reach {
		page.Next = at(page.To)
	}
	return page
}

func (p *pages) palette(s api.SiteStatus) *ui.Palette {
	var candidates []plan.Version
	for _, r := range p.Memory().Plan.Rollouts {
		if r.Late {
			continue
		}
		candidates = append(candidates, r.Version)
	}
	return ui.NewPalette(s.Nodes, candidates, s.Withdrawn)
}

// plantPage is the agent's view of its plant.
type plantPage struct {
	api.SiteStatus
	Headline, Link, Download words.Note
	Legend                   []ui.Key
	Lines                    []ui.Line
	Concerns                 ui.Folded[ui.Concern]
	// Routine has the holds that need nobody's attention.
	Routine []api.Obstacle
	// AllServe says that every line in service is known to give verdicts.
	AllServe bool
}

func (p *pages) plant(*ui.Visit) (ui.Page, error) {
	const shownDecisions = 50
	s := p.Status()
	s.Audit = s.Decisions()
	slices.Reverse(s.Audit)
	s.Audit = s.Audit[:min(len(s.Audit), shownDecisions)]
	palette := p.palette(s)
	concerns := ui.Alarms(s.Account)
	for _, agent := range words.SilentAgents(s.Agents) {
		concerns = append(concerns, ui.Concern{Scope: fleet.Scope(pki.AgentName(s.Plant, agent.Number).ID), Note: words.Agent(agent)})
	}
	suspected, routine := words.Holds(s.Holds)
	concerns = slices.Concat(concerns, ui.Obstacles(words.Wary, suspected), ui.Troubles(s.Nodes, s.Account), ui.Obstacles(words.Wary, words.Warnings(s.Account)))
	page := plantPage{
		SiteStatus: s, Headline: ui.Qualify(ui.Headline(s.Account, palette), concerns), Link: words.Link(s),
		Legend: palette.Legend(s.Nodes), Lines: palette.Lines(s.Account), Concerns: ui.Fold(concerns), Routine: routine,
	}
	page.AllServe = !slices.ContainsFunc(s.Lines, func(line api.LineStatus) bool {
		return line.State != api.LineServing && !line.State.Resting()
	})
	if page.Headline.Tone == words.Well && !s.Connected {
		page.Headline = words.Wary.Of("%s, but HQ is out of reach", page.Headline.Text)
	}
	if s.Isolated {
		page.Headline = words.Alarm.Of(words.Isolated)
	}
	if s.Fetch.Version != "" {
		page.Download = words.Fetch(s.Fetch)
	}
	return ui.Page{Template: "plant", Title: page.Headline.Text, Section: "Plant", Every: time.Second, Data: page}, nil
}

func (p *pages) chooseRollback(*ui.Visit) (ui.Page, error) {
	s := p.Status()
	return ui.Page{Template: "choose", Title: "Roll back", Data: p.palette(s).Choices(s.Nodes, p.Memory().Plan.Models)}, nil
}

// confirmPage is what a rollback would do.
type confirmPage struct {
	api.RollbackPreview
	Isolated bool
}

// progressPage is how far a rollback has come.
type progressPage struct {
	api.RollbackStatus
	Isolated bool
}

// rollback shows what a local rollback would do, or once it is made, how far it has come.
func (p *pages) rollback(v *ui.Visit) (ui.Page, error) {
	version, s, memory := plan.Version(v.PathValue("version")), p.Status(), p.Memory()
	if slices.Contains(s.Withdrawn, version) {
		return ui.Page{Template: "rollback", Title: "Rollback of " + string(version), Every: time.Second / 4, Data: progressPage{p.Rollback(version), s.Isolated}}, nil
	}
	if _, listed := memory.Plan.Models[version]; !listed {
		return ui.Page{}, rpc.Errorf(http.StatusNotFound, "plant %s has no version %.80q", s.Plant, version)
	}
	twins := slices.DeleteFunc(memory.Plan.Twins(version), func(twin plan.Version) bool { return slices.Contains(s.Withdrawn, twin) })
	outcome := preview.InPlant(version, twins, memory, p.Account())
	return ui.Page{Template: "confirm", Title: fmt.Sprintf("Roll back %s?", version), Every: time.Second, Data: confirmPage{outcome, s.Isolated}}, nil
}

func (p *pages) rollBack(v *ui.Visit) (next string, _ error) {
	order := api.Order{Kind: plan.OperatorRollback, Version: plan.Version(v.PathValue("version")), Reason: v.PostFormValue("reason")}
	order.WithoutFallback = v.PostFormValue("without-fallback") != ""
	_, err := post[api.Audit](p, v, api.PathPlantOrder, order)
	if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
		return "", &ui.Problem{Status: refusal.Status, Title: "The rollback is not safely saved yet", Cause: refusal.Message + " by reloading this page."}
	}
	return "/rollbacks/" + string(order.Version), err
}
