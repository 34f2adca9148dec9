package e2e

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"kestrel/internal/api"
)

// startProvider runs npm's oidc-provider, and returns its issuer and a way to stop it.
func startProvider(t *testing.T, redirects ...string) (issuer string, stop func()) {
	t.Helper()
	script, err := os.ReadFile("testdata/provider/provider.js")
	must(t, err)
	cmd := exec.CommandContext(t.Context(), "node", slices.Concat([]string{"--input-type=module", "--eval", string(script), "provider"}, redirects)...)
	cmd.Dir, cmd.Stderr = providerInstalled(), t.Output()
	stdout, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	stop = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	t.Cleanup(stop)
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if issuer, found := strings.CutPrefix(lines.Text(), "issuer "); found {
			return issuer, stop
		}
	}
	t.Fatal("the provider has ended")
	return "", nil
}

func providerInstalled() string { return onnxInstalled("../oidc") }

// companyCertificate writes one for localhost, and returns a client that trusts nothing else.
func (r *rig) companyCertificate() *http.Client {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(r.t, err)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	der, err1 := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, err2 := x509.MarshalPKCS8PrivateKey(key)
	must(r.t, errors.Join(err1, err2))
	cert, roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), x509.NewCertPool()
	roots.AppendCertsFromPEM(cert)
	r.file("company.pem", string(cert))
	r.file("company.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

// atProvider signs on at the provider's own pages, as a person with no session there.
func (b *browser) atProvider(account string) {
	b.t.Helper()
	b.enter("input[name=login]", account)
	b.enter("input[name=password]", "any\r")
	b.sees("h1", "Authorize")
	b.press("button[type=submit]")
}

// leave comes before a session's end, at which a live page would reload itself and abort the next navigation.
func (b *browser) leave() {
	b.t.Helper()
	b.open("about:blank")
}

func (b *browser) forgetCookies() {
	b.t.Helper()
	b.leave()
	b.do(chromedp.Func(func(ctx context.Context, t *chromedp.Target) error {
		_, err := cdp.Call(ctx, t, network.ClearBrowserCookies, cdp.Empty{})
		return err
	}))
}

// person is someone with a home folder, and an operator's file that has no token.
type person struct {
	*rig
	home string
}

func (p person) command(args ...string) *exec.Cmd {
	cmd := p.Command(p.t.Context(), append(args, "--config", p.operatorFile("tokenless", "", `""`))...)
	cmd.Env = append(cmd.Env, "HOME="+p.home, "XDG_CACHE_HOME="+p.home)
	return cmd
}

func (p person) exits(want int, args ...string) output {
	p.t.Helper()
	return runCommand(p.t, p.command(args...), want)
}

// login signs on from the command line, and returns what that printed.
func (p person) login(b *browser, account string) string {
	p.t.Helper()
	cmd := p.command("login")
	out, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	must(p.t, errors.Join(err, cmd.Start()))
	printed := bufio.NewReader(out)
	first, _ := printed.ReadString('\n')
	link, found := strings.CutPrefix(strings.TrimSpace(first), "Open ")
	if !found {
		p.t.Fatalf("login says %q", first)
	}
	b.forgetCookies()
	b.open(link)
	b.sees("h1", "Confirm Device")
	b.press("button[autofocus]")
	b.atProvider(account)
	b.sees("h1", "Sign-in Success")
	rest, _ := io.ReadAll(printed)
	_ = cmd.Wait() // the caller reads the outcome
	return string(rest)
}

func needsProvider(t *testing.T) {
	t.Helper()
	_, missing := os.Stat(filepath.Join(providerInstalled(), ".installed"))
	_, noNode := exec.LookPath("node")
	needs(t, "Node.js and npm's oidc-provider", errors.Join(missing, noNode), "run .ci/install-oidc")
	chromium(t)
}

// signOnAt adds the provider to a replica's configuration. more has the client's keys, and may go on with others.
func (r *rig) signOnAt(replica, issuer, more string) {
	r.t.Helper()
	text, err := os.ReadFile(r.process(replica).Config)
	text = fmt.Appendf(text, "sign_on:\n  issuer: %s\n  groups: {viewer: staff, operator: [release, quality]}\n%s", issuer, more)
	must(r.t, errors.Join(err, os.WriteFile(r.process(replica).Config, text, 0o600)))
}

func TestPeopleSignOnThroughTheCompanysProvider(t *testing.T) {
	needsProvider(t)
	r := up(t, setup{fleet: onePlant})
	b, dana, erik := newBrowser(t), person{r, t.TempDir()}, person{r, t.TempDir()}
	dana.exits(2, "login").says("no identity provider")
	dana.exits(2, "status").says("kestrel login")

	port, replicas := netip.MustParseAddrPort(r.freeAddress()).Port(), r.config("hq/1").Replicas
	pages := fmt.Sprintf("https://localhost:%d", port)
	issuer, stopProvider := startProvider(t, pages+"/sign-on/callback", "https://"+replicas[2]+"/sign-on/callback")
	company := r.companyCertificate()
	r.kill("hq")
	for name, more := range map[string]string{
		"hq/1": fmt.Sprintf("  client_id: public\npages: {listen: '127.0.0.1:%d', certificate: %s/company.pem, key: %[2]s/company.key}\n", port, r.Dir()),
		"hq/2": "  client_id: confidential\n  client_secret: a secret\n",
		"hq/3": "  client_id: confidential\n  client_secret: a secret\n",
	} {
		r.signOnAt(name, issuer, more)
	}
	r.boot("hq")
	r.leader()

	r.step("the pages have the company's certificate, also after its renewal, and lead to no call of a machine")
	for _, client := range []func() *http.Client{func() *http.Client { return company }, r.companyCertificate} {
		resp, err := client().Post(pages+"/plant/v1/plan", "application/json", strings.NewReader("{}"))
		must(t, err)
		if resp.Body.Close(); resp.StatusCode != http.StatusForbidden {
			t.Fatal(resp.Status)
		}
	}

	r.step("in a browser")
	for account, want := range map[string]string{"guest+visitors": "none of the groups", "vera+staff": "vera@kestrel.example (viewer)", "unverified+staff": "unverified+staff@127.0.0.1"} {
		b.forgetCookies()
		b.open("https://" + replicas[2] + "/history")
		b.press("#sign-on")
		b.atProvider(account)
		b.sees("body", want)
	}
	b.open(pages + "/sign-on/callback?code=stolen&state=another")
	b.sees("#sign-in", "began in another browser")

	r.step("on the command line, through a public client and a confidential one")
	if said := dana.login(b, "dana+staff+release"); !strings.Contains(said, "dana@kestrel.example, with the role operator") {
		t.Fatal(said)
	}
	r.kill("hq/1")
	if said := erik.login(b, "erik+quality"); !strings.Contains(said, "erik@kestrel.example") {
		t.Fatal(said)
	}
	r.boot("hq/1")
	dana.exits(1, "token", "list").says("role admin")

	r.step("two people, one at the command line and one at the pages")
	r.run("fleet", "apply", r.file("two.yaml", strings.Replace(r.fleetText(onePlant), "settings: {", "settings: {two_people: true, ", 1)))
	r.publish("v2", goodModel)
	r.Verdicts.Allow("v2", r.view().Epoch+1)
	dana.exits(0, "rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate)).says("waits for approval")
	dana.exits(1, "rollout", "approve", "v2").says("dana@kestrel.example started")
	openApproval := func(account string) {
		b.forgetCookies()
		b.open(pages + "/rollouts/v2/approve?wave=1")
		b.press("#sign-on")
		b.atProvider(account)
		b.sees("footer", "Signed in as")
	}
	openApproval("erik+quality")
	b.sees("#decide button")
	form := webEval[string](b, "document.querySelector('#steer').innerHTML")
	openApproval("dana+release")
	b.sees("#refusal", "another person must approve it")
	// Her page has no button, so she sends the form that he got.
	webEval[bool](b, "(document.querySelector('#steer').innerHTML = %q, true)", form)
	b.press("main form button")
	b.sees("#problem", "another person must approve it")
	openApproval("erik+quality")
	b.press("main form button")
	b.sees("main", "wave 1 of v2 is approved")
	r.awaitServing("*", "v2")

	r.step("without the provider, and then without a majority")
	stopProvider()
	person{r, t.TempDir()}.exits(1, "login").says("tokens still work")
	b.leave()
	r.run("token", "revoke", "Erik@kestrel.example", "--reason", "left")
	erik.exits(1, "status").says("kestrel login")
	b.open(pages)
	b.sees("#sign-in", "the sign-on has ended")
	r.kill("hq/1", "hq/2")
	dana.exits(3, "rollback", "v2").says("Obeying the order: p01")
	r.boot("hq")
	r.awaitRollout("v2", api.RolledBack, 1)
	for by, action := range map[string]api.Action{"dana@kestrel.example": api.ActionRollback, "erik@kestrel.example": api.ActionApprove} {
		if !slices.ContainsFunc(r.history(), func(e api.Entry) bool { return e.By == by && e.Action == action }) {
			t.Errorf("the history has no %s by %s", action, by)
		}
	}
	dana.exits(0, "logout")
	dana.exits(2, "status").says("kestrel login")
}

func TestRevokingAtAnEmptyHQEndsASessionFromBefore(t *testing.T) {
	needsProvider(t)
	r := up(t, setup{fleet: onePlant})
	b, dana, erik := newBrowser(t), person{r, t.TempDir()}, person{r, t.TempDir()}
	issuer, _ := startProvider(t, "https://"+r.config("hq/1").Replicas[0]+"/sign-on/callback")
	r.kill("hq")
	for _, name := range []string{"hq/1", "hq/2", "hq/3"} {
		r.signOnAt(name, issuer, "  client_id: public\n")
	}
	r.boot("hq")
	r.leader()
	dana.login(b, "dana+release")
	erik.login(b, "erik+quality")

	r.cut("p01")
	r.wipe("hq")
	r.boot("hq")
	r.awaitClosed("HQ is empty")
	r.run("hq", "force-start", "--reason", "the link is down")
	dana.exits(0, "history")
	r.run("token", "revoke", "dana@kestrel.example", "--reason", "left")
	dana.exits(1, "history").says("kestrel login")
	erik.exits(0, "history")

	r.step("she may sign on again, and that session outlives the leap")
	dana.login(b, "dana+release")
	r.heal("p01")
	r.awaitHistory("of another history")
	dana.exits(0, "history")
	r.run("token", "revoke", "dana@kestrel.example", "--reason", "left again")
	dana.exits(1, "history").says("kestrel login")
}
