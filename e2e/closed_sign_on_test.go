package e2e

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
)

// A session that begins while HQ is closed cannot name the run that opens next, so HQ would later revoke the tokens that it made.
func TestALostEndOfSessionsSparesASignOnAtAClosedHQ(t *testing.T) {
	needsProvider(t)
	r := up(t, setup{fleet: onePlant})
	b, dana := newBrowser(t), person{r, t.TempDir()}
	issuer, _ := startProvider(t, "https://"+r.config("hq/1").Replicas[0]+"/sign-on/callback")
	r.publish("v2", goodModel)
	r.kill("hq")
	for _, name := range []string{"hq/1", "hq/2", "hq/3"} {
		r.signOnAt(name, issuer, "  client_id: public\n")
		text, err := os.ReadFile(r.process(name).Config)
		text = bytes.Replace(text, []byte("operator: [release, quality]"), []byte("admin: release"), 1)
		must(t, errors.Join(err, os.WriteFile(r.process(name).Config, text, 0o600)))
	}
	r.boot("hq")
	r.answers()
	putBack := r.imageOfHQ()
	r.run("token", "revoke", "dana@kestrel.example", "--reason", "her laptop is lost")
	r.awaitCopies()

	r.cut("p01")
	putBack()
	r.awaitClosed("waits for p01")
	dana.login(b, "dana+release")
	dana.exits(0, "hq", "force-start", "--reason", "the link is down")
	dana.exits(1, "token", "create", "early", "--role", "viewer").says("while HQ was closed", "kestrel login")
	dana.exits(1, "model", "publish", "--from", "v1", "--version", "v3", "--reason", "a copy").says("while HQ was closed")
	dana.exits(0, "rollback", "v2")

	dana.login(b, "dana+release")
	token := strings.TrimSpace(dana.exits(0, "token", "create", "danas", "--role", "viewer").stdout)
	r.heal("p01")
	r.awaitHistory("of another history")
	r.run("history", "--config", r.operatorFile("danas", "", token))
}
