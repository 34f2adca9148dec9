package relay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// crowd is an agent, and the polls of its nodes. Those stand in lines of five.
type crowd struct {
	*Agent
	plan  plan.Plan
	polls []poll.Poll
}

func newCrowd(size int) *crowd {
	c := &crowd{Agent: New(0, 1, 2, 1<<40, Memory{}), plan: plan.Plan{Settings: fleet.DefaultSettings()}}
	for l := range size / 5 {
		line := fleet.Line{ID: fleet.LineID(fmt.Sprintf("p01/l%d", l))}
		for n := range 5 {
			id := fleet.NodeID(fmt.Sprintf("%s/n%d", line.ID, n))
			line.Nodes = append(line.Nodes, fleet.Node{ID: id})
			report := health.Node{ID: id, Boot: 1, Default: health.Track{Serving: "v1"}}
			c.polls = append(c.polls, poll.Poll{Addr: string(id), Statement: poll.Statement{Report: report}})
		}
		c.plan.Lines = append(c.plan.Lines, plan.Line{Line: line})
	}
	c.nextPlan()
	return c
}

func (c *crowd) nextPlan() {
	c.plan.Epoch++
	c.Take(0, new(c.plan), &plan.Signed{})
	c.Saved(c.Unsaved())
}

// says has a node state that it has saved and stamped the epoch.
func (c *crowd) says(now time.Duration, node int, epoch plan.Epoch) WaitingPoll {
	p := &c.polls[node]
	p.Report.Seq++
	p.Epoch, p.Report.Epoch, p.Stamped = epoch, epoch, epoch
	return c.Hear(now, *p)
}

func TestEachNodeIsToldTheHighestEpochThatAnotherHasSaved(t *testing.T) {
	c, random := newCrowd(5), rand.New(rand.NewPCG(1, 2))
	saved := make([]plan.Epoch, len(c.polls))
	for range 2000 {
		if random.IntN(100) == 0 {
			c.nextPlan()
		}
		node := random.IntN(len(saved))
		saved[node] = c.plan.Epoch - plan.Epoch(random.IntN(min(3, int(c.plan.Epoch))))
		answer, _ := c.Answer(0, c.says(0, node, saved[node]))
		copied, complete := plan.Epoch(0), c.plan.Epoch
		for other, epoch := range saved {
			if other != node {
				copied = max(copied, epoch)
			}
			if epoch < c.plan.Epoch {
				complete = 0
			}
		}
		if answer.Copied != copied || c.Complete() != complete {
			t.Fatalf("with %v saved, node %d is told %d, and %d is complete", saved, node, answer.Copied, c.Complete())
		}
	}
}

func TestAPlantThatBootsWakesItsPollsSeldomAndSendsEachAddressOnce(t *testing.T) {
	c, now := newCrowd(100), time.Minute
	held, known, sent, looks := c.says(now, 0, 1), map[fleet.NodeID]string{}, 0, 0
	var due time.Duration
	var seen uint64
	for next := 1; next < 200; next++ {
		now += 20 * time.Millisecond
		if next < len(c.polls) {
			c.says(now, next, 1)
		}
		for news, _ := c.News(); news != seen || due <= now; looks++ {
			var answer poll.Answer
			answer, due = c.Answer(now, held)
			seen = news
			if due <= now {
				maps.Copy(known, answer.Addresses)
				sent, c.polls[0].Seen = sent+len(answer.Addresses), answer.View
				held = c.Hear(now, c.polls[0])
			}
		}
	}
	if len(known) != len(c.polls) || sent != len(known) || looks > 12 {
		t.Errorf("the first node knows %d addresses, was sent %d, and its poll was looked at %d times", len(known), sent, looks)
	}
}

func TestAnOrderThatIsSafeWakesNoMorePolls(t *testing.T) {
	c := newCrowd(20)
	for node := range c.polls {
		c.says(0, node, 1)
	}
	d, _ := c.Decide(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})
	signed(c.Agent)
	for node := range c.polls {
		before, _ := c.News()
		c.polls[node].SavedOrders = []plan.OrderID{d.ID()}
		c.says(0, node, 1)
		if after, _ := c.News(); (after != before) != (node < 2) || c.Safe(d) != (node >= 1) {
			t.Errorf("on %d disks the order is safe: %v, and news: %v", node+1, c.Safe(d), after != before)
		}
	}
}

func TestASnapshotDoesNotChangeWhileItIsSaved(t *testing.T) {
	c := newCrowd(5)
	c.says(0, 0, 1)
	save := c.Unsaved()
	c.says(0, 1, 1)
	if len(save.Memory.Stamps) != 1 {
		t.Errorf("the snapshot has %v", save.Memory.Stamps)
	}
}

// BenchmarkAnEpoch has every node report a new plan, and looks at each poll once.
func BenchmarkAnEpoch(b *testing.B) {
	for _, size := range []int{125, 500, 2000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c := newCrowd(size)
			for node := range c.polls {
				c.says(0, node, 1)
			}
			for b.Loop() {
				c.nextPlan()
				for node := range c.polls {
					c.polls[node].Seen = poll.View{Boot: c.boot, Epoch: c.plan.Epoch, Addresses: c.boot + uint64(size)}
					c.Answer(0, c.says(0, node, c.plan.Epoch))
				}
			}
		})
	}
}
