package e2e

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel/internal/config"
	"kestrel/internal/plan"
)

// loopbackProxy leads a connection for any host to the same port on this machine, so that a test needs no DNS.
func loopbackProxy(t *testing.T) string {
	var tunnels sync.WaitGroup
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, port, _ := net.SplitHostPort(r.Host)
		to, err := (&net.Dialer{}).DialContext(r.Context(), "tcp", "127.0.0.1:"+port)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer to.Close()
		from, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer from.Close()
		_, _ = io.WriteString(from, "HTTP/1.1 200 OK\r\n\r\n")
		tunnels.Go(func() {
			_, _ = io.Copy(to, from)
			_ = to.Close()
		})
		_, _ = io.Copy(from, to)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// trustingBrowser checks certificates as usual, trusts the CA, and finds every host under .test on this machine.
func trustingBrowser(t *testing.T, ca string) *browser {
	certutil, err := exec.LookPath("certutil")
	needs(t, "certutil", err, "sudo apt-get install libnss3-tools")
	home := t.TempDir()
	store := filepath.Join(home, ".pki", "nssdb")
	must(t, os.MkdirAll(store, 0o700))
	for _, args := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "kestrel", "-t", "C,,", "-i", ca}} {
		runCommand(t, exec.CommandContext(t.Context(), certutil, append(args, "-d", "sql:"+store)...), 0)
	}
	return newBrowser(t, chromedp.Env("HOME="+home), chromedp.Flag("ignore-certificate-errors", false),
		chromedp.Flag("host-resolver-rules", "MAP *.test 127.0.0.1"), chromedp.Flag("no-proxy-server", true))
}

func TestControlRoomOnAgentsWithTheirOwnHostNames(t *testing.T) {
	chromium(t)
	r := up(t, setup{fleet: onePlant, traffic: noLabels, defaults: true})
	agents, hosts := []string{"p01/site/1", "p01/site/2"}, []string{"first.p01.test", "second.p01.test"}
	var named []string
	for i, addr := range r.config(agents[0]).Agents {
		named = append(named, strings.Replace(addr, "127.0.0.1", hosts[i], 1))
	}
	proxy := loopbackProxy(t)
	// An agent's host is fixed when it enrols.
	for i, agent := range agents {
		r.run("machine", "revoke", agent, "--reason", "it gets a host name")
		r.kill(agent)
		r.reconfigure(agent, func(c *config.Machine) { c.Agents, c.PlantProxy = named, proxy })
		r.replace(agent, r.token(hosts[i], plan.JoinSite, "--plant", "p01", "--host", hosts[i]))
		r.awaitWhole()
	}
	r.run("machine", "list").says(hosts...)
	token := r.webToken("quentin", plan.PlantQuality, "p01")
	r.awaitWhole()

	b, first, second := trustingBrowser(t, r.CA()), "https://"+named[0], "https://"+named[1]
	if _, err := webRun(b, chromedp.Navigate(strings.Replace(first, "first", "third", 1))); err == nil || !strings.Contains(err.Error(), "ERR_CERT_COMMON_NAME_INVALID") {
		t.Fatalf("the browser does not check the certificate's name, or does not trust the CA: %v", err)
	}
	signIn := func() {
		t.Helper()
		b.enter("[name=token]", token+"\r")
		b.sees("footer", "Signed in as quentin")
	}
	b.open(first + "/references")
	signIn()
	b.choose("#add [name=line]", "l01")
	b.choose("#add [name=truth]", "good")
	b.attach("#files", filepath.Join(folderOf(t, map[string]string{"a.png": platePNG(1)}), "a.png"))
	b.press("#add button")
	b.sees("#added .well", "Added 1 reference")
	id := r.awaitParts("p01", 1)[0].Part
	b.open(first + "/part?id=" + id)
	b.sees("#verdicts", "by v1")

	// When the first agent dies, its page leads to the second, which has the reference too.
	r.kill(agents[0])
	b.sees("#notice", "This site agent does not answer", named[1])
	b.press("#notice a")
	signIn()
	b.open(second + "/references/l01")
	b.seesPictures(".gallery img", 48)

	// Signing out at one host ends the session at the other, whose cookie the browser still has.
	r.boot(agents[0])
	r.awaitWhole()
	b.open(first)
	b.sees("footer", "Signed in as quentin")
	b.press("footer button")
	b.sees("#sign-in")
	b.open(second + "/labels")
	b.sees("#sign-in", "You are signed out")
}
