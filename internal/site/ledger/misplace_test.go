package ledger

import (
	"testing"
	"time"
)

func TestAStepOfAnAgentsClockMakesNoSecondPart(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string]struct{ agent, node time.Duration }{
		"forward": {agent: time.Hour}, "back": {agent: -365 * day}, "with the node's": {time.Hour, time.Hour}, "the node's alone": {node: day},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a, n := p.agents[0], p.nodes[0]
			p.judge(0, 100, at(n.now()))
			p.settle(a)
			a.ahead.Store(int64(steps.agent))
			n.ahead.Store(int64(steps.node))
			p.judge(0, 100, at(n.now()))
			p.settle(a)
			p.label(a, truth(0, 50))
			p.label(a, judgedAt(truth(50, 100), n.now())) // the time of the second view
			p.expect(100, 100, 10, a)
		})
	}
}

func TestTheLabelsOfACountersFirstNewLapGoToNoEarlierPart(t *testing.T) {
	t.Parallel()
	for name, silent := range map[string]bool{"the node answers": false, "it is silent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			p.judge(0, 100, at(time.Now().Add(-27*time.Minute)))
			p.settle(a)
			p.nodes[0].mute.Store(silent)
			p.judge(0, 100, at(time.Now()), outsideARollout)
			p.tryLabels(a, allDefective(0, 100, time.Time{}))
			p.nodes[0].mute.Store(false)
			p.judge(100, 200, at(time.Now())) // so that the counts move
			p.expect(200, 0, 0, a)
		})
	}
}

func TestALabelGoesToNoEarlierPartWhileItsOwnAwaitsASecondOpinion(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100, at(time.Now().Add(-27*time.Minute)))
	p.settle(a)
	var finish []func()
	for n := range 100 {
		again := verdict(n)
		at(time.Now())(n, &again)
		outsideARollout(n, &again)
		whole := p.nodes[0].journal.RecordLater(again)
		finish = append(finish, func() { whole(again) })
	}
	p.tryLabels(a, allDefective(0, 100, time.Time{}))
	for _, f := range finish {
		f()
	}
	p.judge(100, 200, at(time.Now())) // so that the counts move
	p.expect(200, 0, 0, a)
}
