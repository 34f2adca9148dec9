package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/site/relay"
)

// agent carries out relay's decisions as package site does.
type agent struct {
	process
	pushed []plan.OrderID
	number int
	// replaced counts the machines that have had its name before.
	replaced int
	disk     disk[relay.Memory]
	rules    *relay.Agent

	polls        map[fleet.NodeID]*waitingPoll
	beacons      map[fleet.NodeID]health.Beacon
	news, urgent uint64
	told         uint64
	saving       bool
	saved        uint64
	keep         []plan.Model
	download     download
	// exchanges numbers the exchange in progress or awaited. hurry asks for the next one at once.
	exchanges   int
	busy, hurry bool
}

type waitingPoll struct {
	relay.WaitingPoll
	reply func(poll.Answer)
	due   time.Duration
}

func (a *agent) start() {
	a.powerOn()
	*a = agent{
		process: a.process, number: a.number, replaced: a.replaced, disk: a.disk,
		rules: relay.New(a.clock(), a.number, len(a.plant.agents), a.w.Uint64()|1, a.disk.memory),
		polls: map[fleet.NodeID]*waitingPoll{}, beacons: map[fleet.NodeID]health.Beacon{},
	}
	a.update()
	a.exchange()
	a.everySecond()
	// The connections of the last boot are reset, and nodes try again within a second.
	for _, n := range a.plant.nodes {
		if n.up {
			open := n.open[a.number-1]
			n.after(a.w.between(0, time.Second), func() { n.pollAgain(a.number-1, open) })
		}
	}
}

func (a *agent) everySecond() {
	a.tellOtherAgents()
	a.w.hq.offerPlan(a)
	a.after(relay.OtherAgentPollWait, a.everySecond)
}

func (a *agent) update() {
	_ = a.rules.Sign(func(d plan.Decision) (plan.Order, error) { return a.identity().SignOrder(d) }) // it has its key
	a.push()
	fetch, keep := a.rules.TakeStock(a.disk.has)
	a.download.want(&a.process, fetch, a.fetch)
	if !slices.Equal(keep, a.keep) {
		a.keep = keep
		a.after(3*time.Second, func() { a.disk.keep(a.keep); a.update() })
	}
	if save := a.rules.Unsaved(); !a.saving && save.Seq != a.saved {
		a.saving = true
		a.after(a.syncTime(), func() {
			a.disk.write(save.Memory)
			a.saving, a.saved = false, save.Seq
			a.rules.Saved(save)
			a.update()
		})
	}
	news, urgent := a.rules.News()
	if urgent != a.urgent && !a.hurry {
		a.hurry = true
		a.awaitExchange(50 * time.Millisecond)
	}
	a.urgent = urgent
	if news != a.news {
		a.news = news
		for _, id := range slices.Sorted(maps.Keys(a.polls)) {
			a.review(id, a.polls[id])
		}
		if a.rules.Tell(a.clock(), 0).Seq != a.told {
			a.tellOtherAgents()
		}
	}
}

// push sends new orders to the nodes that have polled this boot of the agent, ahead of any plan.
func (a *agent) push() {
	standing := a.rules.Memory().Orders
	news := len(standing.Without(a.pushed)) > 0
	a.pushed = standing.IDs()
	for _, n := range a.plant.nodes {
		if news && a.polls[n.ID] != nil {
			a.send(&n.process, func() {
				n.noticeThaw()
				n.rules.Pushed(n.clock(), standing)
				n.step()
			})
		}
	}
}

func (a *agent) obey(orders plan.Orders) { a.rules.Obey(a.plant.verified(orders)...) }

func (a *agent) take(signed *plan.Signed) { a.open(signed, a.rules.Take) }

func (a *agent) open(signed *plan.Signed, accept func(time.Duration, *plan.Plan, *plan.Signed)) {
	if p := a.w.hq.open(signed); p != nil {
		a.plant.revoke(p.Revoked)
		before := a.rules.Memory()
		accept(a.clock(), p, signed)
		a.checkDropped(before.Orders)
		if after := a.rules.Memory(); after.Epoch() < before.Epoch() {
			a.w.fail("%s moved from epoch %d to %d", a.name, before.Epoch(), after.Epoch())
		}
	}
}

func (a *agent) hearNode(p poll.Poll, reply func(poll.Answer)) {
	a.take(p.Plan)
	if p.Proof != nil {
		a.obey(p.Proof.Orders)
		if proof := a.w.hq.open(p.Proof.Plan); proof != nil {
			a.rules.Prove(p.Statement, proof, p.Proof.Plan)
		}
	}
	held := &waitingPoll{WaitingPoll: a.rules.Hear(a.clock(), p), reply: reply}
	// A repeat of an old poll is answered too, but does not take the place of the open one.
	if heard, _ := a.rules.Node(p.Report.ID); heard.Report.Seq == p.Report.Seq {
		a.polls[p.Report.ID], a.beacons[p.Report.ID] = held, p.Report.Beacon
	}
	a.update()
	a.review(p.Report.ID, held)
}

func (a *agent) review(id fleet.NodeID, held *waitingPoll) {
	if held.reply == nil {
		return
	}
	answer, due := a.rules.Answer(a.clock(), held.WaitingPoll)
	if due <= a.clock() {
		answer.References = a.w.history.references(a, id.Line())
		held.reply(answer)
		held.reply = nil
	} else if due != held.due {
		held.due = due
		a.after(due-a.clock(), func() { a.review(id, held) })
	}
}

func (a *agent) tellOtherAgents() {
	for _, other := range a.plant.agents {
		if other == a {
			continue
		}
		said := a.rules.Tell(a.clock(), other.number)
		a.told = said.Seq
		a.send(&other.process, func() {
			other.take(said.Plan)
			other.obey(said.Orders)
			other.rules.HearOtherAgent(other.clock(), a.number, said)
			other.update()
		})
	}
}

func (a *agent) awaitExchange(d time.Duration) {
	if a.busy {
		return
	}
	number := a.exchanges
	a.after(d, func() {
		if a.exchanges == number {
			a.exchange()
		}
	})
}

func (a *agent) exchange() {
	a.exchanges++
	a.busy, a.hurry = true, false
	number, hq := a.exchanges, a.w.hq
	e := a.rules.Begin(a.clock(), a.beacons, a.w.tallies(a))
	end := func() {
		if a.exchanges == number && a.busy {
			a.busy = false
			gap, pace := a.rules.Pace()
			if a.hurry {
				a.awaitExchange(gap)
			}
			a.awaitExchange(pace)
		}
	}
	reply := hq.replyTo(&a.process)
	a.send(&hq.process, func() {
		for _, o := range e.Orders {
			a.w.settle(o)
		}
		c := hq.exchange(a, e)
		reply(func() {
			a.rules.Confirmed(a.clock(), e, c)
			a.update()
			end()
		})
	})
	a.after(a.w.between(500*time.Millisecond, 5*time.Second), end)
}

func (a *agent) fetch() bool {
	item, sources := a.download.item, a.rules.Sources(a.clock())
	found := sources.HQ && a.canFetchFrom(&a.w.hq.process)
	for _, number := range sources.Agents {
		other := a.plant.agents[number-1]
		found = found || a.canFetchFrom(&other.process) && other.disk.has(item.Model.Digest)
	}
	for _, addr := range sources.Nodes {
		n := a.plant.node(addr)
		found = found || a.canFetchFrom(&n.process) && n.disk.has(item.Model.Digest)
	}
	if found {
		a.disk.models[item.Model.Digest] = true
	}
	a.update()
	return found
}

// tallies stands in for the ledger: each line that runs a candidate yields ample evidence that it equals the baseline.
func (w *world) tallies(a *agent) []health.Tally {
	if w.steering != nil {
		return w.steering.tallies(a)
	}
	count := 1000 + 10*int64(w.now/time.Second)
	caught, passed := health.Cell{Judged: count, Labelled: count, Defective: count}, health.Cell{Judged: 10 * count, Labelled: 10 * count}
	var waves []health.Key
	lines := map[health.Key]map[fleet.LineID]health.Counts{}
	for _, n := range a.plant.nodes {
		for _, model := range slices.Sorted(maps.Keys(n.orders.Duties)) {
			d := n.orders.Duties[model]
			key := health.Key{Rollout: d.Rollout, Wave: d.Wave}
			if !n.up || d.Rollout == 0 {
				continue
			}
			if lines[key] == nil {
				waves, lines[key] = append(waves, key), map[fleet.LineID]health.Counts{}
			}
			lines[key][n.ID.Line()] = health.Counts{Both: caught, Neither: passed}
		}
	}
	var tallies []health.Tally
	for _, key := range waves {
		tallies = append(tallies, gate.Summarize(key.Rollout, key.Wave, lines[key])...)
	}
	return tallies
}
