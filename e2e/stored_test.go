package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

func TestAMachineRefusesANewerFileInItsIdentityFolder(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.kill("p01/l01/n1", "p01/site/1")
	for _, c := range []struct{ machine, role, file string }{
		{"p01/l01/n1", "node", "home.json"}, {"p01/l01/n1", "node", "last-start.json"}, {"p01/site/1", "site", "sign-outs.json"},
	} {
		path := filepath.Join(r.config(c.machine).Identity, c.file)
		must(t, durable.Save(path, 99, "of a later release"))
		r.exits(1, c.role, "--config", r.process(c.machine).Config).says(c.file, "a newer release")
		must(t, os.Remove(path))
	}
}

func TestAMachineObeysNoUnsignedOrderOnItsDisk(t *testing.T) {
	if inVirtualTime(t, TestAMachineObeysNoUnsignedOrderOnItsDisk) {
		return
	}
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	r.kill(node)
	file := durable.Register{Path: filepath.Join(r.config(node).Data, "memory"), Format: 2}
	var memory swap.Memory
	must(t, file.Load(&memory))
	memory.Orders = plan.Orders{plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})}
	must(t, file.Save(memory))
	r.boot(node)
	r.awaitServing(node, "v2")
}
