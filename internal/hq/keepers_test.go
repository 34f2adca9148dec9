package hq

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// enrolPlants gives the fleet that many plants, each with one agent.
func (c *cluster) enrolPlants(count int) (plants []fleet.PlantID, agents map[fleet.PlantID]*agent) {
	text := "plants:\n"
	for p := 1; p <= count; p++ {
		plants = append(plants, fleet.PlantID(fmt.Sprintf("p%02d", p)))
		text += fmt.Sprintf("  - {id: %s, lines: [{id: l01, nodes: 2}]}\n", plants[p-1])
	}
	must(c.admin.ApplyFleet(c.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: text}, Initial: "v1"}))
	agents = map[fleet.PlantID]*agent{}
	for _, id := range plants {
		agents[id] = c.enrolAgentOf(id)
	}
	return plants, agents
}

func TestNoPlantWaitsForAChangeOfTheKeepers(t *testing.T) {
	c := newFleet(t)
	plants, _ := c.enrolPlants(12)
	state := func() *committed {
		leader, _, _ := c.leader()
		must(0, c.servers[leader].log.Barrier(t.Context()))
		return c.servers[leader].machine.current.Load()
	}
	var k keepers
	before, first := state(), catchup.Keepers(plants)
	k.follow(before)
	must(c.admin.RevokeMachines(t.Context(), []string{string(first[0]) + "/site/1"}, api.Options{Reason: "it was stolen"}))
	after := state()
	next := catchup.Keepers(after.Enrolled())
	other := plants[slices.IndexFunc(plants, func(id fleet.PlantID) bool { return !slices.Contains(first, id) && !slices.Contains(next, id) })]
	if k.standInFor(after, other, before.position()) {
		t.Error("a copy may wait although it names other keepers")
	}
	if !k.standInFor(after, other, after.position()) {
		t.Error("a copy that names the new keepers may not wait")
	}
}

func TestAChangeIsSentAtOnceOnlyToTheKeepersAndThePlantsThatItTouches(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	plants, agents := c.enrolPlants(11)
	keepers := catchup.Keepers(plants)
	others := slices.DeleteFunc(plants, func(id fleet.PlantID) bool { return slices.Contains(keepers, id) })
	touched, untouched := agents[others[0]], agents[others[1]]
	for _, a := range agents {
		a.catchUp(1)
		a.fetchCopy()
	}
	rollout := fmt.Sprintf("{version: v2, waves: [{on: [%s]}]}", touched.plant)
	must(c.admin.Start(ctx, api.File{Name: "rollout.yaml", Text: rollout}, api.Options{}))

	leader, _, _ := c.leader()
	newsWithin := func(a *agent, limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		news, _ := rpc.Call[rpc.Copy](ctx, a.http, c.addrs[leader-1], rpc.PathCopy, rpc.CopyRequest{Has: a.copy.At, Plans: []plan.Point{a.plan.Point()}})
		return news.At.Seq > a.copy.At.Seq
	}
	// A poll says what its agent holds.
	keep := func(plants []fleet.PlantID) {
		for _, id := range plants {
			agents[id].fetchCopy()
			go rpc.Call[rpc.Copy](ctx, agents[id].http, c.addrs[leader-1], rpc.PathCopy, rpc.CopyRequest{Has: agents[id].copy.At}) //nolint:errcheck // it ends with the test
		}
	}
	soon := rpc.MaxPollWait * 3 / 4
	if !newsWithin(agents[keepers[0]], soon) || !newsWithin(touched, soon) {
		t.Error("a keeper, or the plant of the rollout, waits for the change")
	}
	keep(keepers[:6])
	if !newsWithin(untouched, soon) {
		t.Error("another plant waits for a change that three keepers lack")
	}
	keep(keepers[6:7])
	c.await("another plant to be spared a change that seven keepers have", func() bool { return !newsWithin(untouched, 4*keeperPatience) })
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if before := untouched.plan; untouched.poll(brief, leader) == nil || untouched.plan != before {
		t.Error("that plant is sent a plan")
	}
	if !newsWithin(untouched, 2*rpc.MaxPollWait) {
		t.Error("that plant's poll ends without the change")
	}
}
