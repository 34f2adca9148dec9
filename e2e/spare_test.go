package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/spare"
)

// shutOut waits until both agents of p01 refuse the identity.
func (r *rig) shutOut(id *pki.Identity) {
	r.t.Helper()
	client := rpc.NewClient(id.ClientTLS(pki.Site), nil)
	defer client.CloseIdleConnections()
	for _, agent := range r.config("p01/site/1").Agents {
		r.await(func() error {
			// The call is refused in any case, so that it disturbs nothing. What matters is why.
			_, err := rpc.Call[poll.OtherAgent](r.t.Context(), client, agent, rpc.PathOtherAgent, struct{}{})
			if !strings.Contains(err.Error(), "bad certificate") && !strings.Contains(err.Error(), "revoked") {
				return fmt.Errorf("%s answers: %w", agent, err)
			}
			return nil
		})
	}
}

// spareJoins kills a node of p01, and puts a spare in its place without HQ.
func (r *rig) spareJoins(node, token string) {
	r.t.Helper()
	r.kill(node)
	r.inPlant("p01", 0, "replace-node", strings.TrimPrefix(node, "p01/"), "--reason", "its board died").says("may now enrol")
	r.replace(node, token)
	r.awaitServing("p01", "v1")
}

func TestASpareJoinsACutOffPlantAndHQRatifiesIt(t *testing.T) {
	if inVirtualTime(t, TestASpareJoinsACutOffPlantAndHQRatifiesIt) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	old, token := r.identity(node), r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.cut("p01")
	r.inPlant("p01", 1, "replace-node", "l01/n2", "--reason", "a slip").says("answers")
	r.inPlant("p01", 2, "replace-node", "l01/n9", "--reason", "a slip").says("no node")
	r.spareJoins(node, token)

	r.step("the agents remember it through the loss of a data folder, and a repeat changes nothing")
	r.wipe("p01/site/2")
	r.boot("p01/site/2")
	r.shutOut(old)
	r.inPlant("p01", 0, "replace-node", node, "--reason", "its board died").says("Nothing was changed")
	r.inPlant("p01", 1, "replace-node", node, "--reason", "its fan is failing").says("answers")
	r.inPlant("p01", 0, "status").says("let a spare replace node "+node, "its board died")

	r.heal("p01")
	r.await(func() error {
		if r.identity(node).Provisional() {
			return errors.New("the spare has no certificate from HQ")
		}
		return nil
	})
	r.awaitWhole()
	machines := decode[[]api.Machine](r.run("machine", "list", node, "-o", "json"))
	if m := machines[0]; m.Key != r.identity(node).KeyID() || m.Token != "spares" || !m.Revoked.IsZero() {
		t.Errorf("HQ lists %+v", m)
	}
	if history := r.run("history").says("replaced " + node + " with a spare"); strings.Contains(history.stdout, "board") {
		t.Error("the reason has left the plant")
	}
}

func TestASpareTakesTheNameThatARestoredHQHasRevoked(t *testing.T) {
	if inVirtualTime(t, TestASpareTakesTheNameThatARestoredHQHasRevoked) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	backup := filepath.Join(r.Dir(), "backup.tar")
	r.run("hq", "backup", backup)
	r.wipe("hq")
	r.boot("hq")
	r.change("hq", "restore", backup, "--reason", "all disks lost")
	r.awaitWhole()
	r.kill(node)
	r.run("machine", "revoke", node, "--reason", "stolen")
	token := r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStatus(func(s api.FleetView) error {
		if agents := s.Plants[0].Agents; len(agents) != 2 || min(agents[0].Epoch, agents[1].Epoch) < s.Epoch {
			return fmt.Errorf("the agents are %+v", agents)
		}
		return nil
	})

	r.cut("p01")
	r.inPlant("p01", 0, "replace-node", node, "--reason", "stolen").says("may now enrol")
	r.replace(node, token)
	r.awaitServing("p01", "v1")
	r.heal("p01")
	r.await(func() error {
		if r.identity(node).Provisional() {
			return errors.New("the spare has no certificate from HQ")
		}
		return nil
	})
	r.awaitWhole()
}

func TestHQRevokesASpareWhoseTokenItHadRevoked(t *testing.T) {
	if inVirtualTime(t, TestHQRevokesASpareWhoseTokenItHadRevoked) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	token := r.token("leaked", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.cut("p01")
	r.run("token", "revoke", "leaked")
	r.spareJoins(node, token)
	r.heal("p01")
	r.shutOut(r.identity(node))
	r.run("history").says("revoked the spare")
}

func TestASpareThatHQHasForgottenCanBeReplacedThroughHQ(t *testing.T) {
	if inVirtualTime(t, TestASpareThatHQHasForgottenCanBeReplacedThroughHQ) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n2"
	backup, token := filepath.Join(r.Dir(), "backup.tar"), r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.run("hq", "backup", backup)
	r.spareJoins(node, token)
	r.awaitHistory("with a spare")
	r.awaitWhole()
	r.kill(node)
	r.wipe("hq")
	r.boot("hq")
	r.change("hq", "restore", backup, "--reason", "all disks lost")

	r.run("machine", "revoke", node, "--reason", "its board died")
	r.replace(node, r.token("next", plan.JoinNode, "--plant", "p01"))
	r.awaitWhole()
}

func TestAnAgentThatMissedASecondSpareDoesNotEndIt(t *testing.T) {
	if inVirtualTime(t, TestAnAgentThatMissedASecondSpareDoesNotEndIt) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	token := r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.cut("p01")
	r.spareJoins(node, token)
	r.kill("p01/site/2")
	r.spareJoins(node, token)
	r.heal("p01")
	secondHoldsTheName := func() error {
		if m := decode[[]api.Machine](r.run("machine", "list", node, "-o", "json"))[0]; m.Key != r.identity(node).KeyID() || !m.Revoked.IsZero() || len(m.Rivals) > 0 {
			return fmt.Errorf("HQ lists %+v", m)
		}
		return nil
	}
	r.await(secondHoldsTheName) // site/1 reports the spares one by one
	r.kill("p01/site/1")
	r.boot("p01/site/2")
	r.await(func() error {
		var book spare.Book
		must(t, durable.Load(filepath.Join(r.config("p01/site/2").Identity, "keys.json"), 1, &book))
		if book.Orders[0].Stage != spare.Reported {
			return errors.New("site/2 has yet to report the first spare")
		}
		return nil
	})
	must(t, secondHoldsTheName())
	r.boot("p01/site/1")
	r.awaitWhole()
}

func TestSparesThatEachAgentAdmitsAloneBothStandUntilAPersonEndsOne(t *testing.T) {
	if inVirtualTime(t, TestSparesThatEachAgentAdmitsAloneBothStandUntilAPersonEndsOne) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	old, token := r.identity(node), r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.awaitKnownKey(old)
	r.cut("p01")
	r.kill("p01/site/2")
	r.spareJoins(node, token)
	dead := r.identity(node)
	r.kill(node)
	r.kill("p01/site/1")
	r.boot("p01/site/2")
	r.spareJoins(node, token)
	r.boot("p01/site/1")
	r.heal("p01")
	r.shutOut(old)
	r.await(func() error {
		if status := r.run("status").stdout; !strings.Contains(status, "--key="+string(dead.KeyID())) {
			return fmt.Errorf("the status is %s", status)
		}
		return nil
	})
	r.run("machine", "revoke", node, "--key="+string(dead.KeyID()), "--reason", "it died")
	r.shutOut(dead)
	r.awaitWhole()
}

// awaitKnownKey waits until both agents of p01 have saved that the node has its key.
func (r *rig) awaitKnownKey(id *pki.Identity) {
	r.t.Helper()
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		r.await(func() error {
			var book spare.Book
			err := durable.Load(filepath.Join(r.config(agent).Identity, "keys.json"), 1, &book)
			if err == nil && !slices.ContainsFunc(book.Holders, func(h spare.Holder) bool { return h.Key == id.KeyID() }) {
				err = fmt.Errorf("%s knows %v", agent, book.Holders)
			}
			return err
		})
	}
}

func TestASpareThatAgentsOfTheLastReleaseAdmitEndsTheOldKeyAndOutlivesTheirUpgrade(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	m.upgrade("hq/1", "hq/2", "hq/3")
	m.upgradeCommands("desks")
	old, token := m.identity(node), m.token("spares", plan.JoinNode, "--plant", "p01")
	m.awaitStamp("*", "v1", m.view().Epoch)
	m.spareJoins(node, token)
	m.awaitHistory("with a spare")
	m.upgrade("p01/site/1", "p01/site/2")
	m.upgradeCommands("plants")
	m.shutOut(old)
	m.inPlant("p01", 0, "status").says("let a spare replace node " + node)
	if listed := decode[[]api.Machine](m.run("machine", "list", node, "-o", "json"))[0]; listed.Key != m.identity(node).KeyID() || len(listed.Rivals) > 0 {
		t.Errorf("HQ lists %+v", listed)
	}
}

func TestASpareOutlivesTheOnlyAgentThatKnewItsOrder(t *testing.T) {
	if inVirtualTime(t, TestASpareOutlivesTheOnlyAgentThatKnewItsOrder) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const node = "p01/l01/n1"
	token := r.token("spares", plan.JoinNode, "--plant", "p01")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.cut("p01")
	r.kill("p01/site/2")
	r.spareJoins(node, token)
	r.kill("p01/site/1")
	r.boot("p01/site/2")
	r.heal("p01")
	r.await(func() error {
		if r.identity(node).Provisional() {
			return errors.New("the spare has no certificate from HQ")
		}
		return nil
	})
	r.run("machine", "revoke", "p01/site/1", "--reason", "its board died")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.run("machine", "revoke", node, "--reason", "stolen").says(string(r.identity(node).KeyID()))
}

func TestAnAgentThatHasJustStartedMakesNoDeadNodeSeemToAnswer(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	const node, late = "p01/l01/n1", "p01/site/2"
	r.awaitWhole()
	r.kill(late, node)
	var out strings.Builder
	command := r.Command(t.Context(), "plant", "replace-node", node, "--reason", "its board died", "--config", r.PlantConfig("p01"))
	command.Stdout, command.Stderr = &out, &out
	must(t, command.Start())
	done := make(chan error, 1)
	go func() { done <- command.Wait() }()
	for {
		select {
		case err := <-done:
			if err != nil {
				t.Errorf("%v: %s", err, &out)
			}
			return
		case <-time.After(2 * time.Second):
			r.kill(late)
			r.boot(late)
		}
	}
}
