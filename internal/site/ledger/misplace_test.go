package ledger

import (
	"net/http"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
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

// The agents get the labels before the later parts, and a new disk gets them afterwards.
func TestTheLabelsOfAnIDsFirstPartGoToNoLaterOneThatASilentNodeHas(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 100, at(time.Now().Add(-27*time.Minute)))
	p.settle(a)
	p.nodes[0].mute.Store(true)
	second := time.Now()
	p.judge(0, 100, at(second))
	p.label(a, allDefective(0, 100, time.Time{}))
	p.nodes[0].mute.Store(false)
	p.judge(100, 200, at(time.Now())) // so that the counts move
	p.expect(300, 0, 0, a, b)
	p.wipe(b)
	p.start(b)
	p.expect(300, 0, 0, b)
	if saved, _ := p.tryLabels(b, judgedAt(allGood(100), second)); saved.Saved != 100 || saved.Contradicted != 0 {
		t.Errorf("the later parts' own labels get %+v", saved)
	}
	p.expect(300, 100, 0, a, b)
}

func (p *plant) queueStatus(a *machine) int {
	req := must(http.NewRequest(http.MethodGet, "https://"+a.addr+part.PathQueue, nil))
	req.Header.Set("Authorization", "Bearer "+string(plan.Labels))
	resp, err := p.person.Do(req)
	p.check(err)
	defer resp.Body.Close()
	return resp.StatusCode
}

func TestAPlantsOnlyAgentListsItsQueueWhileItsNodesAreOff(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	a.isolated.Store(true)
	if status := p.queueStatus(a); status != http.StatusOK {
		t.Errorf("got %d", status)
	}
}

func TestAnAgentThatHearsNobodySendsTheLabOnToTheOther(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a := p.agents[0]
	p.judge(0, 1)
	p.settle(a)
	a.isolated.Store(true)
	_, known := p.tryLabels(a, truth(0, 1))
	_, unknown := p.tryLabels(a, []part.Label{{Part: id(0), Line: "new"}})
	if got := [...]int{p.queueStatus(a), known, unknown}; got != [...]int{503, 503, 503} {
		t.Errorf("the queue, a label and one for a new line get %v", got)
	}
	a.isolated.Store(false)
	if h := p.find(a, id(0)); len(h.Labels) != 0 || p.queueStatus(a) != http.StatusOK {
		t.Errorf("afterwards it has %+v, and the queue gets %d", h.Labels, p.queueStatus(a))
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

func TestAQueueIsPartialWhileTheOtherAgentAndANodeOfItsLinesAreUnheard(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 9)
	a, b, onSecondLine := p.agents[0], p.agents[1], p.nodes[8]
	expect := func(what, line string, partial bool) {
		p.await(what, func() bool {
			queue, err := a.ledger.Queue(t.Context(), part.QueueQuery{Line: line, Limit: 1})
			return err == nil && queue.Partial == partial
		})
	}
	onSecondLine.deaf.Store(true)
	expect("a whole queue while the other agent is heard", "", false)
	b.deaf.Store(true)
	expect("a partial queue", "", true)
	expect("a partial queue of the far line", "l02", true)
	expect("a whole queue of the near line", "l01", false)
	b.deaf.Store(false)
	expect("a whole queue after the split", "", false)
}

// The other agent's pulls still hang, so none has failed yet.
func TestAQueueIsPartialAlthoughItsAgentDoesNotKnowOfTheSplit(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a := p.agents[0]
	p.exchange()
	p.agents[1].frozen.Store(true)
	defer p.agents[1].frozen.Store(false)
	p.nodes[0].deaf.Store(true)
	if queue, err := a.ledger.Queue(t.Context(), part.QueueQuery{Limit: 1}); err != nil || !queue.Partial {
		t.Errorf("got %+v, %v", queue, err)
	}
}
