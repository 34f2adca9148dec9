package node

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// namesCheck is how often a node looks up the host names of the plant's other nodes, if any of them has one.
const namesCheck = time.Minute

// hailPlantNodes asks the plant's other nodes what they know, round by round. A call outlives its round, since to begin it anew
// would cost a machine that is slow to answer another handshake.
func (n *node) hailPlantNodes(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var underWay sync.Map
	n.hail.Follow(ctx, func(_ context.Context, _ uint64) {
		n.mu.Lock()
		hail, said := n.orders.Hail, n.rules.PlantNode()
		n.mu.Unlock()
		callEach(ctx, hail, func(addr string, taken func()) {
			if _, busy := underWay.LoadOrStore(addr, true); busy {
				return
			}
			question := said
			question.Relay = hail.AsksToRelay(addr)
			calls.Go(func() {
				defer underWay.Delete(addr)
				n.hailPlantNode(ctx, addr, question, taken)
			})
		})
	})
}

// callEach begins a round's calls. Where any one will do, it spreads them over half of the round, and ends at the first that is taken.
func callEach(ctx context.Context, hail swap.Hail, begin func(addr string, taken func())) {
	untaken, taken := context.WithCancel(ctx)
	defer taken()
	for _, addr := range hail.Addrs {
		begin(addr, taken)
		if hail.AnyOne && !clock.Sleep(untaken, swap.HailPace/time.Duration(2*len(hail.Addrs))) {
			return
		}
	}
}

// hailPlantNode gives a machine a moment to take the call, and then much longer to answer.
func (n *node) hailPlantNode(ctx context.Context, addr string, question poll.PlantNode, onTaken func()) {
	ctx, cancel := context.WithTimeout(ctx, 2*swap.StartPatience)
	defer cancel()
	unreached := time.AfterFunc(poll.Window, cancel)
	defer unreached.Stop()
	taken := func() {
		onTaken()
		n.mu.Lock()
		defer n.mu.Unlock()
		// A dial can outlive its call.
		if unreached.Stop() && ctx.Err() == nil {
			n.rules.HailTaken(clock.Now(), addr)
		}
	}
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { taken() },
		ConnectDone: func(_, _ string, err error) {
			if err == nil {
				taken()
			}
		},
	})
	answer, err := rpc.Call[poll.PlantNode](traced, n.LAN, addr, rpc.PathPlantNode, question)
	if err == nil {
		n.journal.LeaveStartWithNode(ctx, addr)
	}
	cancel()
	n.mu.Lock()
	n.rules.HailEnded(addr)
	n.mu.Unlock()
	if err == nil {
		opened := n.verify(&answer)
		n.update(func(now time.Duration) { n.rules.HailAnswered(now, answer, opened) })
	}
}

func (n *node) answerPlantNode(_ context.Context, _ pki.Name, from poll.PlantNode) (answer poll.PlantNode, _ error) {
	opened := n.verify(&from)
	n.update(func(now time.Duration) { answer = n.rules.Hailed(now, from, opened) })
	return answer, nil
}

// verify drops the orders that are known or not properly signed, and returns the plan if it is newer and HQ's.
func (n *node) verify(f *poll.PlantNode) *plan.Plan {
	n.mu.Lock()
	own := n.rules.PlantNode()
	n.mu.Unlock()
	f.Orders = n.CheckOrders(f.Orders.Without(own.Orders.IDs()))
	if f.Epoch <= own.Epoch {
		return nil
	}
	opened, err := n.OpenPlan(f.Plan)
	if err != nil {
		slog.Error("refused a plan", "node", f.ID, "error", err)
	}
	return opened
}

// serveStart starts a node that reaches nobody, at the word of whoever can read its key.
func (n *node) serveStart(_ context.Context, from pki.Name, command poll.Start) (api.Receipt, error) {
	if from != n.Identity.Name {
		return api.Receipt{}, rpc.Errorf(http.StatusForbidden, "only a command on the machine of %s may start it this way", n.id)
	}
	if strings.TrimSpace(command.Reason) == "" || len(command.Reason) > plan.MaxReason {
		return api.Receipt{}, rpc.Errorf(http.StatusBadRequest, "give a reason of at most %d bytes, for the audit log", plan.MaxReason)
	}
	var d plan.Decision
	var err error
	n.update(func(time.Duration) { d, err = n.rules.Start(command, time.Now()) })
	if err != nil {
		return api.Receipt{}, rpc.Errorf(http.StatusConflict, "%v", err)
	}
	slog.Warn("started by a command on this machine", "by", d.By, "epoch", d.Epoch)
	return api.Receipt{Audit: api.Audit{Order: api.Order{Kind: d.Kind, Node: d.Node, Reason: d.Reason}, Time: d.Time, By: d.By}}, nil
}

// watchStart says so while the node waits to start, and afterwards keeps the addresses of the plant's other nodes current.
func (n *node) watchStart(ctx context.Context) {
	for pause := swap.StartPatience + poll.Window; clock.Sleep(ctx, pause); pause = namesCheck {
		n.mu.Lock()
		alone, addresses := n.rules.Alone(), n.orders.Save.Memory.Addresses
		n.mu.Unlock()
		if alone {
			slog.Error("this node judges nothing: no site agent and no other node answers, so it cannot tell whether its plan is the newest. " +
				"To start it all the same, run on this machine: kestrel plant start-node --here --reason TEXT")
		}
		n.LearnNames(ctx, slices.Collect(maps.Values(addresses)))
	}
}

func (n *node) plantNodeAddresses() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.orders.Save.Memory.Addresses))
}
