// Package web is HQ's control room. It is a client of the REST API that happens to run inside a replica: every page is
// made of the API's views and every button is one of its calls, made with the visitor's own token.
package web

import (
	"context"
	"embed"
	"net/http"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

//go:embed templates
var templates embed.FS

// The pauses between live updates.
const (
	usual  = time.Second
	urgent = 250 * time.Millisecond
)

type pages struct {
	*ui.Room
	api     http.Handler
	replica Replica
	views   shared
}

// Replica has the views that bypass the API.
type Replica struct {
	// Status returns the whole fleet's status if this replica leads. Writing and reading its JSON would double what the
	// fleet's page costs the leader.
	Status func(context.Context) (_ api.Status, leads bool)
	// Models returns the versions in this replica's own state, which is all there is to go by without a majority.
	Models func() []api.Model
	// Suspensions returns the orders that stand at this replica, until HQ has decided them.
	Suspensions func() []Suspension
	// Ended returns the file of the version's latest rollout if that has ended, or "".
	Ended func(plan.Version) string
	// CanReplace returns a test of whether another version is for any of this one's lines.
	CanReplace func(plan.Version) func(plan.Version) bool
	// Freeze returns the fleet's, or nil.
	Freeze func() *api.Freeze
	// Reaches reports whether the version's rollout has a line within the scope.
	Reaches func(plan.Version, fleet.Scope) bool
	// Preview gives the answer that HQ's rules would give to a person's command, and changes nothing. The replica has
	// caught up with the log to check the visitor's token.
	Preview func(by, token string, command rollout.Command) (api.Result, error)
}

// Mount adds the pages to a mux that serves the API. machine is this replica's name, and others has the addresses of the rest.
// noSuchCall answers a program that asks for an unknown address.
func Mount(mux *http.ServeMux, sessionKey [32]byte, signOuts ui.SignOutStore, replica Replica, machine string, others []string, noSuchCall http.HandlerFunc) *ui.Room {
	p := &pages{api: mux, replica: replica}
	p.Room = ui.New(mux, ui.Options{
		Key: sessionKey, SignOuts: signOuts, Machine: machine, Place: "HQ", Server: "HQ", Others: others, Templates: templates,
		Nav: []ui.Link{
			{Name: "Fleet", Path: "/"}, {Name: "Rollouts", Path: "/rollouts"},
			{Name: "Quality", Path: "/quality"}, {Name: "Models", Path: "/models"}, {Name: "History", Path: "/history"},
		},
		PlantPath: func(id fleet.PlantID) string { return "/plants/" + string(id) },
		Identify: func(ctx context.Context, token string) (api.Caller, error) {
			caller, err := hqclient.NewLocalClient(mux, token).Caller(ctx)
			if caller.NoMajority != "" {
				caller.NoMajority = strings.TrimSuffix(caller.NoMajority, ".") + p.suspended()
			}
			return caller, err
		},
	})
	p.Show("/{$}", p.fleet)
	p.Show("/plants/{plant}", p.plant)
	p.Show("/rollouts", p.rollouts)
	p.Show("/rollouts/{version}", p.rollout)
	p.Show("/rollbacks", p.chooseRollback)
	p.Show("/rollbacks/{version}", p.rollback)
	p.Show("/models", p.models)
	p.Show("/history", p.history)
	p.Show("/history/{seq}", p.decision)
	p.Show("/rollbacks/{version}/report", p.report)
	p.Show("/rollouts/{version}/report", p.releaseReport)
	p.Show("/quality", p.quality)
	p.Offer("/quality/{version}/csv", p.downloadQuality)
	p.Show("/start", p.chooseStart)
	p.Show("/start/{version}", p.plan)
	p.Act("/start/{version}", p.start)
	for verb := range actions {
		p.Show("/rollouts/{version}/"+verb, func(v *ui.Visit) (ui.Page, error) { return p.confirmSteering(v, verb) })
		p.Act("/rollouts/{version}/"+verb, func(v *ui.Visit) (string, error) { return p.steer(v, verb) })
	}
	p.Act("/rollbacks/{version}", p.rollBack)
	p.Show(pathSet, p.rollbackSet)
	p.Act(pathSet, p.rollBackSet)
	p.Otherwise(noSuchCall)
	return p.Room
}

// client returns the API as the visitor may use it. Without a majority it says so at once, where the API would wait.
func (p *pages) client(v *ui.Visit) (*hqclient.Client, error) {
	if err := v.LacksMajority(); err != nil {
		return nil, err
	}
	return hqclient.NewLocalClient(p.api, v.Token), nil
}

// checkChanged makes a page of a result that changed nothing, as when a colleague was first. The form's reason is kept nowhere.
func checkChanged(result api.Result, err error) error {
	if err == nil && !result.Changed {
		return rpc.Errorf(http.StatusConflict, "it was so already: %s", result.Summary)
	}
	return err
}

// refusal says why HQ would not take the visitor's command, or returns "".
func (p *pages) refusal(v *ui.Visit, command rollout.Command) string {
	return refusalOf(p.replica.Preview(v.Name, v.Token, command))
}

// refusalOf does not count the first request of two people, without which the second could never act.
func refusalOf(result api.Result, err error) string {
	if err := checkChanged(result, err); err != nil && !rollout.NeedsSecond(err) {
		return err.Error()
	}
	return ""
}

// version returns the version in the request's path.
func version(v *ui.Visit) (plan.Version, error) {
	version, err := plan.ParseVersion(v.PathValue("version"))
	if err != nil {
		return "", rpc.Errorf(http.StatusNotFound, "%v", err)
	}
	return version, nil
}
