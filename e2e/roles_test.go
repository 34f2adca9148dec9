package e2e

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/poll"
	"kestrel/internal/rpc"
)

// operatorFile writes a configuration with the token: for a plant's agents, or for HQ if plant is empty.
func (r *rig) operatorFile(name string, plant fleet.PlantID, token string) string {
	r.t.Helper()
	key, addrs := "replicas", r.config("hq/1").Replicas
	if plant != "" {
		key, addrs = "agents", r.config(pki.AgentName(plant, 1).ID).Agents
	}
	return r.file(name+"-at-"+cmp.Or(string(plant), "hq")+".yaml", fmt.Sprintf("%s: [%s]\nca: %s\ntoken: %s\n", key, strings.Join(addrs, ", "), r.CA(), token))
}

func TestEachTokenIsRefusedWhatIsNotItsOwn(t *testing.T) {
	if inVirtualTime(t, TestEachTokenIsRefusedWhatIsNotItsOwn) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	tokens := map[string]string{}
	for _, role := range []plan.Role{plan.Viewer, plan.Operator, plan.Admin} {
		tokens["the-"+string(role)] = r.token("the-"+string(role), role)
	}
	for _, plant := range []string{"p01", "p02"} {
		for _, role := range []plan.Role{plan.Labels, plan.PlantOperator, plan.JoinNode} {
			tokens[plant+"-"+string(role)] = r.token(plant+"-"+string(role), role, "--plant", plant)
		}
	}
	tokens["left"] = r.token("left", plan.Admin)
	r.run("token", "revoke", "left", "--reason", "left the company")
	r.publish("v2", goodModel)
	r.trial("v2")
	r.awaitWhole()

	viewers, operators, admins := []string{"the-viewer", "the-operator", "the-admin"}, []string{"the-operator", "the-admin"}, []string{"the-admin"}
	for _, c := range []struct {
		at      fleet.PlantID
		args    []string
		allowed []string
	}{
		{"", []string{"status"}, viewers},
		{"", []string{"machine", "list"}, viewers},
		{"", []string{"rollout", "pause", "v2", "--reason", "lunch"}, operators},
		{"", []string{"token", "create", "made", "--role", "viewer"}, admins},
		{"", []string{"hq", "backup", filepath.Join(r.Dir(), "backup.tar"), "--replace"}, admins},
		{"", []string{"hq", "raise-level", "--reason", "for good"}, admins},
		{"", []string{"hq", "rotate-key", "--reason", "yearly"}, admins},
		{"p01", []string{"plant", "labels", r.file("labels.csv", "part,line,defective\nA-1,l01,no\n")}, []string{"p01-labels", "p01-plant-operator"}},
		{"p01", []string{"plant", "status"}, []string{"p01-plant-operator"}},
		{"p01", []string{"plant", "rollback", "v2", "--reason", "scrap is up"}, []string{"p01-plant-operator"}},
		{"", []string{"rollback", "v2", "--reason", "misses cracks"}, operators},
		{"", []string{"machine", "revoke", "p02/site/2", "--reason", "stolen"}, admins},
	} {
		for name, token := range tokens {
			if !slices.Contains(c.allowed, name) {
				r.exits(1, append(c.args, "--config", r.operatorFile(name, c.at, token))...).says("token")
			}
		}
		for _, name := range c.allowed {
			r.run(append(c.args, "--config", r.operatorFile(name, c.at, tokens[name]))...)
		}
	}

	history := r.history()
	for _, want := range []api.Entry{
		{By: "admin", Action: api.ActionRevokeToken, Reason: "left the company"},
		{By: "the-operator", Action: api.ActionPause, Reason: "lunch"},
		{By: "the-admin", Action: api.ActionRotateKey, Reason: "yearly"},
		{By: "the-operator", Action: api.ActionRollback, Reason: "misses cracks"},
		{By: "the-admin", Action: api.ActionRevokeMachine, Reason: "stolen"},
	} {
		if !slices.ContainsFunc(history, func(e api.Entry) bool {
			return e.By == want.By && e.Action == want.Action && e.Reason == want.Reason
		}) {
			t.Errorf("the history lacks %s by %s because of %q", want.Action, want.By, want.Reason)
		}
	}
	for _, e := range history {
		if _, ours := tokens[e.By]; ours && !slices.Contains(operators, e.By) {
			t.Errorf("%s was able to do this: %s", e.By, e.Summary)
		}
	}
	r.inPlant("p01", 0, "status").says("p01-plant-operator", "scrap is up")
}

// reaches makes a call with an empty body, and returns its status, or zero if the handshake fails.
func reaches(t *testing.T, config *tls.Config, addr, route string) int {
	t.Helper()
	// The caller takes any server, so that it is the server that refuses.
	config.VerifyConnection = nil
	client := rpc.NewBulkClient(config, nil)
	defer client.CloseIdleConnections()
	method, path, _ := strings.Cut(route, " ")
	req, err := http.NewRequestWithContext(t.Context(), method, "https://"+addr+path, nil)
	must(t, err)
	resp, err := client.Do(req)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

func TestEachCertificateIsRefusedWhatIsNotItsOwn(t *testing.T) {
	if inVirtualTime(t, TestEachCertificateIsRefusedWhatIsNotItsOwn) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	const replica, agent, node = "hq/1", "p01/site/2", "p01/l01/n2"
	callers := map[string]*tls.Config{"nobody": r.identity(node).AnonymousTLS()}
	for _, name := range []string{replica, agent, node, "p02/site/1", "p02/l01/n1"} {
		callers[name] = r.identity(name).ClientTLS()
	}
	other, err := pki.NewAuthority()
	must(t, err)
	dir := t.TempDir()
	must(t, other.Issue(dir, pki.AgentName("p01", 2)))
	foreign, err := pki.Load(dir)
	must(t, err)
	callers["an agent of another cluster"] = foreign.ClientTLS()

	model := "GET " + modelstore.PathPrefix + "no-digest/manifest"
	for _, c := range []struct {
		at, route string
		allowed   []string
	}{
		{"hq/2", "POST /replica/v1/log", []string{replica}},
		{"hq/2", "POST " + rpc.PathPlan, []string{agent, "p02/site/1"}},
		{"hq/2", "POST " + rpc.PathExchange, []string{agent, "p02/site/1"}},
		{"hq/2", "POST " + rpc.PathShowSnapshot, []string{agent, "p02/site/1"}},
		{"hq/2", "POST " + rpc.PathFinalTotals, []string{agent, "p02/site/1"}},
		{"hq/2", model, []string{replica, agent, "p02/site/1"}},
		{"hq/2", "GET /v1/status", nil},
		{"p01/site/1", "POST " + rpc.PathPoll, []string{node}},
		{"p01/site/1", "POST " + part.PathShip, []string{node}},
		{"p01/site/1", "POST " + rpc.PathOtherAgent, []string{agent}},
		{"p01/site/1", model, []string{agent, node}},
		{"p01/site/1", "POST " + part.PathTrace, nil},
		{"p01/site/1", "POST " + api.PathPlantOrder, nil},
		{"p01/l01/n1", "POST " + rpc.PathLineMate, []string{node}},
		{"p01/l01/n1", "POST " + part.PathFlush, []string{agent}},
	} {
		for name, config := range callers {
			status := reaches(t, config, r.config(c.at).Listen, c.route)
			if refused := status == 0 || status == http.StatusUnauthorized || status == http.StatusForbidden; refused == slices.Contains(c.allowed, name) {
				t.Errorf("%s at %s gives %s the status %d", c.route, c.at, name, status)
			}
		}
	}

	call := func(as string) *http.Client {
		client := rpc.NewClient(callers[as], nil)
		t.Cleanup(client.CloseIdleConnections)
		return client
	}
	answer, err := rpc.Call[rpc.PlanAnswer](t.Context(), call("p02/site/1"), r.config(replica).Listen, rpc.PathPlan, rpc.PlanRequest{})
	must(t, err)
	if p, err := r.identity("p02/site/1").OpenPlan(answer.Plan, "p02"); err != nil || p.Plant != "p02" {
		t.Errorf("an agent of p02 does not get its own plan: %v", err)
	}
	inAnothersName := poll.Poll{Statement: poll.Statement{Report: health.Node{ID: "p01/l01/n1"}}}
	polls := rpc.NewStream[poll.Poll, poll.Answer](t.Context(), rpc.NewBulkClient(callers[node], nil), r.config(agent).Listen, rpc.PathPoll)
	defer polls.Close()
	if _, err := polls.Ask(t.Context(), inAnothersName); err == nil || !strings.Contains(err.Error(), "only for itself") {
		t.Errorf("a node's report for another gives %v", err)
	}

	// A node's request counts only if an agent of its own plant passes it on.
	application, err := r.identity(node).Reapply(nil)
	must(t, err)
	leader, err := r.Leader(t.Context())
	must(t, err)
	for _, as := range []string{"nobody", node, "p02/site/1"} {
		r.await(func() error {
			_, err := rpc.Call[pki.Grant](t.Context(), call(as), r.config(leader).Listen, rpc.PathEnrol, rpc.Enrolment{Application: application})
			if err == nil || !strings.Contains(err.Error(), "only through a site agent of p01") {
				leader, _ = r.Leader(t.Context())
				return fmt.Errorf("a node's enrolment through %s gives %w", as, err)
			}
			return nil
		})
	}
}
