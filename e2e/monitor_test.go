package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

const alertRules = "../monitoring/alerts.yml"

func needsPrometheus(t *testing.T) {
	t.Helper()
	_, server := exec.LookPath("prometheus")
	_, tool := exec.LookPath("promtool")
	needs(t, "prometheus and promtool", errors.Join(server, tool), "run .ci/install-prometheus DIR, and put DIR on PATH")
}

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, out)
	}
}

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	needsPrometheus(t)
	promtool(t, "", "check", "rules", alertRules)
	promtool(t, "", "check", "config", "--syntax-only", "../monitoring/prometheus.yml")
	promtool(t, "", "test", "rules", "../monitoring/alerts_test.yml")
}

// monitorGet fetches a URL of the lab, with a token if one is given.
func monitorGet(r *rig, role pki.Role, url, token string) (status int, text string) {
	r.t.Helper()
	trust, err := pki.OperatorTLS(r.CA(), role)
	must(r.t, err)
	client := rpc.NewBulkClient(trust, nil)
	defer client.CloseIdleConnections()
	req, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, url, nil)
	must(r.t, err)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := client.Do(req)
	must(r.t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	must(r.t, err)
	return resp.StatusCode, string(body)
}

// monitorTargets returns the TLS port of each machine with the role at HQ or in p01.
func monitorTargets(r *rig, role pki.Role) (addrs []string) {
	s, err := r.Status(r.t.Context())
	must(r.t, err)
	for _, p := range s.Processes {
		if p.Role == role && !strings.HasPrefix(p.Name, "p02") {
			c, err := config.LoadMachine(p.Config)
			must(r.t, err)
			addrs = append(addrs, c.Listen)
		}
	}
	return addrs
}

func monitorToken(r *rig, name string, flags ...string) string {
	return strings.TrimSpace(r.run(append([]string{"token", "create", name}, flags...)...).stdout)
}

func TestOnlyTheRightTokenMayScrape(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	viewer, other := monitorToken(r, "viewer", "--role", "viewer"), monitorToken(r, "other", "--role", "metrics", "--plant", "p02")
	labels, own := monitorToken(r, "labels", "--role", "labels", "--plant", "p01"), monitorToken(r, "own", "--role", "metrics", "--plant", "p01")
	for role, allowed := range map[pki.Role]string{pki.HQ: viewer, pki.Site: own, pki.Node: own} {
		target := "https://" + monitorTargets(r, role)[0] + "/metrics"
		r.await(func() error {
			if status, text := monitorGet(r, role, target, allowed); status != http.StatusOK {
				return fmt.Errorf("%s: %d %s", role, status, text)
			}
			return nil
		})
		for _, token := range []string{"", viewer, other, labels, own} {
			if status, _ := monitorGet(r, role, target, token); token != allowed && status != http.StatusUnauthorized && status != http.StatusForbidden {
				t.Errorf("%s answered a wrong token with %d", role, status)
			}
		}
	}
	if status, _ := monitorGet(r, pki.Site, "https://"+monitorTargets(r, pki.Site)[0]+api.PathPlantStatus, own); status != http.StatusForbidden {
		t.Errorf("the role metrics got %d from another call", status)
	}
	if status, _ := monitorGet(r, pki.Node, r.process(string(r.Nodes("p01")[0])).URL+"/metrics", own); status != http.StatusNotFound {
		t.Errorf("the camera port answered %d", status)
	}
	monitorCheckLogs(r)
}

// monitorCheckLogs fails the test if a machine has logged a token, a part's id, one of the secrets, or plain text.
func monitorCheckLogs(r *rig, secrets ...string) {
	r.t.Helper()
	secrets = append(secrets, "kst_")
	for _, attempt := range r.awaitParts("*", 10) {
		secrets = append(secrets, attempt.Part)
	}
	s, err := r.Status(r.t.Context())
	must(r.t, err)
	for _, p := range s.Processes {
		text, err := os.ReadFile(p.Log)
		must(r.t, err)
		for line := range strings.Lines(string(text)) {
			if !strings.HasPrefix(line, "time=") || slices.ContainsFunc(secrets, func(s string) bool { return strings.Contains(line, s) }) {
				r.t.Errorf("%s logged %s", p.Name, line)
			}
		}
	}
}

// prometheus is a running server.
type prometheus struct {
	*rig
	url string
}

func startPrometheus(r *rig, tokens map[pki.Role]string) prometheus {
	rules, err := filepath.Abs(alertRules)
	must(r.t, err)
	text := fmt.Sprintf("global: {scrape_interval: 5s, evaluation_interval: 1s}\nrule_files: [%q]\nscrape_configs:\n", rules)
	serverNames := map[pki.Role]string{pki.Node: pki.NodeHost}
	for role, token := range tokens {
		text += fmt.Sprintf("  - {job_name: kestrel-%s, scheme: https, tls_config: {ca_file: %q, server_name: %q}, authorization: {credentials: %s}, static_configs: [{targets: ['%s']}]}\n",
			role, r.CA(), serverNames[role], token, strings.Join(monitorTargets(r, role), "', '"))
	}
	log, err := os.Create(r.file("prometheus/output", ""))
	must(r.t, err)
	defer log.Close()
	cmd := exec.Command("prometheus", "--config.file", r.file("prometheus/prometheus.yml", text),
		"--storage.tsdb.path", filepath.Join(r.Dir(), "prometheus", "data"), "--web.listen-address", "127.0.0.1:0")
	cmd.Stderr = log
	must(r.t, cmd.Start())
	r.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	p := prometheus{rig: r}
	r.await(func() error {
		said, _ := os.ReadFile(log.Name())
		match := regexp.MustCompile(`"Listening on".* address=(\S+)`).FindSubmatch(said)
		if match == nil {
			return fmt.Errorf("prometheus is not listening:\n%s", said)
		}
		p.url = "http://" + string(match[1])
		return nil
	})
	r.t.Cleanup(func() {
		if resp, err := http.Get(p.url + "/api/v1/targets"); err == nil {
			defer resp.Body.Close()
			targets, _ := io.ReadAll(resp.Body)
			r.t.Logf("failing scrapes: %s", regexp.MustCompile(`"lastError":"[^"].*?",`).FindAll(targets, -1))
		}
	})
	return p
}

// awaitSeries waits until the query has a result.
func (p prometheus) awaitSeries(query string) {
	p.t.Helper()
	client := http.Client{Timeout: 10 * time.Second}
	p.await(func() error {
		resp, err := client.Get(p.url + "/api/v1/query?query=" + url.QueryEscape(query))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		var answer struct{ Data struct{ Result []any } }
		if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || len(answer.Data.Result) == 0 {
			return errors.Join(err, fmt.Errorf("%s gives nothing (%s)", query, resp.Status))
		}
		return nil
	})
}

func (p prometheus) awaitAlert(name, matchers string) {
	p.t.Helper()
	p.awaitSeries(fmt.Sprintf(`ALERTS{alertname=%q,%s}`, name, matchers))
	p.step("%s has %s", name, matchers)
}

func TestPrometheusScrapesEveryRoleAndAlertsFire(t *testing.T) {
	needsPrometheus(t)
	r := up(t, setup{fleet: onePlant + "  - {id: p02, lines: [{id: l01, nodes: 3}]}\n"})
	plant := monitorToken(r, "p01-prometheus", "--role", "metrics", "--plant", "p01")
	tokens := map[pki.Role]string{pki.HQ: monitorToken(r, "prometheus", "--role", "viewer"), pki.Site: plant, pki.Node: plant}
	p := startPrometheus(r, tokens)
	receiver := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(receiver.Close)
	r.run("webhook", "add", "broken", receiver.URL)
	p.awaitSeries(`sum(up) == 7 and sum(kestrel_plant_nodes{state="current"}) == 5 and sum(kestrel_plant_agents_reporting) == 4`)
	p.awaitSeries(`count(rate(kestrel_node_verdicts_total{verdict="reject"}[30s]) > 0) > 0 and min(kestrel_certificate_expiry_timestamp_seconds - time()) > 21 * 86400`)

	r.publish("v2", except(goodModel, runtime.Override{Scope: fleet.Scope(r.Nodes("p02")[0]), LoadFails: new(true)}))
	r.start("v2", atOnce+neverPassingGate)
	p.awaitSeries(`kestrel_node_version_info{version="v2"}`)
	p.awaitSeries(`count(kestrel_wave_parts{kind="judged"} > 0) == 2`)
	p.awaitAlert("KestrelLoadFailing", `alertstate="firing",plant="p02"`)
	p.awaitAlert("KestrelRolloutBlocked", `alertstate="pending",version="v2"`)
	var exported []byte
	for role, token := range tokens {
		for _, addr := range monitorTargets(r, role) {
			_, text := monitorGet(r, role, "https://"+addr+"/metrics", token)
			promtool(t, text, "check", "metrics")
			exported = append(exported, text...)
		}
	}
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "a test")
	p.awaitAlert("KestrelLocalRollback", `alertstate="firing",plant="p01",version="v2"`)
	r.rollBack("v2")
	p.awaitAlert("KestrelRolledBack", `alertstate="firing",version="v2"`)
	p.awaitAlert("KestrelWebhookFailing", `alertstate="pending",webhook="broken"`)

	// These have series only during troubles that account_test.go and package fleetmetrics bring about.
	onlyInTrouble := []string{
		"kestrel_line_without_verdicts", "kestrel_hold_age_seconds", "kestrel_hold_needs_person",
		"kestrel_machine_cloned", "kestrel_plant_nodes_unlisted", "kestrel_agent_warning", "kestrel_line_alarm", "kestrel_line_impaired",
	}
	text, err := os.ReadFile(alertRules)
	must(t, err)
	for _, name := range regexp.MustCompile(`kestrel_\w+`).FindAllString(string(text), -1) {
		if !slices.Contains(onlyInTrouble, name) {
			p.awaitSeries("last_over_time(" + name + "[1h])")
		}
	}
	manual, err := os.ReadFile("../docs/monitoring.md")
	must(t, err)
	for _, name := range regexp.MustCompile(`(?m)^# TYPE (kestrel_\w+)`).FindAllSubmatch(exported, -1) {
		if !strings.Contains(string(manual), "`"+string(name[1])+"`") {
			t.Errorf("docs/monitoring.md lacks %s", name[1])
		}
	}

	leader, err := r.Leader(t.Context())
	must(t, err)
	r.kill(slices.DeleteFunc([]string{"hq/1", "hq/2", "hq/3"}, func(name string) bool { return name == leader })...)
	p.awaitAlert("KestrelHQNoMajority", `severity="critical"`)
	p.awaitSeries(`kestrel_hq_has_majority == 0 unless on () kestrel_plant_silent`)
}
