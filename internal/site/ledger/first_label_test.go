package ledger

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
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

func TestAMistypedLabelGoesToNoPartThatIsMadeHoursLater(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.settle(a)
	p.label(a, allDefective(0, 20, time.Time{}))
	a.ahead.Store(int64(3 * time.Hour))
	n.ahead.Store(int64(3 * time.Hour))
	p.judge(0, 10, at(n.now()))
	p.settle(a)
	// Half of the true labels come after their records, and half before.
	if saved := p.label(a, truth(0, 20)); saved.Contradicted != 0 {
		t.Errorf("got %+v", saved)
	}
	p.judge(10, 20, at(n.now()))
	p.expect(20, 20, 2, a)
}

// Release 2 stored no reading of the nodes' clocks with a label.
func TestALabelFromASlowAgentOfRelease2FindsItsPartAndStands(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	stored := changed(allDefective(0, 10, time.Time{}), func(l *part.Label) { l.Received = time.Now().Add(-day).UnixMilli() })
	p.inTurn(a, func(l *Ledger) { p.check(l.addLabels(stored)) })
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
		if got := m.ledger.Tallies()[0].Counts.Both; got.Defective != 10 {
			t.Errorf("at %s the third lap has %+v", m.name, got)
		}
	}
}

func TestAgentsThatWereApartAgreeOnTheFirstLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 10)
	p.exchange()
	apart := func(apart bool) { a.deaf.Store(apart); b.deaf.Store(apart); n.mute.Store(apart) }
	apart(true)
	p.label(a, allDefective(0, 10, time.Time{}))
	b.ahead.Store(int64(time.Second))
	p.label(b, allGood(10))
	apart(false)
	p.exchange()
	p.expect(10, 10, 10, a, b)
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

func TestACorrectionCountsAtAnAgentThatHasMissedTheOneBefore(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 10)
	p.exchange()
	p.correct(a, "", allDefective(0, 10, time.Time{}))
	apart := func(apart bool) { a.deaf.Store(apart); b.deaf.Store(apart); n.mute.Store(apart) }
	apart(true)
	p.correct(b, "", allGood(10))
	a.ahead.Store(int64(time.Second))
	p.correct(a, "", allDefective(0, 10, time.Time{}))
	apart(false)
	p.exchange()
	p.expect(10, 10, 10, a, b)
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

// An idle node ships nothing, so the agent's last reading of its clock is from before the plant's clocks were set back.
func TestAnOldReadingOfANodesClockDatesNoLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.settle(a)
	a.ahead.Store(int64(-3 * time.Hour))
	n.ahead.Store(int64(-3 * time.Hour))
	p.label(a, allDefective(0, 10, time.Time{}))
	a.ahead.Store(0)
	n.ahead.Store(0)
	p.judge(0, 10, at(n.now()))
	p.expect(10, 0, 0, a)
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
