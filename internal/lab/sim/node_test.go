package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// node carries out swap's orders as package node does.
type node struct {
	// loadedAs has the files from which each version was last loaded.
	loadedAs map[plan.Version]plan.Digest
	process
	// firewalled keeps its line mates' questions from it.
	firewalled bool
	// slowAnswers is added to the way of each answer from an agent.
	slowAnswers time.Duration
	fleet.Node
	disk   disk[swap.Memory]
	rules  *swap.Node
	orders swap.Orders
	// open numbers each agent's open poll.
	open     []int
	wake     time.Duration
	saving   bool
	saved    uint64
	download download
	witness  witness
	// frozen is set from a pause that is long enough to notice, until the node runs again.
	frozen bool
	// unwatched marks a spare on a bench, about which nothing is promised.
	unwatched bool
}

func (n *node) start() {
	n.powerOn()
	n.rules = swap.New(n.clock(), n.ID, n.w.Uint64()|1, len(n.plant.agents), n.disk.memory)
	n.orders, n.open, n.wake, n.saving, n.saved, n.download = swap.Orders{}, make([]int, len(n.plant.agents)), 0, false, 0, download{}
	n.frozen = false
	n.witness.boot(n)
	n.step()
}

func (n *node) kill() {
	if n.up {
		n.up = false
		n.witness.stopped(n)
		if n.w.cell != nil {
			n.w.cell.lost(n)
		}
	}
}

func (n *node) step() {
	n.noticeThaw()
	before := n.orders
	if _, wentBack := n.rules.WentBack(time.Time{}); wentBack {
		n.checkAlarm()
	}
	n.orders = n.rules.Step(n.clock(), n.disk.has)
	if n.w.cell != nil {
		n.w.cell.check(n, before)
	} else if !n.unwatched {
		n.check(before)
		if n.w.shop != nil {
			n.w.shop.watch(n, before.Duties[""].Version)
		}
	}
	if v := n.orders.Duties[""].Version; v != before.Duties[""].Version && v != "" && n.w.cell == nil {
		n.after(partGap, n.judgePart)
	}
	if n.orders.Quit {
		n.kill()
		if n.w.shop != nil {
			n.w.shop.watch(n, n.orders.Duties[""].Version)
		}
		return
	}
	if wake := n.orders.Wake; wake != swap.Never && (wake < n.wake || n.wake <= n.clock()) {
		n.wake = wake
		n.after(wake-n.clock(), n.step)
	}
	if n.orders.Seq != before.Seq {
		for agent := range n.open {
			n.poll(agent)
		}
	}
	if load := n.orders.Load; load != before.Load && load.ID != 0 {
		n.load(load)
	}
	if ask := n.orders.Ask; ask.Nonce != before.Ask.Nonce && ask.Nonce != 0 {
		n.ask(ask)
	}
	if hail := n.orders.Hail; hail.Round != before.Hail.Round && hail.Round != 0 {
		n.hail(hail)
	}
	n.save()
	n.download.want(&n.process, n.orders.Fetch, n.fetch)
	if !slices.Equal(n.orders.Keep, before.Keep) {
		n.after(3*time.Second, func() { n.disk.keep(n.orders.Keep); n.step() })
	}
}

// partGap is the time between two parts. Only the first that each version meets is played, unless a scenario sends more.
const partGap = 25 * time.Millisecond

func (n *node) judgePart() {
	v, s := n.serving(), n.w.shop
	switch {
	case v == "" || s != nil && s.idle && slices.Contains(s.line, n):
	case s != nil && s.fate(n, v) == crashes:
		n.crash(v)
	default:
		if n.rules.Track("").Judged(n.clock(), v, "") {
			n.step()
		}
		for _, addr := range n.rules.Track("").LineMatesToTry() {
			mate := n.plant.node(addr)
			n.send(&mate.process, mate.judgePart)
		}
	}
}

func (n *node) save() {
	save := n.orders.Save
	if n.saving || save.Seq == n.saved {
		return
	}
	n.saving = true
	n.after(n.syncTime(), func() {
		n.disk.write(save.Memory)
		n.saving, n.saved = false, save.Seq
		n.rules.Saved(save, nil)
		n.step()
	})
}

func (n *node) poll(i int) {
	if n.open[i]++; n.orders.Seq == 0 {
		return
	}
	number, a := n.open[i], n.plant.agents[i]
	q := n.rules.Poll(n.clock(), i)
	q.Poll.Addr = string(n.ID)
	n.witness.reported(n, q.Poll)
	reply := a.replyTo(&n.process)
	n.send(&a.process, func() {
		a.hearNode(q.Poll, func(answer poll.Answer) {
			answer.Sender = fmt.Sprintf("%s/site/%d", n.ID.Plant(), i+1)
			arrive := func() { n.answered(q, number, answer) }
			if n.slowAnswers > 0 {
				reply(func() { n.after(n.slowAnswers, arrive) })
			} else {
				reply(arrive)
			}
		})
	})
	patience := poll.MaxPollWait + poll.Window
	if !a.up {
		patience = n.w.between(500*time.Millisecond, time.Second)
	}
	n.after(patience, func() { n.pollAgain(i, number) })
}

func (n *node) pollAgain(agent, number int) {
	if n.open[agent] == number {
		n.poll(agent)
	}
}

// answered hands even the answers to dropped polls to the rules, which is harsher than a real connection.
func (n *node) answered(q swap.Question, number int, answer poll.Answer) {
	if n.frozen || n.clock() >= n.orders.Wake {
		n.step()
	}
	opened := n.w.hq.open(answer.Plan)
	if n.rules.Answered(n.clock(), q, answer, opened) {
		n.witness.heard(opened)
		n.step()
		if opened != nil && n.plant.fuse {
			n.w.blowFuse(n.plant)
		}
	}
	n.pollAgain(q.Agent, number)
}

func (n *node) load(load swap.Load) {
	w := n.w
	n.checkLoad(load)
	took := w.between(10*time.Millisecond, 2*time.Second)
	if w.stormy && w.chance(0.05) {
		took = w.between(0, time.Minute)
	}
	end := loads
	if w.shop != nil {
		took, end = w.shop.load(n, load.Version)
	}
	if w.cell != nil {
		took, end = w.cell.load(n, load.Version)
	}
	if w.history != nil && w.history.broken[n][load.Version] {
		end = fails
	}
	n.after(took, func() {
		if n.orders.Load != load {
			return
		}
		outcome := swap.Succeeded
		switch {
		case !n.disk.has(load.Model.Digest):
			outcome = swap.Damaged
		case end == kills:
			n.witness.unlucky = true
			n.kill()
			if w.shop != nil {
				w.shop.died(n)
			} else {
				w.after(2*time.Second, n.revive)
			}
			return
		case end == fails || w.stormy && w.chance(0.02):
			outcome = swap.Failed
			n.witness.unlucky = true
		}
		if n.rules.Loaded(n.clock(), load.ID, outcome) {
			n.witness.loadedAt[load.Version] = w.now
			if n.loadedAs == nil {
				n.loadedAs = map[plan.Version]plan.Digest{}
			}
			n.loadedAs[load.Version] = load.Model.Digest
		}
		n.step()
	})
}

func (n *node) ask(ask swap.Ask) {
	var answers []poll.LineMate
	done := false
	finish := func() {
		if !done {
			done = true
			n.rules.LineMatesAnswered(ask.Nonce, answers)
			n.step()
		}
	}
	for _, addr := range ask.Addrs {
		mate := n.plant.node(addr)
		if mate.firewalled {
			continue
		}
		reply := mate.replyTo(&n.process)
		n.send(&mate.process, func() {
			answer := mate.rules.Asked(mate.clock(), ask.Self)
			mate.step()
			reply(func() {
				if !done && !slices.ContainsFunc(answers, func(m poll.LineMate) bool { return m.ID == answer.ID }) {
					answers = append(answers, answer)
				}
				if len(answers) == len(ask.Addrs) {
					finish()
				}
			})
		})
	}
	n.after(swap.AskTimeout, finish)
}

func (n *node) hail(hail swap.Hail) {
	said := n.rules.PlantNode()
	said.Orders = n.plant.verified(said.Orders)
	for _, addr := range hail.Addrs {
		fellow, said := n.plant.node(addr), said
		said.Relay = hail.AsksToRelay(addr)
		taken := fellow.up && n.reaches(&fellow.process)
		if taken {
			n.rules.HailTaken(n.clock(), addr)
			n.after(max(time.Second, fellow.pausedUntil-n.w.now), func() { n.rules.HailEnded(addr) })
		}
		// The answer goes to whichever boot is running, so that only the nonce tells an old one from a new.
		n.send(&fellow.process, func() {
			fellow.noticeThaw()
			answer := fellow.rules.Hailed(fellow.clock(), said, n.w.hq.open(said.Plan))
			answer.Orders = n.plant.verified(answer.Orders)
			fellow.step()
			fellow.send(&n.process, func() {
				n.noticeThaw()
				n.rules.HailEnded(addr)
				n.rules.HailAnswered(n.clock(), answer, n.w.hq.open(answer.Plan))
				n.step()
			})
		})
		if taken && hail.AnyOne {
			return
		}
	}
}

func (n *node) noticeThaw() {
	if n.frozen {
		n.frozen = false
		n.rules.Thawed(n.clock())
		n.witness.thaw(n)
	}
}

func (n *node) fetch() bool {
	digest := n.orders.Fetch.Model.Digest
	for _, i := range n.rules.Sources() {
		if a := n.plant.agents[i]; n.canFetchFrom(&a.process) && a.disk.has(digest) {
			n.disk.models[digest] = true
			n.step()
			return true
		}
	}
	return false
}

func (n *node) crashModel() {
	if n.up && len(n.orders.Loaded) > 0 && n.pausedUntil <= n.w.now {
		n.crash(pick(n.w, n.orders.Loaded))
	}
}

func (n *node) crash(v plan.Version) {
	n.w.trace("%s: %s crashes", n.ID, v)
	n.witness.unlucky, n.witness.crashed = true, true
	n.rules.Track(n.w.hq.state().NameOf(v)).Crashed(n.clock(), v)
	n.step()
	n.witness.crashed = false
}

func (n *node) serving() plan.Version {
	if !n.up {
		return ""
	}
	return n.orders.Duties[""].Version
}

func (p *plant) node(addr string) *node {
	return p.nodes[slices.IndexFunc(p.nodes, func(n *node) bool { return string(n.ID) == addr })]
}
