package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// Each round revokes a token, a join token and a node while one agent and two nodes suffer a fault. The plant is cut off
// before those return, so they must hear it from each other. It has diverged by the second round.
func TestRevocationsHoldOnEveryMachineThroughRandomDiskFaults(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 5}]}]\n"})
	random := rand.New(rand.NewPCG(1, 1))
	agents, nodes, stolen := []string{"p01/site/1", "p01/site/2"}, []string{"p01/l01/n1", "p01/l01/n2", "p01/l01/n3"}, []string{"p01/l01/n4", "p01/l01/n5"}
	var scrapers, joins []string
	for i := range stolen {
		scrapers = append(scrapers, r.token(fmt.Sprint("scraper", i), plan.Metrics, "--plant", "p01"))
		joins = append(joins, r.token(fmt.Sprint("join", i), plan.JoinNode, "--plant", "p01"))
	}
	rightful := r.token("rightful", plan.Metrics, "--plant", "p01")
	r.awaitWhole()
	must(t, r.cameras.stop())
	r.kill(stolen...)
	knows := func(machine string, round int) {
		r.awaitMetricsStatus(machine, rightful, http.StatusOK)
		for i := range round + 1 {
			r.awaitMetricsStatus(machine, scrapers[i], http.StatusUnauthorized)
			r.await(func() error {
				if saved := r.identity(machine).Revocations(); !saved.Tokens[pki.HashToken(joins[i])] || !saved.Keys[r.identity(stolen[i]).KeyID()] {
					return fmt.Errorf("%s has saved %+v", machine, saved)
				}
				return nil
			})
		}
	}
	faults := []func(machine string) (end func()){
		func(m string) func() { return func() { r.wipe(m); r.boot(m) } },
		func(m string) func() { putBack := r.image(m); return func() { putBack(); r.boot(m) } },
		func(m string) func() { r.limitFiles(m, 0); return func() { r.kill(m); r.boot(m) } },
		func(m string) func() { r.freeze(m); return func() { r.thaw(m) } },
	}
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	replicas, safe := []string{"hq/1", "hq/2", "hq/3"}, t.TempDir()
	for round := range stolen {
		if round == 1 {
			must(t, r.Snapshot(t.Context(), "hq"))
			for _, replica := range replicas {
				r.freeze(replica)
				must(t, os.CopyFS(filepath.Join(safe, replica), os.DirFS(r.config(replica).Identity)))
				r.thaw(replica)
			}
			r.plantOperator("shift")
			r.diverge("p01")
		}
		order := random.Perm(len(nodes))
		var ends []func()
		for i, machine := range []string{agents[random.IntN(2)], nodes[order[0]], nodes[order[1]]} {
			ends = append(ends, faults[(3*round+i)%len(faults)](machine))
		}
		r.run("token", "revoke", fmt.Sprint("scraper", round))
		r.run("token", "revoke", fmt.Sprint("join", round))
		_, _ = r.Run(t.Context(), "machine", "revoke", stolen[round], "--reason", "stolen") // it exits 3 while HQ may lack keys of the plant
		knows(nodes[order[2]], round)
		r.cut("p01")
		for _, end := range ends {
			end()
		}
		for _, machine := range slices.Concat(agents, nodes) {
			knows(machine, round)
		}
		r.heal("p01")
	}

	r.step("HQ loses the second round, which is in no plan and no copy of its log")
	r.kill("hq")
	for _, replica := range replicas {
		folder := r.config(replica).Identity
		must(t, os.RemoveAll(folder))
		must(t, os.Rename(filepath.Join(safe, replica), folder))
	}
	r.diverge("p01")
	r.await(func() error {
		tokens, machines := decode[[]api.Token](r.run("token", "list", "-o", "json")), decode[[]api.Machine](r.run("machine", "list", "-o", "json"))
		if slices.ContainsFunc(tokens, func(t api.Token) bool { return t.Name == "join1" && t.Revoked.IsZero() }) ||
			slices.ContainsFunc(machines, func(m api.Machine) bool { return m.Name == stolen[1] && m.Revoked.IsZero() }) {
			return fmt.Errorf("HQ trusts %s or its join token again", stolen[1])
		}
		return nil
	})
}
