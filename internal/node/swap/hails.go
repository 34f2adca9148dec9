package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// A booting node must hear every other node that it can reach, in case one has the only copy of a newer plan. If each
// called all the rest, a plant's start would cost the square of its size. So a node looks for the first in the roster that
// answers, which asks all the rest as its relay. The node itself calls only those that the relay cannot reach.
//
// A machine that takes a call and is slow to answer is alive, and more calls would only slow the plant further. But it may hang,
// so the search soon goes on, and near the end of its patience a node with no relay calls all. Only a node that is itself late
// knows that silence means a want of processor time. It waits instead, and outlasts its patience until all have been asked.

const (
	// HailPace is the time between the rounds in which a node asks other nodes.
	HailPace = 500 * time.Millisecond
	// firstHail is how long a booted node gives its agents. A plant that HQ answers needs no hails.
	firstHail = time.Second
	// newcomerPatience, for each node of the plant, is how long one with an empty disk calls only one at a time if it meets none but
	// its like. Those are no relays, so in a new plant whose agents are slow, each would soon call all the rest.
	newcomerPatience = 100 * time.Millisecond
	// lastHails is for how long before the end of its patience a node calls each one that nobody has heard.
	lastHails = 2 * time.Second
	// sweepRounds is about how many rounds a search for a relay takes to go through the roster.
	sweepRounds = 8
	// searchRounds is how many it gets in any case, since a node may have spent its patience on booting.
	searchRounds = 12
	// successorRounds is how many it gets anew when its relay has fallen silent.
	successorRounds = 3
	// slowAnswer is how long the search waits for a machine that has taken a call, and a node for its relay.
	slowAnswer = 2 * time.Second
	// A node is starved for starvedFor after a round that was lateRound late. It then waits for starvedAnswer.
	lateRound, starvedFor, starvedAnswer = HailPace / 2, 4 * time.Second, 2 * StartPatience
	// fewNodes is the size of a plant in which each node simply asks all.
	fewNodes = 4
)

// Hail is an order to send the node's PlantNode to each address, and to hand each answer to HailAnswered. A call that is still
// under way is to go on instead. The zero Hail is none, and each new one has a new Round.
type Hail struct {
	Round uint64
	Addrs []string
	// Relay is the one of Addrs that is the node's relay.
	Relay string
	// AnyOne says to call them one after the other, and only until a machine takes the call. That one is to be the relay.
	AnyOne bool
}

// AsksToRelay reports whether the question to the address is to have Relay set.
func (h Hail) AsksToRelay(addr string) bool { return h.AnyOne || addr == h.Relay }

// hails is what a node knows of the plant's other nodes from asking them, and from being asked.
type hails struct {
	order Hail
	// next is when the next round is due. It is zero until the node knows an address to ask.
	next time.Duration
	// neighboursAsked is when a node that has started last asked its neighbours, or thawed.
	neighboursAsked time.Duration
	// passed is how many of the nodes that follow its line it has passed over, in search of a neighbour that answers.
	passed     int
	plantNodes map[fleet.NodeID]plantNode
	// awaited is the first node that had not answered by the last round of a node that has started, and has yet to catch up.
	awaited fleet.NodeID
	// taken has, by address, when a machine took a call that has yet to end.
	taken map[string]time.Duration
	// swept is how far the search for a relay has come in the roster, and rounds counts those that were not starved.
	swept, rounds int
	// metNewcomer says that a node with an empty disk has answered.
	metNewcomer bool
	// starvedUntil is starvedFor after the last round that was late.
	starvedUntil time.Duration
	// lastAsks has when the node first asked each relay in its last seconds of patience. searchEnds is when all have had
	// their last chance to answer, or zero while that is not known.
	lastAsks   map[fleet.NodeID]time.Duration
	searchEnds time.Duration
	// relay is the node that asks for this one, covered has those that it has heard, and unreached those that it cannot.
	relay     fleet.NodeID
	covered   map[fleet.NodeID]bool
	unreached []fleet.NodeID
	// volunteer has called this node as another's relay, and the search tries it next.
	volunteer fleet.NodeID
	// askers has the nodes for which this one asks. It began to at relayingSince. The newest came at newestAsker,
	// and the last question at lastAsked.
	askers                                map[fleet.NodeID]asker
	relayingSince, newestAsker, lastAsked time.Duration
}

// plantNode is what another node said last, at heard, to a question that left at asked.
type plantNode struct {
	diskFailed   bool
	asked, heard time.Duration
}

// asker is one boot of a node, and when it first asked for a relay.
type asker struct {
	boot  uint64
	since time.Duration
}

func newHails() hails {
	return hails{
		taken: map[string]time.Duration{}, plantNodes: map[fleet.NodeID]plantNode{}, covered: map[fleet.NodeID]bool{}, askers: map[fleet.NodeID]asker{},
		lastAsks: map[fleet.NodeID]time.Duration{},
	}
}

// plantNodes returns the nodes of the newest plan, this one too.
func (n *Node) plantNodes() (ids []fleet.NodeID) {
	for _, line := range n.toSave().Plan.Lines {
		for _, listed := range line.Nodes {
			ids = append(ids, listed.ID)
		}
	}
	return ids
}

// hasAnswered reports whether a node has answered this one, or its relay.
func (n *Node) hasAnswered(id fleet.NodeID) bool {
	_, answered := n.hails.plantNodes[id]
	return answered || n.hails.covered[id] || id == n.id
}

func (n *Node) allPlantNodesAnswered() bool {
	return len(n.hails.plantNodes) > 0 && !slices.ContainsFunc(n.plantNodes(), func(id fleet.NodeID) bool { return !n.hasAnswered(id) })
}

// searching reports whether some node that may be up has yet to have its last chance to answer.
func (n *Node) searching() bool {
	return n.hails.next != 0 && (n.hails.searchEnds == 0 || n.before(n.hails.searchEnds))
}

// awaitsCopy reports whether a node that still answers is about to save this one's plan.
func (n *Node) awaitsCopy() bool {
	for _, f := range n.hails.plantNodes {
		if !f.diskFailed && n.now < f.heard+poll.Window {
			return true
		}
	}
	return false
}

func (n *Node) relaying() bool {
	return len(n.hails.askers) > 0 && n.now < n.hails.lastAsked+poll.Window
}

// hailPlantNodes begins the next round of asking, if one is due.
func (n *Node) hailPlantNodes() {
	h := &n.hails
	relaying := n.relaying()
	if n.memory.Plan == nil || n.ready() && !relaying {
		n.hailNeighbours()
		return
	}
	if h.next == 0 && len(n.memory.Addresses) > 0 {
		h.next = n.now + firstHail
	}
	if h.next == 0 || n.before(h.next) {
		return
	}
	if n.now > h.next+lateRound {
		h.starvedUntil = n.now + starvedFor
	}
	ids := n.plantNodes()
	var own []fleet.NodeID
	if h.order = (Hail{Round: h.order.Round + 1}); !n.ready() {
		own = n.toHail(ids, relaying || len(ids) <= fewNodes || ids[0] == n.id)
		h.order.Relay = n.memory.Addresses[h.relay]
	}
	for _, id := range ids {
		if addr := n.memory.Addresses[id]; addr != "" && (slices.Contains(own, id) || relaying && h.plantNodes[id].asked <= h.newestAsker) {
			h.order.Addrs = append(h.order.Addrs, addr)
		}
	}
	h.next = n.now + HailPace
	n.before(h.next)
}

// toHail returns the nodes that a booting node asks for its own sake in this round. One that asks all needs no relay.
func (n *Node) toHail(ids []fleet.NodeID, asksAll bool) (due []fleet.NodeID) {
	h := &n.hails
	awaits := func(patience time.Duration) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(h.taken)), func(taken time.Duration) bool { return n.now < taken+patience })
	}
	starved := n.now < h.starvedUntil && awaits(starvedAnswer)
	if !starved {
		h.rounds++
	}
	fit := func(id fleet.NodeID) bool {
		f, answered := h.plantNodes[id]
		_, slow := h.taken[n.memory.Addresses[id]]
		return !asksAll && answered && !f.diskFailed && (starved && slow || n.now < f.heard+slowAnswer)
	}
	if !fit(h.relay) {
		if h.relay != "" && n.now < n.patienceEnds()+lastHails {
			// All of a relay's askers lose it together, and must not each call all while another relay would do.
			h.rounds, h.swept = min(h.rounds, searchRounds-successorRounds), 0
		}
		h.relay, h.unreached = "", nil
		if i := slices.IndexFunc(ids, fit); i >= 0 {
			h.relay = ids[i]
		}
	}
	newPlant := n.start.empty && h.metNewcomer && len(h.plantNodes) == 0 && n.now < n.booted+time.Duration(len(ids))*newcomerPatience
	ending := n.now >= n.patienceEnds()-lastHails
	switch {
	case ending && h.relay != "":
		due = h.unreached
		h.lastAsks[h.relay] = cmp.Or(h.lastAsks[h.relay], n.now)
	case ending && !starved && !newPlant && h.rounds >= searchRounds || asksAll:
		due = ids
		h.searchEnds = cmp.Or(h.searchEnds, n.now+lastHails-HailPace)
	case h.relay != "":
	case starved || awaits(slowAnswer):
	case h.volunteer != "":
		// While machines are coming back, each search would find another to be the first, and make that a relay too.
		due, h.order.AnyOne, h.volunteer = []fleet.NodeID{h.volunteer}, true, ""
	default:
		// Every node cuts the roster alike, so that they choose few relays between them. The first cuts are short.
		from := h.swept % len(ids)
		h.swept = min(len(ids), from+min(from+1, max(fewNodes, len(ids)/sweepRounds)))
		// Once a machine has hung, that one takes the call no longer promises an answer.
		due, h.order.AnyOne = ids[from:h.swept], len(h.taken) == 0 || newPlant
	}
	lacksCopy := h.relay == "" && n.stamp.copied < n.memory.Epoch()
	due = slices.DeleteFunc(slices.Clone(due), func(id fleet.NodeID) bool { return n.hasAnswered(id) && !lacksCopy })
	return append(due, h.relay)
}

// PlantNode returns what the node says when it hails another.
func (n *Node) PlantNode() poll.PlantNode {
	return poll.PlantNode{
		ID: n.id, Nonce: n.boot, Asked: n.now, Epoch: n.highest(), Saved: n.disk.epoch(),
		DiskFailed: n.disk.failed || n.diskHangs(), Relaying: n.relaying(),
		Plan: n.toSave().Signed, Orders: n.memory.Orders,
	}
}

// Hailed takes the plan and orders of a node that is booting, or of its relay, and returns the answer. The orders must have
// been verified. opened is the plan, verified, or nil.
func (n *Node) Hailed(now time.Duration, from poll.PlantNode, opened *plan.Plan) poll.PlantNode {
	n.hearPlantNode(now, from, opened)
	if from.Relaying {
		n.hails.volunteer = cmp.Or(n.hails.volunteer, from.ID)
	}
	if n.start.empty && !n.start.vouched && (!n.ready() || now < n.booted+StartPatience) {
		// Its disk may have held the only copy, so it must not hurry the other node past a late answer.
		return poll.PlantNode{}
	}
	answer := n.PlantNode()
	answer.Nonce, answer.Asked = from.Nonce, from.Asked
	answer.DiskFailed = answer.DiskFailed || answer.Epoch < from.Epoch
	if answer.Epoch <= from.Epoch {
		answer.Plan = nil
	}
	if from.Relay && n.memory.Plan != nil {
		answer.Relay, answer.Unheard = true, n.relayFor(from)
		answer.Unreached = slices.DeleteFunc(slices.Clone(answer.Unheard), func(id fleet.NodeID) bool {
			_, slow := n.hails.taken[n.memory.Addresses[id]]
			f, answered := n.hails.plantNodes[id]
			return slow || answered && now < f.heard+poll.Window || now < n.hails.relayingSince+HailPace
		})
	}
	return answer
}

func (n *Node) hearPlantNode(now time.Duration, said poll.PlantNode, opened *plan.Plan) {
	n.now = now
	if n.retires(opened) {
		opened = nil // only an agent's fresh answer retires a node
	}
	n.receive(opened, said.Plan, said.Orders)
}

// relayFor has the node ask on behalf of another, and returns the nodes that have not answered since that one booted.
// An earlier answer may be from before the other's last stamp.
func (n *Node) relayFor(from poll.PlantNode) (unheard []fleet.NodeID) {
	h, ids := &n.hails, n.plantNodes()
	if !slices.Contains(ids, from.ID) {
		return ids
	}
	if !n.relaying() {
		// It calls at once, since the others go on making relays until they have heard from one.
		h.relayingSince, h.next = n.now, n.now
	}
	if h.askers[from.ID].boot != from.Nonce {
		h.askers[from.ID], h.newestAsker = asker{from.Nonce, n.now}, n.now
	}
	h.lastAsked = n.now
	return slices.DeleteFunc(ids, func(id fleet.NodeID) bool { return id == n.id || h.plantNodes[id].asked > h.askers[from.ID].since })
}

// HailTaken reports that the machine at the address has taken a call.
func (n *Node) HailTaken(now time.Duration, addr string) {
	n.hails.taken[addr] = cmp.Or(n.hails.taken[addr], now)
}

// HailEnded reports that a call is over, answered or not.
func (n *Node) HailEnded(addr string) { delete(n.hails.taken, addr) }

// HailAnswered takes another node's answer, verified as for Hailed.
func (n *Node) HailAnswered(now time.Duration, answer poll.PlantNode, opened *plan.Plan) {
	n.hails.metNewcomer = n.hails.metNewcomer || answer.ID == ""
	if answer.Nonce != n.boot || answer.ID == n.id {
		return
	}
	n.hearPlantNode(now, answer, opened)
	if answer.Epoch > n.highest() {
		return
	}
	h := &n.hails
	h.plantNodes[answer.ID] = plantNode{diskFailed: answer.DiskFailed, asked: max(h.plantNodes[answer.ID].asked, answer.Asked), heard: now}
	if n.ready() {
		return
	}
	n.start.answered(now)
	n.stamp.heardOfCopy(answer.Saved)
	if answer.Relay && answer.Epoch == n.highest() {
		h.unreached = answer.Unreached
		// A relay needs a round to learn whom it cannot reach, and may hang meanwhile.
		if first := h.lastAsks[answer.ID]; first != 0 && answer.Asked >= first+2*HailPace {
			h.searchEnds = cmp.Or(h.searchEnds, now+2*HailPace)
		}
		for _, id := range n.plantNodes() {
			h.covered[id] = h.covered[id] || !slices.Contains(answer.Unheard, id)
		}
	}
}
