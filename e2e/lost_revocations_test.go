package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// imageOfHQ copies the replicas' data and identity folders, and returns what starts them on those.
func (r *rig) imageOfHQ() (putBack func()) {
	replicas, safe := []string{"hq/1", "hq/2", "hq/3"}, r.t.TempDir()
	must(r.t, r.Snapshot(r.t.Context(), "hq"))
	for _, replica := range replicas {
		identity := os.DirFS(r.config(replica).Identity)
		must(r.t, r.HoldStill(r.t.Context(), replica, func() error { return os.CopyFS(filepath.Join(safe, replica), identity) }))
	}
	return func() {
		r.kill("hq")
		for _, replica := range replicas {
			folder := r.config(replica).Identity
			must(r.t, os.RemoveAll(folder))
			must(r.t, os.Rename(filepath.Join(safe, replica), folder))
		}
		must(r.t, r.Rewind(r.t.Context(), "hq"))
		r.boot("hq")
	}
}

func TestAReturningPlantEndsWhatARevokedAdminHasMadeSince(t *testing.T) {
	if inVirtualTime(t, TestAReturningPlantEndsWhatARevokedAdminHasMadeSince) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	eve := r.operatorFile("eve", "", r.token("eve", plan.Admin))
	makes := func(name string) { r.run("token", "create", name, "--role", "admin", "--config", eve) }
	makes("before")
	r.plantOperator("early")
	putBack := r.imageOfHQ()
	r.awaitStamp("*", "v1", r.change("token", "revoke", "eve").Epoch)
	r.cut("p01")
	putBack()
	r.awaitClosed("force-start")
	r.run("hq", "force-start", "--reason", "the link is down")
	makes("after")
	r.heal("p01")
	r.awaitDiverged("p01")
	for _, token := range decode[[]api.Token](r.run("token", "list", "-o", "json")) {
		if void := token.Name == "eve" || token.Name == "after"; token.Revoked.IsZero() == void {
			t.Errorf("%s is revoked: %t", token.Name, !void)
		}
	}
}

// A diverged plant gets no plan and no copy of the log, so only its lists have these revocations.
func TestHQOpensWithEveryRevocationThatACallingPlantKnows(t *testing.T) {
	if inVirtualTime(t, TestHQOpensWithEveryRevocationThatACallingPlantKnows) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const stolen, leavers = "p01/l01/n2", 20
	for i := range leavers {
		r.token(fmt.Sprint("leaver", i), plan.Operator)
	}
	r.awaitWhole()
	putBack := r.imageOfHQ()
	shift := r.plantOperator("shift")
	r.diverge("p01")
	r.kill(stolen)
	for i := range leavers {
		r.run("token", "revoke", fmt.Sprint("leaver", i))
	}
	_, _ = r.Run(t.Context(), "machine", "revoke", stolen, "--reason", "stolen") // it exits 3 while HQ may lack keys of the plant
	r.run("token", "revoke", "shift")
	r.awaitToken(shift, false)

	putBack()
	var opening api.Entry
	r.await(func() error {
		r.leader()
		for _, opening = range decode[[]api.Entry](r.run("history", "-o", "json")) {
			if opening.Action == api.ActionStartHQ {
				return nil
			}
		}
		return fmt.Errorf("HQ's last change is %q", opening.Summary)
	})
	for _, token := range decode[[]api.Token](r.run("token", "list", "-o", "json")) {
		if strings.HasPrefix(token.Name, "leaver") && !token.Revoked.Equal(opening.Time) {
			t.Errorf("HQ opened at %v, and has %s revoked at %v", opening.Time, token.Name, token.Revoked)
		}
	}
	machines := decode[[]api.Machine](r.run("machine", "list", "-o", "json"))
	if !slices.ContainsFunc(machines, func(m api.Machine) bool { return m.Name == stolen && m.Revoked.Equal(opening.Time) }) {
		t.Errorf("HQ opened with %s trusted", stolen)
	}
}

func TestAReplicaOnAFullDiskRefusesAnAgentAsSoonAsItIsRevoked(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	const stolen = "p01/site/1"
	full := "hq/3"
	if r.leader() == full {
		full = "hq/2"
	}
	r.limitFiles(full, 0)
	r.token("any", plan.Viewer)
	r.await(func() error {
		if out, _ := r.try("hq", "replicas"); !strings.Contains(string(out), "Make room") {
			return fmt.Errorf("the replicas are %s", out)
		}
		return nil
	})
	r.kill(stolen)
	client := rpc.NewLinkClient(r.identity(stolen).ClientTLS(pki.HQ), nil)
	defer client.CloseIdleConnections()
	model := decode[[]api.ModelRecord](r.run("model", "list", "-o", "json"))[0]
	serves := func(replica string) bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+r.config(replica).Listen+modelstore.PathPrefix+model.Digest.String()+"/manifest", nil)
		must(t, err)
		response, err := client.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	if !serves(full) {
		t.Fatal("it serves no agent at all")
	}
	r.run("machine", "revoke", stolen, "--reason", "stolen")
	r.await(func() error {
		if slices.ContainsFunc([]string{"hq/1", "hq/2", "hq/3"}, func(replica string) bool { return replica != full && serves(replica) }) {
			return errors.New("a sound replica serves the agent")
		}
		return nil
	})
	if serves(full) {
		t.Error("it serves the revoked agent")
	}
}

func TestInAnUpgradeAnHQThatHasLostItsDisksRevokesOrSaysThatItMayNotHave(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	m.upgrade("hq/1", "hq/2", "hq/3")
	m.upgradeCommands("desks")
	must(t, m.Snapshot(t.Context(), "hq"))
	token, shift := m.token("spares", plan.JoinNode, "--plant", "p01"), m.plantOperator("shift")
	m.spareJoins(node, token)
	m.awaitHistory("with a spare")
	spare := m.identity(node)
	m.diverge("p01")

	m.run("token", "revoke", "shift")
	m.awaitToken(shift, false)
	m.exits(3, "machine", "revoke", node, "--reason", "stolen").says("p01 may have keys that HQ has lost")
	m.run("hq", "rejoin", "p01", "--reason", "it is ahead of the disks")
	m.await(func() error {
		_, err := m.Run(t.Context(), "machine", "revoke", node, "--reason", "stolen")
		return err
	})
	m.await(func() error {
		if !m.identity("p01/site/1").IsRevoked(spare.KeyID()) || !m.identity("p01/site/2").IsRevoked(spare.KeyID()) {
			return errors.New("the revocation has exited 0, and an agent trusts the key that HQ had lost")
		}
		return nil
	})
}
