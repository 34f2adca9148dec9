package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// queue is a plant of 30 lines with one node each, which have all queued for v2.
type queue struct {
	*Agent
	now time.Duration
	ids []fleet.NodeID
	// began has when each line was admitted, and most is how many have been at work at once.
	began map[fleet.NodeID]time.Duration
	most  int
}

func newQueue(held bool) *queue {
	q := &queue{Agent: New(0, 1, 2, 1, Memory{}), now: time.Hour, began: map[fleet.NodeID]time.Duration{}}
	p := &plan.Plan{Epoch: 2, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{"v2": {Size: 1e6}}}
	for i := range 30 {
		id := fleet.NodeID(fmt.Sprintf("p01/l%02d/n1", i))
		q.ids, p.Lines = append(q.ids, id), append(p.Lines, plan.Line{Line: fleet.Line{ID: id.Line(), Nodes: []fleet.Node{{ID: id}}}, Prefetch: "v2"})
	}
	q.Take(0, p, &plan.Signed{})
	q.TakeStock(func(plan.Digest) bool { return held })
	return q
}

// run plays the plant for a while. A line's work takes so long, and the agent's timers are so late.
func (q *queue) run(length, work, late time.Duration) {
	for end := q.now + length; q.now < end; q.now += LagEvery {
		if q.Admitting() {
			q.Lagged(q.now, late)
		}
		atWork := 0
		for _, id := range q.ids {
			s := poll.Statement{Epoch: 2, Report: health.Node{ID: id, Boot: 1}}
			if began, admitted := q.began[id]; !admitted {
				s.Queued = []plan.Version{"v2"}
			} else if q.now < began+work {
				s.Report.Fetch.Version = "v2"
				atWork++
			}
			if answer, due := q.Answer(q.now, q.Hear(q.now, poll.Poll{Statement: s})); due <= q.now && slices.Contains(answer.Admitted, "v2") {
				q.began[id] = q.now
			}
		}
		q.most = max(q.most, atWork)
	}
}

func TestAnAgentThatCopesAdmitsEverMoreLinesAtOnce(t *testing.T) {
	q := newQueue(true)
	if q.run(80*time.Millisecond, 100*time.Millisecond, 0); len(q.began) != 1 {
		t.Errorf("%d lines have begun before the first has finished", len(q.began))
	}
	if q.run(time.Second, 100*time.Millisecond, 0); len(q.began) != 30 || q.Admitting() {
		t.Errorf("%d of 30 lines have begun after a second", len(q.began))
	}
}

func TestAStarvedAgentAdmitsOneLineAtATimeAndAllInTheEnd(t *testing.T) {
	q := newQueue(true)
	if q.run(2*time.Minute, 300*time.Millisecond, 50*time.Millisecond); len(q.began) != 30 || q.most != 1 {
		t.Errorf("%d of 30 lines have begun, and %d were at work at once", len(q.began), q.most)
	}
}

func TestLinesThatNeverFinishHoldUpNoOther(t *testing.T) {
	q := newQueue(true)
	if q.run(6*time.Second, time.Hour, 0); len(q.began) != 30 {
		t.Errorf("%d of 30 lines have begun", len(q.began))
	}
}

func TestAModelThatIsLongOnItsWayDoesNotReachAllLinesAtOnce(t *testing.T) {
	q := newQueue(false)
	if q.run(time.Minute, time.Hour, 0); len(q.began) != 1 || q.Admitting() {
		t.Errorf("%d lines have begun while the agent lacks the model", len(q.began))
	}
	q.TakeStock(func(plan.Digest) bool { return true })
	if q.run(longestMove/2, time.Hour, 0); len(q.began) != 1 {
		t.Errorf("%d lines have begun as it arrived", len(q.began))
	}
	if q.run(2*time.Second, 100*time.Millisecond, 0); len(q.began) != 30 {
		t.Errorf("%d of 30 lines have begun", len(q.began))
	}
}
