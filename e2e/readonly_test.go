package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

func TestPlantStartsOnReadOnlyDisksAndObeysARollback(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	end := r.allowStall("p01")
	r.fault("restart read-only", r.RestartReadOnly, []string{"p01"})
	t.Cleanup(func() { must(t, r.MakeWritable(context.Background(), "p01")) })
	r.awaitServing("*", "v2")
	end()

	labels := r.file("labels.csv", "part,line,defective\nA-1,l01,true\n")
	r.inPlant("p01", 3, "labels", labels).says("permission denied")
	// No disk of the plant can remember the rollback, so it is obeyed and not confirmed.
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "5s").says("cannot write to its disk")
	r.awaitServing("*", "v1")
	r.awaitNodes("*", health.Pending, "cannot write to its disk")

	since := clock.Now()
	r.publish("v3", goodModel)
	r.start("v3", atOnce+neverPassingGate)
	r.awaitParts("*", 100)
	r.neverServed("*", "v2", since)
	r.neverServed("*", "v3", since)
	r.fault("make writable", r.MakeWritable, []string{"p01"})
	r.rollBackAndWait("v2")
	r.awaitServing("*", "v3")
	r.inPlant("p01", 0, "labels", labels)
}

func TestAnAgentThatCannotStoreWhatItMissedSaysWhyItRefusesLabels(t *testing.T) {
	const agent = "p01/site/1"
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	r.kill(agent)
	labels := r.file("labels.csv", "part,line,defective\nA-1,l01,true\n")
	r.inPlant("p01", 0, "labels", labels)
	r.fault("restart read-only", r.RestartReadOnly, []string{agent})
	t.Cleanup(func() { must(t, r.MakeWritable(context.Background(), agent)) })

	operator, err := config.LoadOperator(r.PlantConfig("p01"))
	must(t, err)
	alone := r.file("alone.yaml", fmt.Sprintf("agents: [%s]\nca: %s\ntoken: %s\n", operator.Agents[0], r.CA(), operator.Token))
	r.exits(3, "plant", "labels", labels, "--config", alone).says("permission denied")
}

func TestANodeThatStampsAPlanFromMemoryConfirmsNoRollback(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	must(t, r.cameras.stop())
	r.fault("restart read-only", r.RestartReadOnly, []string{"p01"})
	t.Cleanup(func() { must(t, r.MakeWritable(context.Background(), "p01")) })
	r.run("rollback", "v2")
	r.awaitPlant(func(s api.SiteStatus) bool { return slices.Equal(s.Lines[0].Versions, []plan.Version{"v1"}) })
	// A node that boots now stamps the newest epoch, which is on no disk of the plant.
	r.fault("restart read-only", r.RestartReadOnly, []string{"p01"})
	r.awaitPlant(func(s api.SiteStatus) bool {
		return !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Version != "v1" })
	})
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "5s")
	r.fault("make writable", r.MakeWritable, []string{"p01"})
	r.run("rollback", "v2", "--wait")
}

// After the restart every disk is as after a plain power cut without the link, in which the plant must go on inspecting.
func TestARollbackThatNoDiskTookReturnsWithTheLink(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	must(t, r.cameras.stop())
	r.fault("restart read-only", r.RestartReadOnly, []string{"p01"})
	t.Cleanup(func() { must(t, r.MakeWritable(context.Background(), "p01")) })
	r.awaitPlant(func(s api.SiteStatus) bool { return slices.Equal(s.Lines[0].Versions, []plan.Version{"v2"}) })
	r.run("rollback", "v2")
	r.awaitPlant(func(s api.SiteStatus) bool { return slices.Equal(s.Lines[0].Versions, []plan.Version{"v1"}) })
	r.cut("p01")
	r.kill("p01")
	r.fault("make writable", r.MakeWritable, []string{"p01"})
	r.boot("p01")
	var serves []plan.Version
	r.awaitPlant(func(s api.SiteStatus) bool {
		serves = s.Lines[0].Versions
		return len(serves) > 0
	})
	if !slices.Equal(serves, []plan.Version{"v2"}) {
		t.Errorf("the line serves %v, so the plant has remembered the rollback after all", serves)
	}
	r.heal("p01")
	r.awaitPlant(func(s api.SiteStatus) bool { return slices.Equal(s.Lines[0].Versions, []plan.Version{"v1"}) })
}
