package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// hostile is text that would act if a page took it for markup.
const hostile = `</blockquote><img id=planted src=/planted><script>throw "ran"</script>"'&amp; {{.Token}}`

// download fetches what the Trace page's button would: its form as it stands, sent to the button's address.
const download = `(b => fetch(b.formAction + "?" + new URLSearchParams(new FormData(b.form))))(document.querySelector("#download"))`

// webLab starts a lab on default settings, and a browser.
func webLab(t *testing.T, s setup) (*rig, *browser) {
	chromium(t)
	s.defaults, s.browser = true, true
	return up(t, s), newBrowser(t)
}

// webLink returns the link that `kestrel web` prints.
func (r *rig) webLink(flags ...string) string {
	r.t.Helper()
	return strings.TrimSpace(r.run(append([]string{"web"}, flags...)...).says("Advanced").stdout)
}

func (r *rig) webToken(name string, role plan.Role, plant fleet.PlantID) string {
	r.t.Helper()
	hq, err := r.HQ()
	must(r.t, err)
	secret, _, err := hq.CreateToken(r.t.Context(), name, role, plant, api.Options{})
	must(r.t, err)
	return secret
}

// webClient is a browser without the browser: it keeps cookies.
func webClient(t testing.TB, ca string, role pki.Role) *http.Client {
	tlsConfig, err := pki.OperatorTLS(ca, role)
	if err != nil {
		t.Fatal(err)
	}
	client := rpc.NewClient(tlsConfig, nil)
	client.Jar, _ = cookiejar.New(nil)
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// webAnswer is the answer to a webCall, after any redirects.
type webAnswer struct {
	t      testing.TB
	status int
	url    string
	header http.Header
	body   string
}

// webCall sends a form, with headers given as names and values.
func webCall(t testing.TB, client *http.Client, method, url string, form url.Values, headers ...string) webAnswer {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(form.Encode()))
	if err != nil {
		t.Fatal(err)
	}
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := client.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return webAnswer{t, resp.StatusCode, resp.Request.URL.String(), resp.Header, string(body)}
}

func (a webAnswer) is(status int, words ...string) webAnswer {
	a.t.Helper()
	if a.status != status || !hasAll(a.body, words) {
		a.t.Fatalf("%s: want %d with %q, got %d:\n%.3000s", a.url, status, words, a.status, a.body)
	}
	return a
}

// seesOnlyText checks that the hostile text stands in the element as it was typed.
func (b *browser) seesOnlyText(selector string) {
	b.t.Helper()
	b.sees(selector, hostile)
	if b.count("#planted, main script") > 0 {
		b.t.Error("a user's text became markup")
	}
}

func TestControlRoomFollowsARolloutAndRollsItBack(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	room := b.signIn(r.webLink())
	b.sees("h1", "All 4 nodes are current")
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02], approve: true}]\n"+neverPassingGate)
	b.sees("#rollout-v2", "running", "wave 1 of 2")
	b.sees("#plant-p01:has(path.candidate)", "2 on v2")
	b.look("small-fleet")

	b.press("#rollout-v2 h2 a")
	b.sees("#evidence:has(.new circle):has(.old rect)", "Evidence of wave 1")
	b.sees("#deliveries", "p02", "on 2 of 2 nodes")
	b.press("#pause-v2")
	b.press("#steer button")
	b.sees("#headline", "paused")
	b.press("#resume-v2")
	b.press("#steer button")
	b.sees("#headline", "running")
	r.advance("v2")
	b.sees("#decisions", "an urgent fix")
	b.sees("#needed", "Time left in this wave: at least until the next is approved")
	b.look("small-rollout")
	b.press("#approve-v2")
	b.press("#steer button")
	b.sees("#headline", "wave 2 of 2")
	r.awaitServing(fleet.Everything, "v2")
	r.promote("v2")
	b.sees("#headline", "done")

	r.cut("p02")
	b.press("#roll-back-v2")
	b.sees("#confirm", "v2 is on 4 nodes", "2 lines will fall back to v1")
	// What has been typed outlasts the updates that the page gets meanwhile.
	b.enter("#reason input", hostile)
	b.sees("#confirm", "1 plant cannot be reached", "p02")
	b.press("#decide button")
	b.sees("#progress", "2 nodes still on v2", "2 of 4 nodes confirmed")
	r.Verdicts.Withdraw("v2", r.withdrawnAt("v2"))
	b.sees(".waiting", "p02", "has not confirmed")
	r.heal("p02")
	b.sees("#progress", "v2 is out of service", "0 nodes still on v2")
	b.look("rollback-done")
	r.awaitServing(fleet.Everything, "v1")

	for _, path := range []string{"/history", "/rollouts/v2", "/rollouts", "/"} {
		b.open(room + path)
		b.seesOnlyText("main")
	}
	b.open(room + "/history?version=" + url.QueryEscape(hostile))
	b.seesOnlyText("h1")
	b.open(room + "/models")
	b.sees("#model-v2", "withdrawn")
	b.sees("#model-v1", "good on 2 lines")
}

func TestControlRoomOfACutOffPlantRollsBackAndTraces(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	hq := b.signIn(r.webLink())
	r.cut("p01")
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#cut-off", "CUT OFF")
	b.sees("#lines", "n1 v2", "n2 v2")
	b.look("site")

	b.press("#roll-back")
	b.press("#choose a[href$='v2']")
	b.sees("#confirm", "in this plant", "v2 is on 2 nodes", "1 line will fall back to v1")
	b.look("site-confirm")
	b.enter("#reason input", hostile+"\r")
	b.sees("#progress", "v2 is out of service here", "0 nodes still on v2")
	r.awaitServing("p01", "v1")
	b.press("#trace")
	b.sees("#parts", "no known gaps", "p01/l01/n")
	csv := webEval[string](b, `%s.then(r => r.text())`, download)
	if want := r.inPlant("p01", 0, "trace", "v2").stdout; strings.Count(csv, "\n") < 2 || !slices.Equal(slices.Sorted(strings.Lines(csv)), slices.Sorted(strings.Lines(want))) {
		t.Errorf("the download differs from the command's trace:\n%.500s\n%.500s", csv, want)
	}

	r.kill("p01/l01/n2")
	b.open(room + "/trace?version=v1&part=" + url.QueryEscape(hostile))
	b.sees("#gaps", "p01/l01/n2", "cannot be reached")
	if typed := webEval[string](b, `document.querySelector("[name=part]").value`); typed != hostile || b.count("#planted") > 0 {
		t.Errorf("the part's id came back as %q", typed)
	}
	if name := webEval[string](b, `%s.then(r => r.headers.get("Content-Disposition"))`, download); !strings.Contains(name, "WITH-GAPS") {
		t.Errorf("a trace with gaps is downloaded as %s", name)
	}
	b.open(room + "/trace?version=v1")
	b.look("site-trace")
	b.open(room + "/trace?version=v9")
	b.sees("#query", "knows of no version v9")
	b.open(room)
	b.seesOnlyText("#decisions")
	b.sees("#concerns", "p01/l01/n2", "no report for")
	b.look("site-troubled")

	// HQ is on the same host, and its cookie has survived the plant's.
	r.heal("p01")
	b.open(hq)
	b.sees("#plant-p01", "rolled back v2 locally")
}

func TestControlRoomSaysWhenItIsNotLive(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room := b.signIn(r.webLink())
	if r.process("hq/1").URL != room {
		t.Fatalf("the link leads to %s, and not to the first replica", room)
	}
	recovers := func() {
		t.Helper()
		b.sees("body:not(.stale):not(:has(#notice .banner)) h1", "All 2 nodes are current")
	}
	recovers()

	r.freeze("hq/1")
	b.sees(".stale #notice", "HQ does not answer", "may no longer be true", strings.TrimPrefix(r.process("hq/2").URL, "https://"))
	b.look("lost")
	r.thaw("hq/1")
	recovers()

	r.kill("hq/2", "hq/3")
	b.sees(".stale #notice", "HQ has no majority")
	b.look("no-majority")
	b.open(room)
	b.sees("#problem", "HQ has no majority")
	b.look("no-majority-fresh")
	r.kill("hq/1")
	b.sees(".stale #notice", "HQ does not answer")
	r.boot("hq")
	recovers()
}

func TestControlRoomAdmitsByRoleAndNeverForAnotherSite(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.trial("v2")
	admin, err := config.LoadOperator(r.OperatorConfig())
	must(t, err)
	viewer, labels, local := r.webToken("vera", plan.Viewer, ""), r.webToken("lab", plan.Labels, "p01"), r.webToken("lena", plan.PlantOperator, "p01")
	r.awaitWhole()
	hq, plant := r.process("hq/1").URL, r.process("p01/site/1").URL
	signIn := func(room string, role pki.Role, token string, want int) *http.Client {
		t.Helper()
		client := webClient(t, r.CA(), role)
		answer := webCall(t, client, http.MethodPost, room+"/sign-in", url.Values{"token": {token}, "next": {"//" + strings.TrimPrefix(room, "https://") + "/astray"}}).is(want)
		if strings.Contains(answer.body, token) || !strings.Contains(answer.header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s shows the token, or has no policy", answer.url)
		}
		return client
	}
	post := func(client *http.Client, path string, headers ...string) webAnswer {
		t.Helper()
		return webCall(t, client, http.MethodPost, path, url.Values{"reason": {"a test"}, "wave": {"1"}}, headers...)
	}
	stranger := signIn(hq, pki.HQ, local, http.StatusUnauthorized)
	watcher, chief := signIn(hq, pki.HQ, viewer, http.StatusOK), signIn(hq, pki.HQ, admin.Token, http.StatusOK)
	for _, path := range []string{"/", "/plants/p01", "/rollouts", "/rollouts/v2", "/rollbacks", "/rollbacks/v2", "/models", "/history", "/history/1"} {
		webCall(t, stranger, http.MethodGet, hq+path, nil).is(http.StatusUnauthorized, "Sign in")
		webCall(t, watcher, http.MethodGet, hq+path, nil).is(http.StatusOK, "vera")
	}
	for _, path := range []string{"/rollbacks/v2", "/rollouts/v2/pause", "/rollouts/v2/resume", "/rollouts/v2/approve"} {
		post(stranger, hq+path).is(http.StatusUnauthorized, "Nothing was changed")
		post(watcher, hq+path).is(http.StatusForbidden, "needs the role operator")
		post(chief, hq+path, "Sec-Fetch-Site", "cross-site").is(http.StatusForbidden)
		post(chief, hq+path, "Origin", "https://elsewhere.invalid").is(http.StatusForbidden)
	}
	post(chief, hq+"/rollouts/v2/approve").is(http.StatusConflict, "Nothing was changed", "needs no approval")
	webCall(t, chief, http.MethodGet, hq+"/v1/status", nil).is(http.StatusUnauthorized)

	signIn(plant, pki.Site, admin.Token, http.StatusUnauthorized)
	stranger = signIn(plant, pki.Site, labels, http.StatusUnauthorized)
	for _, path := range []string{"/", "/rollbacks/v2", "/trace?version=v2", "/trace.csv?version=v2"} {
		webCall(t, stranger, http.MethodGet, plant+path, nil).is(http.StatusUnauthorized, "Sign in")
	}
	post(stranger, plant+"/rollbacks/v2").is(http.StatusUnauthorized)
	operator := signIn(plant, pki.Site, local, http.StatusOK)
	r.await(func() error { // a node that is slow to answer leaves a gap, and the file then warns by its name
		got := webCall(t, operator, http.MethodGet, plant+"/trace.csv?version=v1&part=mistyped", nil)
		if got.status != http.StatusNotFound || !strings.Contains(got.body, "does not make the part safe") {
			return fmt.Errorf("the download for a mistyped id gets %d", got.status)
		}
		return nil
	})
	post(signIn(plant, pki.Site, local, http.StatusOK), plant+"/rollbacks/v2", "Sec-Fetch-Site", "same-site").is(http.StatusForbidden)

	// A link works once, and leaves nothing in the address. Another port of the same host is the same site, and gets
	// the cookie sent along, so only the check of origins stands in its way.
	link := r.webLink()
	b.signIn(link)
	if seen := webEval[string](b, "location.href + document.cookie"); seen != hq+"/" || strings.Contains(link, admin.Token) {
		t.Errorf("the link %s left %s", link, seen)
	}
	neighbour := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><form method="post" action="%s/rollbacks/v2"><button>Win a prize</button></form>`, hq)
	}))
	defer neighbour.Close()
	b.open(neighbour.URL)
	b.press("button")
	b.sees("body", "cross-origin")
	r.awaitRollout("v2", api.Running, 1)
	b.open(hq)
	b.press("footer button")
	b.sees("#sign-in")
	b.open(link)
	b.sees("#sign-in", "This link has been used")
	b.look("sign-in")

	b.open(hq + "/rollouts/v2")
	b.enter("[name=token]", " "+viewer+" \r")
	b.sees("#headline", "Rollout v2")
	if n := b.count("main button, .danger"); n > 0 {
		t.Errorf("a viewer is offered %d buttons", n)
	}
	r.run("token", "revoke", "vera")
	b.sees("#sign-in", "You are signed out", "revoked")
}
