package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/metrics"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// awaitMetricsStatus waits until a machine of p01 gives that answer to the token.
func (r *rig) awaitMetricsStatus(machine, token string, want int) {
	r.t.Helper()
	id := r.identity(machine)
	client := rpc.NewClient(id.AnonymousTLS(id.Name.Role), nil)
	defer client.CloseIdleConnections()
	r.await(func() error {
		request, err := http.NewRequestWithContext(r.t.Context(), http.MethodGet, "https://"+r.config(machine).Listen+metrics.Path, nil)
		must(r.t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		answer, err := client.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if answer.StatusCode != want {
			return fmt.Errorf("%s answers %s", machine, answer.Status)
		}
		return nil
	})
}

func TestEveryRevocationReachesEveryMachineOfADivergedPlant(t *testing.T) {
	if inVirtualTime(t, TestEveryRevocationReachesEveryMachineOfADivergedPlant) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node, stolen = "p01/l01/n1", "p01/l01/n2"
	scraper, leaked := r.token("scraper", plan.Metrics, "--plant", "p01"), r.token("leaked", plan.JoinNode, "--plant", "p01")
	must(t, r.Snapshot(t.Context(), "hq"))
	r.plantOperator("shift")
	r.awaitWhole()
	r.diverge("p01")
	r.kill("p01/site/2", stolen)
	r.awaitMetricsStatus(node, scraper, http.StatusOK)
	r.run("token", "revoke", "leaked")
	_, _ = r.Run(t.Context(), "machine", "revoke", stolen, "--reason", "stolen") // it exits 3 while HQ may lack keys of the plant
	r.run("token", "revoke", "scraper")
	knowsAll := func(machine string) {
		r.awaitMetricsStatus(machine, scraper, http.StatusUnauthorized)
		r.await(func() error {
			saved := r.identity(machine).Revocations()
			if len(saved.Tokens) != 2 || !saved.Tokens[pki.HashToken(leaked)] || !saved.Keys[r.identity(stolen).KeyID()] || len(saved.Spent.For(stolen)) == 0 {
				return fmt.Errorf("%s has saved %+v", machine, saved)
			}
			return nil
		})
	}
	knowsAll(node)

	r.step("an agent that was off hears of them from a node")
	r.cut("p01")
	r.kill("p01/site/1")
	r.boot("p01/site/2")
	knowsAll("p01/site/2")
}

func TestARevokedNodeCannotReturnAsItsOwnSpare(t *testing.T) {
	if inVirtualTime(t, TestARevokedNodeCannotReturnAsItsOwnSpare) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	known := r.token("known", plan.JoinNode, "--plant", "p01")
	r.kill(node)
	r.run("machine", "revoke", node, "--reason", "stolen")
	later := r.token("later", plan.JoinNode, "--plant", "p01")
	r.inPlant("p01", 0, "replace-node", node, "--reason", "stolen")
	r.exits(1, "doctor", "--config", r.newcomer(node, known)).says("was made before")
	r.replace(node, later)
	r.awaitWhole()
}

func TestANodeThatMustStayOnAWithdrawnVersionFollowsLaterTokensAndSettings(t *testing.T) {
	if inVirtualTime(t, TestANodeThatMustStayOnAWithdrawnVersionFollowsLaterTokensAndSettings) {
		return
	}
	const lines = "lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}]}]}]\n"
	const lone = "p01/l02/n1"
	r := up(t, setup{fleet: "plants: [{id: p01, " + lines})
	scraper := r.token("scraper", plan.Metrics, "--plant", "p01")
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01/l01]}]\n"+neverPassingGate)
	r.awaitServing("p01/l01", "v2")
	r.promote("v2")
	awaitImages := func(stored bool) {
		r.await(func() error {
			files, _ := filepath.Glob(filepath.Join(r.process(lone).Data, "held", "*"))
			if stored != (len(files) > 0) {
				return fmt.Errorf("the node holds %v", files)
			}
			return nil
		})
	}
	awaitImages(true)
	r.run("rollback", "v1", "--to", "v2")
	r.run("token", "revoke", "scraper")
	r.awaitMetricsStatus(lone, scraper, http.StatusUnauthorized)
	r.awaitMetricsStatus(lone, r.token("next", plan.Metrics, "--plant", "p01"), http.StatusOK)
	r.run("fleet", "apply", r.file("none.yaml", r.fleetText("plants: [{id: p01, references: none, "+lines)))
	awaitImages(false)
}

func TestASpareEndsAKeyThatOnlyHQKnew(t *testing.T) {
	if inVirtualTime(t, TestASpareEndsAKeyThatOnlyHQKnew) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	old, token := r.identity(node), r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitWhole()
	r.kill(node, "p01/site")
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		must(t, os.RemoveAll(filepath.Join(r.config(agent).Identity, "keys.json")))
	}
	r.boot("p01/site")
	r.awaitKnownKey(old)
	r.cut("p01")
	r.spareJoins(node, token)
	r.shutOut(old)
}

func TestASpareFallsWithItsTokenOrItsAgentEvenIfItsOrderIsLost(t *testing.T) {
	for name, revoke := range map[string][]string{
		"its token": {"token", "revoke", "spares"}, "its agent": {"machine", "revoke", "p01/site/1", "--reason", "its board died"},
	} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: onePlant})
			const node = "p01/l01/n1"
			token := r.token("spares", plan.JoinNode, "--plant", "p01")
			r.awaitWhole()
			r.cut("p01")
			r.kill("p01/site/2")
			r.spareJoins(node, token)
			r.kill("p01/site/1")
			r.run(revoke...)
			r.boot("p01/site/2")
			r.heal("p01")
			r.await(func() error {
				if r.logged(node, "marks every verdict") == 0 {
					return errors.New("the spare does not know that it is revoked")
				}
				return nil
			})
			if !r.identity(node).Provisional() {
				t.Error("HQ has certified the spare")
			}
		})
	}
}

func TestNewMachinesOfADivergedPlantTakeItsPlanAfterARotation(t *testing.T) {
	if inVirtualTime(t, TestNewMachinesOfADivergedPlantTakeItsPlanAfterARotation) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	must(t, r.Snapshot(t.Context(), "hq"))
	r.plantOperator("shift")
	r.awaitWhole()
	epoch := r.view().Epoch
	r.diverge("p01")
	r.run("hq", "rotate-key", "--reason", "after the loss")
	r.kill(node)
	_, _ = r.Run(t.Context(), "machine", "revoke", node, "--reason", "its board died") // it exits 3 while HQ may lack keys of the plant
	r.replace(node, r.token("next", plan.JoinNode, "--plant", "p01"))
	r.awaitStamp(node, "v1", epoch)
}
