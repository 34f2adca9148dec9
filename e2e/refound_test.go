package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// TestFleetMovesToANewClusterWithoutStoppingALine follows docs/security.md for a stolen replica.
func TestFleetMovesToANewClusterWithoutStoppingALine(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: func(o *traffic.Options) { o.Rejects.Share, o.Passes.Share = 0, 0 }})
	r.exits(2, "machine", "revoke", "hq/2", "--reason", "stolen").says("found a new cluster")
	stolen, reached := r.identity("hq/2"), r.view().Epoch
	masters, saved := t.TempDir(), t.TempDir()
	must(t, traffic.WriteReferences(masters, "m", 3, true))
	r.references(0, "add", masters, "--defective")

	cluster := filepath.Join(r.Dir(), "new-cluster")
	r.run("hq", "init", cluster, "--replicas", strings.Join(r.config("hq/1").Replicas, ","))
	r.wipe("hq")
	for _, n := range []string{"1", "2", "3"} {
		r.reconfigure("hq/"+n, func(c *config.Machine) { c.Identity = filepath.Join(cluster, "hq"+n) })
	}
	r.boot("hq")
	admin := func(args ...string) string {
		return strings.TrimSpace(r.run(append(args, "--config", filepath.Join(cluster, "operator.yaml"))...).stdout)
	}
	r.await(func() error {
		_, err := r.Run(t.Context(), "history", "--config", filepath.Join(cluster, "operator.yaml"))
		return err
	})
	admin("model", "publish", filepath.Join(r.Dir(), "models", "v1"), "--version", "v1")
	admin("fleet", "apply", filepath.Join(r.Dir(), "fleet.yaml"), "--initial", "v1")
	agents := admin("token", "create", "agents", "--role", string(plan.JoinSite), "--plant", "p01")
	nodes := admin("token", "create", "nodes", "--role", string(plan.JoinNode), "--plant", "p01")
	// Epochs start again, and the checker knows of one cluster only. These take the new one's past the old one's.
	for i := range reached {
		admin("token", "create", fmt.Sprint("lab", i), "--role", string(plan.Labels), "--plant", "p01")
	}
	shift := admin("token", "create", "shift", "--role", string(plan.PlantOperator), "--plant", "p01")

	r.references(0, "list", "--save", saved)
	r.replace("p01/site/2", agents)
	for _, node := range []string{"p01/l01/n1", "p01/l01/n2"} {
		// The last node needs a second signal, since it cannot hear its line mate.
		pid := r.process(node).PID
		r.await(func() error {
			if r.process(node).State != keeper.Running {
				return nil
			}
			return errors.Join(errors.New(node+" still runs"), syscall.Kill(pid, syscall.SIGTERM))
		})
		r.replace(node, nodes)
		r.awaitServing(fleet.Scope(node), "v1")
	}
	r.replace("p01/site/1", agents)

	for _, name := range []string{"p01/site/1", "p01/site/2", "p01/l01/n1", "p01/l01/n2"} {
		r.await(func() error {
			_, err := pki.Load(r.config(name).Identity)
			return err
		})
		if r.identity(name).Cluster() == stolen.Cluster() {
			t.Errorf("%s still trusts the stolen replica", name)
		}
	}
	plant := filepath.Join(cluster, "p01.yaml")
	must(t, os.WriteFile(plant, fmt.Appendf(nil, "agents: [%s]\nca: ca.pem\ntoken: %s\n", strings.Join(r.config("p01/site/1").Agents, ", "), shift), 0o600))
	r.await(func() error {
		_, err := r.Run(t.Context(), "plant", "references", "add", filepath.Join(saved, "l01", "defective"), "--defective", "--line", "l01", "--config", plant)
		return err
	})
	if got := decode[reference.Listing](r.run("plant", "references", "list", "--line", "l01", "-o", "json", "--config", plant)).References; len(got) != 3 {
		t.Errorf("the line has %d of its 3 references", len(got))
	}
	admin("model", "publish", r.model("v2", goodModel, smallModel), "--version", "v2")
	r.Verdicts.Allow("v2", 1)
	admin("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate))
	r.awaitServing("*", "v2")
}
