package ledger

import (
	"fmt"
	"os"
	"slices"
	"testing"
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

// defectsAfterAnImage puts a plant's only agent and its node back. The ten labels that it had told had no defect.
func defectsAfterAnImage(t *testing.T, sameLeader bool) int64 {
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 30, justNow)
	p.told(a)
	n.stop()
	p.check(os.CopyFS(n.dir+".image", os.DirFS(n.dir)))
	p.start(n)
	p.copyDisk(a, a.dir+".image")
	p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
	p.awaitTold(a, 10)
	if sameLeader {
		p.earlierTotals = new(a.ledger.Told.Serial())
	}
	for _, m := range []*machine{a, n} {
		p.wipe(m)
		p.check(os.Rename(m.dir+".image", m.dir))
	}
	p.start(a, n)
	p.label(a, slices.Concat(truth(0, 1), truth(11, 16), truth(21, 25)))
	_, defects := p.told(a)
	return defects
}

func TestHQTellsAnAgentFromAnImageThatItsTotalsAreOld(t *testing.T) {
	t.Parallel()
	if defects := defectsAfterAnImage(t, true); defects != 0 {
		t.Errorf("ten labels had no defect, and now have %d", defects)
	}
}

func TestAnAgentAndItsNodesFromImagesShowANewLeaderNoSingleLabel(t *testing.T) {
	t.Parallel()
	if defects := defectsAfterAnImage(t, false); defects != 0 {
		t.Errorf("ten labels had no defect, and now have %d", defects)
	}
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
	p.earlierTotals = new(min(a.ledger.Told.Serial(), b.ledger.Told.Serial()))
	p.start(a, b)
	p.label(a, truth(0, 10))
	p.awaitTold(a, 10)
}

func TestWithoutHQsWordEarlierLabelsLeaveWithLaterOnes(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 30, justNow)
	p.told(a)
	p.crash(a)
	p.start(a)
	p.settle(a)
	p.label(a, truth(0, 10))
	p.judge(30, 50, justNow)
	p.settle(a)
	p.label(a, truth(30, 50))
	p.awaitTold(a, 30)
}
