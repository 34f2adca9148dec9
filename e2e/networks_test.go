package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"

	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
)

// companyProxy is Debian's tinyproxy with a password. It has a plain port, and one that stunnel wraps in TLS.
type companyProxy struct {
	plain, secure string
	// trust is the setting under which a program trusts the proxy's certificate.
	trust string
	log   string
}

func (r *rig) companyProxy() companyProxy {
	r.t.Helper()
	_, noProxy := exec.LookPath("tinyproxy")
	_, noTunnel := exec.LookPath("stunnel4")
	needs(r.t, "tinyproxy and stunnel", errors.Join(noProxy, noTunnel), "apt-get install tinyproxy-bin stunnel4")
	// Go's test servers have a certificate for 127.0.0.1.
	sample := httptest.NewTLSServer(nil)
	sample.Close()
	key, err := x509.MarshalPKCS8PrivateKey(sample.TLS.Certificates[0].PrivateKey)
	must(r.t, err)
	certFile := r.file("proxy.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: sample.Certificate().Raw})))
	keyFile := r.file("proxy.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))

	p := companyProxy{plain: r.freeAddress(), secure: r.freeAddress(), trust: "SSL_CERT_FILE=" + certFile, log: r.file("proxy.log", "")}
	_, port, _ := net.SplitHostPort(p.plain)
	proxy := fmt.Sprintf("Listen 127.0.0.1\nPort %s\nBasicAuth dana secret\nLogFile %q\nLogLevel Connect\n", port, p.log)
	tunnel := fmt.Sprintf("foreground = quiet\nsyslog = no\n[proxy]\naccept = %s\nconnect = %s\ncert = %s\nkey = %s\n", p.secure, p.plain, certFile, keyFile)
	r.keepRunning(exec.CommandContext(r.t.Context(), "tinyproxy", "-d", "-c", r.file("proxy.conf", proxy)))
	r.keepRunning(exec.CommandContext(r.t.Context(), "stunnel4", r.file("tunnel.conf", tunnel)))
	for _, addr := range []string{p.plain, p.secure} {
		r.await(func() error {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				return err
			}
			return conn.Close()
		})
	}
	return p
}

// tunnels returns how many the proxy has been asked for.
func (p companyProxy) tunnels() int {
	text, _ := os.ReadFile(p.log)
	return strings.Count(string(text), "CONNECT 127.0.0.1")
}

func (r *rig) freeAddress() string {
	addr, err := r.FreeAddress()
	must(r.t, err)
	return addr
}

// keepRunning starts a command that ends with the test's context.
func (r *rig) keepRunning(cmd *exec.Cmd) {
	must(r.t, cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Wait() })
}

// behind returns a copy of an operator's file that names the proxy.
func (r *rig) behind(proxy, operatorFile string) string {
	operator, err := config.LoadOperator(operatorFile)
	must(r.t, err)
	operator.Proxy = proxy
	text, err := yaml.Marshal(operator)
	must(r.t, err)
	path := r.file("behind-proxy.yaml", string(text))
	must(r.t, os.Chmod(path, 0o600))
	return path
}

func TestAgentsWorkThroughAProxyWithTLS(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	proxy := r.companyProxy()
	r.kill("p01/site")
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		r.reconfigure(agent, func(c *config.Machine) {
			c.Proxy = "https://dana:secret@" + proxy.secure
			c.PlantProxy = c.Proxy
		})
		cmd := r.Command(t.Context(), "site", "--config", r.process(agent).Config)
		cmd.Env = append(cmd.Env, proxy.trust)
		r.keepRunning(cmd)
	}
	r.publishSized("v2", goodModel, 5_000_000)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	r.rollBackAndWait("v2")
	if proxy.tunnels() == 0 {
		t.Error("the agents went round the proxy")
	}
}

func TestTheCommandLineWorksThroughAProxy(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	proxy := r.companyProxy()
	run := func(want int, file string, args ...string) output {
		t.Helper()
		cmd := r.Command(t.Context(), append(args, "--config", file)...)
		cmd.Env = append(cmd.Env, proxy.trust)
		return runCommand(t, cmd, want)
	}
	for i, url := range []string{"http://dana:secret@" + proxy.plain, "https://dana:secret@" + proxy.secure} {
		version := fmt.Sprint("v", 2+i)
		for file, commands := range map[string][][]string{
			r.OperatorConfig():   {{"status"}, {"doctor"}, {"model", "publish", r.model("v2", goodModel, smallModel), "--version", version}},
			r.PlantConfig("p01"): {{"plant", "status"}, {"doctor"}},
		} {
			for _, args := range commands {
				before := proxy.tunnels()
				run(0, r.behind(url, file), args...)
				if proxy.tunnels() == before {
					t.Errorf("%v went round the proxy", args)
				}
			}
		}
	}
	refused := run(1, r.behind("https://dana:wrong@"+proxy.secure, r.OperatorConfig()), "doctor").says("the proxy takes this user")
	if strings.Contains(refused.stdout+refused.stderr, "wrong") {
		t.Error("the password was printed")
	}
	r.exits(1, "doctor", "--config", r.behind("https://dana:secret@"+proxy.secure, r.OperatorConfig())).says("SSL_CERT_FILE")
}

func TestOnlyLabelSendersMayUseTLS12(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	_, err := exec.LookPath("curl")
	needs(t, "curl", err, "apt-get install curl")
	status, err := r.Status(t.Context())
	must(t, err)
	agent := r.config("p01/site/1").Listen
	runCommand(t, exec.CommandContext(t.Context(), "curl", "--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--tls-max", "1.2",
		"--cacert", r.CA(), "--header", "Authorization: Bearer "+status.Plants[0].LabelToken,
		"--json", `{"labels": [{"part": "AX-1", "line": "l01", "defective": true}]}`, "https://"+agent+part.PathLabels), 0).says("saved")

	handshake := func(ctx context.Context, config *tls.Config, addr string) error {
		config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
		if err != nil {
			return err
		}
		return conn.Close()
	}
	node := r.identity("p01/l01/n1")
	must(t, handshake(t.Context(), node.AnonymousTLS(pki.Site), agent))
	if handshake(t.Context(), node.ClientTLS(pki.Site), agent) == nil {
		t.Error("an agent took a machine's certificate over TLS 1.2")
	}
	if handshake(t.Context(), node.AnonymousTLS(pki.HQ), r.config("hq/1").Listen) == nil {
		t.Error("HQ took TLS 1.2")
	}
}
