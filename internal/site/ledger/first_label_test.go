package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

func allGood(to int) []part.Label {
	return changed(allDefective(0, to, time.Time{}), func(l *part.Label) { l.Defective = false })
}

func (p *plant) exchange() {
	p.settle(p.agents...)
	for range 2 {
		p.awaitPull(p.agents[0], p.agents[1])
		p.awaitPull(p.agents[1], p.agents[0])
	}
}

// labelledAgo has the agent store the labels as if they had come so long ago.
func (p *plant) labelledAgo(a *machine, ago time.Duration, labels []part.Label) {
	p.inTurn(a, func(l *Ledger) {
		entries, _, err := l.place(legacy(labels), nil, clock.Now()-ago, true)
		p.check(errors.Join(err, l.addLabels(entries)))
	})
}

func TestAMistypedLabelGoesToNoPartThatIsMadeHoursLater(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.settle(a)
	p.labelledAgo(a, 3*time.Hour, allDefective(0, 20, time.Time{}))
	p.judge(0, 10, at(n.now()))
	p.settle(a)
	// Half of the true labels come after their records, and half before.
	n.mute.Store(true)
	p.judge(10, 20, at(n.now()))
	if saved := p.label(a, truth(0, 20)); saved.Contradicted != 0 || saved.Unmatched != 10 {
		t.Errorf("got %+v", saved)
	}
	n.mute.Store(false)
	p.expect(20, 20, 2, a)
}

// The agent has heard no node since its start, and the node's clock is so slow that it dates the parts before the labels.
func TestAMistypedLabelWithoutTheNodesClocksGoesToNoLaterPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	n.stop()
	a.stop()
	p.start(a)
	p.labelledAgo(a, time.Minute, allDefective(0, 10, time.Time{}))
	p.labelledAgo(a, -time.Hour, truth(10, 20)) // these come after their parts
	n.ahead.Store(int64(-day))
	p.start(n)
	p.judge(0, 20, at(n.now()))
	p.expect(20, 10, 1, a)
}

func TestALabelFindsAPartThatItsNodeJudgedBeforeARestart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	a.stop()
	p.judge(0, 10, at(n.now()))
	n.stop()
	n.mute.Store(true)
	p.start(n, a)
	p.label(a, truth(0, 10))
	n.mute.Store(false)
	p.expect(10, 10, 1, a)
}

func TestTheOtherAgentBindsTheLabelsOfOneThatIsLost(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.exchange()
	n.mute.Store(true)
	p.judge(0, 10, at(n.now()))
	p.label(a, truth(0, 10))
	p.wipe(a)
	n.mute.Store(false)
	p.expect(10, 10, 1, b)
}

// Release 2 stored no reading of the nodes' clocks with a label.
func TestALabelFromASlowAgentOfRelease2FindsItsPartAndStands(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	stored := changed(allDefective(0, 10, time.Time{}), func(l *part.Label) { l.Received = time.Now().Add(-day).UnixMilli() })
	p.inTurn(a, func(l *Ledger) { p.check(l.addLabels(legacy(stored))) })
	if saved := p.label(a, allGood(10)); saved.Contradicted != 10 {
		t.Errorf("got %+v", saved)
	}
	p.judge(0, 10, at(time.Now()))
	p.expect(10, 10, 10, a)
	a.stop()
	p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
	p.start(a)
	p.expect(10, 10, 10, a)
}

func TestALabelThatASlowAgentTakesFindsItsPartAtBoth(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 10, at(time.Now().Add(-time.Hour)))
	p.judge(0, 10, at(time.Now()))
	p.settle(a, b)
	a.ahead.Store(int64(-30 * time.Hour))
	n.mute.Store(true)
	p.judge(100, 110, at(time.Now()))
	p.label(a, allDefective(100, 110, time.Time{}))
	n.mute.Store(false)
	p.expect(30, 10, 10, a, b)
}

// The node's clock is slow by a lap, so that a lap's time by the agents' clocks is the next one's by the node's.
func TestALabelWithItsExactTimeGoesToNoOtherLap(t *testing.T) {
	t.Parallel()
	const lap = 30 * time.Minute
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	n.stop()
	n.ahead.Store(int64(-lap))
	p.start(n)
	third := n.now()
	passed := func(_ int, r *part.Record) { r.Reject, r.OtherReject = false, false }
	p.judge(0, 10, at(third.Add(-2*lap)), passed)
	p.judge(0, 10, at(third.Add(-lap)), passed)
	p.settle(a, b)
	n.mute.Store(true)
	p.judge(0, 10, at(third), func(_ int, r *part.Record) { r.Reject, r.OtherReject = true, true })
	p.label(a, allDefective(0, 10, third))
	n.mute.Store(false)
	p.expect(30, 10, 10, a, b)
	for _, m := range p.agents {
		if got := m.counts()[0].Counts.Both; got.Defective != 10 {
			t.Errorf("at %s the third lap has %+v", m.name, got)
		}
	}
}

// whileApart has the agents take labels while they hear neither each other nor their node, which keeps the second copies.
func (p *plant) whileApart(send func(a, b *machine)) {
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	apart := func(apart bool) { a.deaf.Store(apart); b.deaf.Store(apart); n.mute.Store(apart) }
	apart(true)
	send(a, b)
	apart(false)
	p.exchange()
}

// expectDispute checks that the first ten parts count as unlabelled, and that both agents ask for second looks at them.
func (p *plant) expectDispute() {
	p.Helper()
	p.label(p.agents[0], truth(10, 20)) // so that the counts move
	p.expect(20, 10, 1, p.agents...)
	for _, a := range p.agents {
		queue := must(a.ledger.Queue(p.Context(), part.QueueQuery{Limit: 100})).Parts
		for n := range 10 {
			if !slices.ContainsFunc(queue, func(q part.Queued) bool { return q.Part == id(n) && q.SecondLook }) {
				p.Fatalf("%s asks for no second look at part %d: %+v", a.name, n, queue)
			}
		}
	}
}

func TestOppositeLabelsAtAgentsThatAreApartAskForASecondLook(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{time.Second, -time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			p.judge(0, 20)
			p.exchange()
			p.whileApart(func(a, b *machine) {
				p.label(a, allDefective(0, 10, time.Time{}))
				b.ahead.Store(int64(ahead))
				p.label(b, allGood(10))
			})
			p.label(p.agents[1], allGood(10)) // a repeat decides nothing
			p.expectDispute()
			p.label(p.agents[1], changed(allDefective(0, 10, time.Time{}), func(l *part.Label) { l.SecondLook = true }))
			p.expect(20, 20, 11, p.agents...)
		})
	}
}

func TestOppositeCorrectionsAtAgentsThatAreApartAskForASecondLook(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	p.judge(0, 20)
	p.exchange()
	p.whileApart(func(a, b *machine) {
		p.correct(a, "monday", allGood(10))
		b.ahead.Store(int64(-time.Hour))
		p.correct(b, "tuesday", allDefective(0, 10, time.Time{}))
	})
	p.expectDispute()
	p.correct(p.agents[1], "wednesday", allDefective(0, 10, time.Time{}))
	p.expect(20, 20, 11, p.agents...)
}

func TestAnAgentThatStartsAloneFetchesTheNodesCopiesBeforeItTakesLabels(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 10, at(time.Now()))
	p.settle(a, b)
	b.stop()
	p.label(a, allDefective(0, 10, time.Time{}))
	a.stop()
	n.mute.Store(true)
	b.ahead.Store(int64(-day))
	p.start(b)
	p.inTurn(b, func(*Ledger) {})
	defer time.AfterFunc(time.Second, func() { n.mute.Store(false) }).Stop()
	if saved := p.label(b, allGood(10)); saved.Contradicted != 10 {
		t.Errorf("got %+v", saved)
	}
}

func (p *plant) correct(m *machine, key string, labels []part.Label) {
	body := must(json.Marshal(part.Batch{Labels: changed(labels, func(l *part.Label) { l.Correction = true })}))
	req := must(http.NewRequest(http.MethodPost, "https://"+m.addr+part.PathLabels, bytes.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+string(plan.Labels))
	req.Header.Set("Idempotency-Key", key)
	resp, err := p.person.Do(req)
	p.check(err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		p.Fatalf("got %s", resp.Status)
	}
}

func TestALateCopyOfACorrectionUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 10)
	p.exchange()
	p.correct(b, "monday", allDefective(0, 10, time.Time{}))
	p.correct(b, "tuesday", allGood(10))
	p.correct(a, "monday", allDefective(0, 10, time.Time{}))
	p.exchange()
	p.expect(10, 10, 0, a, b)
	p.correct(a, "wednesday", allDefective(0, 10, time.Time{}))
	p.expect(10, 10, 10, a, b)
}

func TestTheLastCorrectionOfABatchWithAKeyStands(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 10)
	p.exchange()
	backlog := slices.Concat(allDefective(0, 10, time.Time{}), allGood(10), allDefective(0, 10, time.Time{}))
	p.correct(a, "monday", backlog)
	p.expect(10, 10, 10, a, b)
	p.correct(a, "tuesday", allGood(10))
	p.correct(b, "monday", backlog)
	p.exchange()
	p.expect(10, 10, 0, a, b)
}

// The last correction repeats what its agent has, and must not be taken for no news.
func TestACorrectionCountsAtAnAgentThatHasMissedTheOneBefore(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	p.judge(0, 20)
	p.exchange()
	p.correct(p.agents[0], "", allDefective(0, 10, time.Time{}))
	p.whileApart(func(a, b *machine) {
		p.correct(b, "", allGood(10))
		p.correct(a, "", allDefective(0, 10, time.Time{}))
	})
	p.expectDispute()
}

func TestAContradictedLabelLeavesNoLabelThatNobodyGave(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 1)
	p.settle(a)
	p.label(a, allDefective(0, 1, time.Time{}))
	p.label(a, changed(allGood(1), func(l *part.Label) { l.Correction = true }))
	p.label(a, allDefective(0, 1, time.Time{}))
	if got := storedLabels(a); len(got) != 2 {
		t.Errorf("the agent stores %+v", got)
	}
}

func TestAStepOfTheClocksKeepsNoLabelFromItsPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.settle(a)
	n.mute.Store(true)
	n.ahead.Store(int64(3 * time.Hour))
	p.judge(0, 10, at(n.now()))
	a.ahead.Store(int64(-3 * time.Hour))
	p.label(a, allDefective(0, 10, time.Time{}))
	n.mute.Store(false)
	p.expect(10, 10, 10, a)
}

func TestALateCopyOfACorrectionUndoesNoneOfManyLaterOnes(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 5, at(time.Now()))
	p.settle(a)
	p.correct(a, "monday", allDefective(0, 10, time.Time{})) // half of them come before their records
	p.judge(5, 10, at(time.Now()))
	p.settle(a)
	for n := range 20 {
		p.correct(a, id(n), allGood(10))
	}
	p.correct(a, "monday", allDefective(0, 10, time.Time{}))
	p.expect(10, 10, 0, a)
}

// Nothing says how long ago the first labels came, so they may have been mistyped, or their records lost.
func TestAnOppositeLabelIsContradictedAndKeptIfAllMachinesHaveRestarted(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.label(a, allDefective(0, 10, time.Time{}))
	a.stop()
	n.stop()
	p.start(a, n)
	p.settle(a)
	n.mute.Store(true)
	p.judge(0, 10, at(n.now()))
	if saved := p.label(a, allGood(10)); saved.Contradicted != 10 {
		t.Errorf("got %+v", saved)
	}
	n.mute.Store(false)
	p.expect(10, 10, 0, a)
}

func TestAnAgentThatHasHeardNobodySinceItsStartTakesNoLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	a.stop()
	b.stop()
	p.nodes[0].mute.Store(true)
	p.start(b)
	if _, status := p.tryLabels(b, truth(0, 10)); status != http.StatusServiceUnavailable || len(storedLabels(b)) != 0 {
		t.Errorf("got %d", status)
	}
}

func TestADisputeShowsOnALineWithNoRollout(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a := p.agents[0]
	p.judge(0, 1, outsideARollout)
	p.exchange()
	p.whileApart(func(a, b *machine) {
		p.label(a, allDefective(0, 1, time.Time{}))
		p.label(b, allGood(1))
	})
	expect := func(disputed bool) {
		t.Helper()
		queue, listed := must(a.ledger.Queue(t.Context(), part.QueueQuery{Limit: 9})).Parts, p.find(a, id(0)).Labels
		saved := p.label(a, allGood(1))
		if (len(queue) == 1) != disputed || listed[0].Disputed != disputed || (saved.Disputed == 1) != disputed || (saved.Contradicted == 1) == disputed {
			t.Errorf("the queue is %+v, the labels are %+v, and a further one gets %+v", queue, listed, saved)
		}
	}
	expect(true)
	p.label(a, changed(allDefective(0, 1, time.Time{}), func(l *part.Label) { l.SecondLook = true }))
	expect(false)
}

func TestALabelFindsAPartWhoseNodeStartsLongAfterTheLabelCame(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, n := p.agents[0], p.nodes[0]
	p.settle(a)
	a.stop()
	p.judge(0, 10, at(n.now().Add(-time.Minute)))
	n.stop()
	p.start(a)
	p.label(a, truth(0, 10))
	p.nodes[1].stop()
	p.inTurn(a, func(l *Ledger) { // an hour passes
		for run := range l.timeline.Began {
			l.timeline.Began[run] -= time.Hour
		}
	})
	p.start(n)
	p.trace(a, v2) // which fetches its records
	p.start(p.nodes[1])
	p.expect(10, 10, 1, a)
}

func TestALabelOutlastsItsAgentsRestartUnlessThatOnesClockWasAhead(t *testing.T) {
	t.Parallel()
	for ahead, labelled := range map[time.Duration]int64{0: 10, day: 0} {
		p := newPlant(t, 1, 1)
		a, n := p.agents[0], p.nodes[0]
		p.settle(a)
		n.mute.Store(true)
		a.stop()
		p.judge(0, 10, at(n.now().Add(-time.Minute)))
		a.ahead.Store(int64(ahead))
		p.start(a)
		p.label(a, truth(0, 10))
		a.stop()
		a.ahead.Store(0)
		p.start(a)
		n.mute.Store(false)
		p.expect(10, labelled, labelled/10, a)
	}
}

func TestOnlyManyLateMessagesMoveTheStartOfARun(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.inTurn(p.agents[0], func(l *Ledger) {
		const boot = 7
		l.noteRun(boot, time.Minute, time.Hour)
		for n := 1; n <= lateReadings; n++ {
			l.noteRun(boot, time.Minute, time.Hour+20*time.Second)
			if moved := l.timeline.Began[boot] != 59*time.Minute; moved != (n == lateReadings) {
				t.Errorf("after %d late messages, the run began at %v", n, l.timeline.Began[boot])
			}
		}
	})
}
