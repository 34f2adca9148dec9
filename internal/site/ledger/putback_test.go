package ledger

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

func TestANodeTellsAnAgentFromAnImageThatItsTotalsAreOld(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the node restarts: ", restarts), func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			a, b, n := p.agents[0], p.agents[1], p.nodes[0]
			p.judge(0, 30, justNow)
			p.told(a)
			p.copyDisk(a, a.dir+".image")
			p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
			p.awaitTold(a, 10)
			p.trace(a, v2) // the node ships once more
			p.wipe(a)
			p.wipe(b)
			if restarts {
				n.stop()
				p.start(n)
			}
			p.check(os.Rename(a.dir+".image", a.dir))
			p.start(a, b)
			p.settle(a)
			p.label(a, slices.Concat(truth(0, 1), truth(11, 16), truth(21, 25)))
			if labels, defects := p.told(a); defects != 0 {
				t.Fatalf("ten labels had no defect, and now %d have %d", labels, defects)
			}
			p.judge(30, 50, justNow)
			p.settle(a)
			p.label(a, truth(30, 50))
			p.awaitTold(a, 30)
		})
	}
}

func TestOnlyAnAgentThatHasToldHQSinceItsLastAnswerCountsAsApart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.awaitPull(a, b)
	b.stop()
	p.await("the silence", a.ledger.freshness.isApart)
	p.inTurn(a, func(l *Ledger) {
		l.OtherTold(l.totalsCopiedAt + tick)
		dead := !l.otherTells()
		l.OtherTold(l.totalsCopiedAt + time.Minute)
		if !dead || !l.otherTells() {
			t.Errorf("a dead agent passes for dead: %t, and one that is apart for apart: %t", dead, l.otherTells())
		}
	})
}

func TestRestartedAgentsTellEarlierLabelsWhileTheNodesAreOff(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 30, justNow)
	p.told(a)
	p.told(b)
	p.nodes[0].stop()
	a.stop()
	b.stop()
	p.start(a, b)
	p.label(a, truth(0, 10))
	for _, m := range p.agents {
		p.await("the agent to load", func() bool { return !m.ledger.freshness.isReplaying() })
		p.inTurn(m, func(l *Ledger) { l.loadedAt -= time.Minute })
	}
	p.awaitTold(a, 10)
}
