package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// outcome is what a command line printed, and its exit status.
type outcome struct {
	status         int
	stdout, stderr string
}

func kestrel(t *testing.T, args ...string) outcome {
	t.Helper()
	var stdout, stderr bytes.Buffer
	// Some commands wait for ever by design.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	status := Run(ctx, args, &stdout, &stderr)
	if ctx.Err() != nil {
		t.Fatalf("%v did not end:\n%s%s", args, &stdout, &stderr)
	}
	return outcome{status, stdout.String(), stderr.String()}
}

func (o outcome) want(t *testing.T, status int, phrases ...string) {
	t.Helper()
	if o.status != status {
		t.Errorf("exit status %d, want %d\n%s%s", o.status, status, o.stdout, o.stderr)
	}
	wantPhrases(t, o.stdout+o.stderr, phrases...)
}

func wantPhrases(t *testing.T, text string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			t.Errorf("no %q in:\n%s", phrase, text)
		}
	}
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pretend starts a server with the machine's certificate for each handler, and points KESTREL_CONFIG at them.
// A nil handler is a machine that is switched off.
func pretend(t *testing.T, machine pki.Name, handlers ...http.HandlerFunc) {
	t.Helper()
	dir := t.TempDir()
	authority, err := pki.NewAuthority()
	mustSucceed(t, err)
	mustSucceed(t, authority.Issue(dir, machine))
	first, err := pki.Load(dir)
	mustSucceed(t, err)
	text := "ca: ca.pem\ntoken: secret\n" + map[pki.Role]string{pki.HQ: "replicas:\n", pki.Site: "agents:\n"}[machine.Role]
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for i, handler := range handlers {
		identity := first
		if machine.Role == pki.Site && i > 0 {
			own := t.TempDir()
			mustSucceed(t, authority.Issue(own, pki.AgentName(machine.Plant(), i+1)))
			identity, err = pki.Load(own)
			mustSucceed(t, err)
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		mustSucceed(t, err)
		text += fmt.Sprintf("  - %s\n", listener.Addr())
		if handler == nil {
			defer listener.Close() // only once the others have their ports
			continue
		}
		// Unlike httptest's, this server ends its handlers' contexts when it stops, and does not wait for them.
		servers.Go(func() { _ = rpc.Serve(t.Context(), listener, identity.ServerTLS(), handler) })
	}
	path := filepath.Join(dir, "operator.yaml")
	mustSucceed(t, os.WriteFile(path, []byte(text), 0o600))
	t.Setenv("KESTREL_CONFIG", path)
}

func answering(v any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { rpc.WriteJSON(w, http.StatusOK, v) }
}

func refusing(status int, message string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { rpc.WriteError(w, rpc.Errorf(status, "%s", message)) }
}

// progressing accepts any change, and answers reads with the views in turn, the last for ever.
func progressing[T any](views ...T) http.HandlerFunc {
	var reads atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			rpc.WriteJSON(w, http.StatusOK, api.Result{Epoch: 9, Changed: true, Summary: "rolled back v2"})
			return
		}
		rpc.WriteJSON(w, http.StatusOK, views[min(int(reads.Add(1)), len(views))-1])
	}
}

func TestBadUsageExitsTwo(t *testing.T) {
	pretend(t, pki.ReplicaName(1), func(http.ResponseWriter, *http.Request) { t.Error("HQ was called") })
	for line, phrase := range map[string]string{
		"statsu":                         "Did you mean",
		"rollout":                        "needs one of",
		"rollout begin x --wait":         `no command "begin"`,
		"rollback":                       "an argument is missing",
		"rollout pause v2 too many":      `"too" is one argument too many`,
		"rollback ../v2":                 "not a valid name",
		"rollback v2 --to a/b":           "not a valid name",
		"status a/b/c/d":                 "not a scope",
		"status -o yaml":                 "use text or json",
		"rollout advance v2":             "needs --reason",
		"rollout wait v2 --timeout 10":   "with its unit",
		"rollout start missing.yaml":     "missing.yaml",
		"model publish --version v2":     "give either",
		"model publish gone --version v": "gone",
		"plant status":                   "lists no agents",
		"status --config missing.yaml":   "missing.yaml",
	} {
		t.Run(line, func(t *testing.T) { kestrel(t, strings.Fields(line)...).want(t, exitBadInput, phrase) })
	}
}

func TestHQsAnswerSetsTheExitStatus(t *testing.T) {
	for answer, exit := range map[int]int{400: exitBadInput, 403: exitFailed, 409: exitFailed, 503: exitFailed, 504: exitUnknown} {
		pretend(t, pki.ReplicaName(1), refusing(answer, "because"))
		kestrel(t, "rollout", "pause", "v2").want(t, exit, "because")
	}
}

func TestRollbackToSaysWhatEachLineWillServe(t *testing.T) {
	result := api.Result{Changed: true, Summary: "rolled back v2; 1 line will NOT serve v3", Details: []string{"p01/l01 will serve v1, not v3"}}
	pretend(t, pki.ReplicaName(1), func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			answering(api.RollbackStatus{Version: "v2", Done: true})(w, r)
		} else {
			answering(result)(w, r)
		}
	})
	for _, flags := range []string{"", "--wait", "-o json", "--wait -o json"} {
		kestrel(t, strings.Fields("rollback v2 --to v3 "+flags)...).want(t, exitDone, result.Summary, result.Details[0])
	}
}

func TestRollbackWait(t *testing.T) {
	started := api.RollbackStatus{Version: "v2", Nodes: 100, Waiting: []api.Obstacle{{Scope: "p01", Reason: "has yet to confirm"}}}
	done := api.RollbackStatus{Version: "v2", Nodes: 100, Confirmed: 100, Done: true}
	cut := api.RollbackStatus{Version: "v2", Nodes: 100, Confirmed: 90, Waiting: []api.Obstacle{{Scope: "p07", Reason: "no report from p07 for 6m"}}}
	stuck := api.RollbackStatus{Version: "v2", Nodes: 100, Confirmed: 99, Refused: []api.Obstacle{{Scope: "p02/l04", Reason: "a lone node"}}}

	pretend(t, pki.ReplicaName(1), nil, progressing(started, done))
	kestrel(t, "rollback", "v2", "--wait").want(t, exitDone, "rolled back v2", "v2 is out of service: 100 of 100 nodes confirmed within")

	pretend(t, pki.ReplicaName(1), progressing(stuck))
	kestrel(t, "rollback", "v2", "--wait").want(t, exitFailed, "p02/l04  a lone node", "1 line cannot leave v2 yet", "by itself once a line mate is back", "rollback --to")

	pretend(t, pki.ReplicaName(1), progressing(cut))
	kestrel(t, "rollback", "v2", "--wait", "--timeout", "1ms").want(t, exitUnknown, "rolled back v2", "p07")
	got := kestrel(t, "rollback", "v2", "--wait", "--timeout", "3s", "-o", "json")
	got.want(t, exitUnknown, "timed out")
	wantPhrases(t, got.stderr, "90 of 100 nodes confirmed within", "p07: no report for 6m")
	var report rollbackReport
	mustSucceed(t, json.Unmarshal([]byte(got.stdout), &report))
	if report.Done || len(report.Waiting) != 1 || report.Took >= 3 {
		t.Errorf("the cut plant hides how quick the others were: %+v", report)
	}
}

func TestRolloutWait(t *testing.T) {
	blocked := api.RolloutStatus{Version: "v2", State: api.Running, Wave: 1, Waves: make([]api.WaveStatus, 2), Reason: "no report from p01/l01/n2"}
	for phase, exit := range map[api.Phase]int{api.Done: exitDone, api.RolledBack: exitFailed, api.Cancelled: exitFailed} {
		ended := blocked
		ended.State, ended.Reason = phase, "the end"
		pretend(t, pki.ReplicaName(1), progressing(blocked, ended))
		kestrel(t, "rollout", "wait", "v2").want(t, exit, blocked.Reason, "the end")
	}
	pretend(t, pki.ReplicaName(1), progressing(blocked))
	kestrel(t, "rollout", "wait", "v2", "--timeout", "10ms").want(t, exitUnknown, "timed out")
}

func TestUsersTextCannotSteerTheTerminal(t *testing.T) {
	const hostile = "a\x1b[2J\u009b2J\r\u202eb\nforged row"
	pretend(t, pki.ReplicaName(1), answering([]api.Entry{{By: "dana", Summary: hostile, Reason: hostile}}))
	text, asJSON := kestrel(t, "history"), kestrel(t, "history", "-o", "json")
	pretend(t, pki.ReplicaName(1), refusing(409, hostile))
	for _, out := range []string{text.stdout, asJSON.stdout, kestrel(t, "history").stderr} {
		if strings.ContainsAny(out, "\x1b\u009b\r\u202e") || !strings.Contains(out, "forged row") {
			t.Errorf("got %q", out)
		}
	}
	if strings.Contains(text.stdout, "\nforged") {
		t.Errorf("a reason made a row of its own: %q", text.stdout)
	}
	var entries []api.Entry
	mustSucceed(t, json.Unmarshal([]byte(asJSON.stdout), &entries))
	if entries[0].Reason != hostile {
		t.Errorf("JSON changed the text to %q", entries[0].Reason)
	}
}

func TestPlantCommandsUseWhicheverAgentAnswers(t *testing.T) {
	agent := pki.AgentName("p01", 1)
	working := answering(api.SiteStatus{Plant: "p01", HQAge: 400, Account: api.Account{Nodes: []api.NodeStatus{{ID: "p01/l01/n1", State: health.Current, Version: "v1"}}}})
	frozen := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	for _, first := range []http.HandlerFunc{nil, frozen, refusing(503, "starting")} {
		pretend(t, agent, first, working)
		kestrel(t, "plant", "status").want(t, exitDone, "CUT OFF", "6m40s", "1 on v1")
	}
	pretend(t, agent, nil, refusing(503, "only one disk holds it"))
	kestrel(t, "plant", "rollback", "v2", "--reason", "x").want(t, exitUnknown, "only one disk", "refused", "safe to repeat")
	pretend(t, agent, refusing(403, "not a plant operator"))
	kestrel(t, "plant", "rollback", "v2", "--reason", "x").want(t, exitFailed, "not a plant operator")
}

func TestAPlantsPeopleMayLeaveOutThePlant(t *testing.T) {
	pretend(t, pki.AgentName("p01", 1), func(w http.ResponseWriter, r *http.Request) {
		var order api.Order
		if json.NewDecoder(r.Body).Decode(&order) != nil {
			rpc.WriteJSON(w, http.StatusOK, api.SiteStatus{Plant: "p01"})
		} else if order.Kind == plan.AllowStop && order.Reason == "x" && pki.BearerToken(r.Header) == "secret" {
			rpc.WriteJSON(w, http.StatusOK, api.Audit{Order: order, By: "dana"})
		}
	})
	for _, line := range []string{"l03", "p01/l03"} {
		kestrel(t, "plant", "allow-stop", line, "--reason", "x").want(t, exitDone, "dana allowed line p01/l03 to stop")
	}
	kestrel(t, "plant", "start-node", "n1", "--reason", "x").want(t, exitBadInput, "PLANT/LINE/NODE")
}

func TestPlantStatusListsEachDecisionOnce(t *testing.T) {
	trip := func(by string, wave int) api.Audit {
		return api.Audit{Order: api.Order{Kind: plan.DisagreementAlarm, Version: "v2", Reason: by + " saw it"}, Time: time.Now(), By: by, Rollout: 5, Wave: wave}
	}
	pretend(t, pki.AgentName("p01", 1), answering(api.SiteStatus{
		Audit: []api.Audit{trip("p01/site/1", 1), trip("p01/site/2", 1), trip("p01/site/2", 2)},
		Locals: plan.Locals{
			{Kind: plan.DisagreementAlarm, Version: "v2", Rollout: 5, Wave: 1, Line: "p01/l01"}, {Kind: plan.DisagreementAlarm, Version: "v2", Rollout: 5, Wave: 2},
			{Kind: plan.CountsRollback, Version: "v3"},
		},
	}))
	got := kestrel(t, "plant", "status")
	got.want(t, exitDone, "rolled back v3")
	if strings.Count(got.stdout, "held v2 in shadow") != 2 || strings.Count(got.stdout, "time unknown") != 1 {
		t.Errorf("want a disagreement alarm for each wave, and only the rollback without a time:\n%s", got.stdout)
	}
}

func TestAgentThatNeverReadsAnOrderHoldsUpNeitherTheCommandNorTheTest(t *testing.T) {
	frozen := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	pretend(t, pki.AgentName("p01", 1), frozen, answering(api.Audit{By: "dana"}))
	kestrel(t, "plant", "rollback", "v2", "--reason", "x").want(t, exitDone, "Saved: dana", "on 0 of 2 disks")
}
