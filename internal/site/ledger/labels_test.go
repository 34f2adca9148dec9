package ledger

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func changed(labels []part.Label, change func(*part.Label)) []part.Label {
	for i := range labels {
		change(&labels[i])
	}
	return labels
}

func TestPaddingCostsNoLabelAndLabelsThatFitNoPartAreShown(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 20, func(_ int, r *part.Record) { r.ID += "    " })
	p.settle(a)
	a.ahead.Store(int64(-2 * time.Minute))
	saved := p.label(a, changed(truth(0, 45), func(l *part.Label) { l.Part += "\r" }))
	if saved.Saved != 45 || saved.Unmatched != 25 || len(saved.UnmatchedLabels) != part.MaxUnmatched || saved.UnmatchedLabels[0] != 21 {
		t.Errorf("got %+v", saved)
	}
	p.expect(20, 20, 2, a)
	a.ahead.Store(0)
	p.awaitWarning(a, "20 or more of the last day's labels fit no part")
	p.judge(20, 40)
	p.await("the warning to go", func() bool { return a.ledger.Status().Unmatched == 0 })
}

func TestLabelsOfPartsThatACrashHasLostBlameNoID(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 20)
	p.settle(a)
	p.crash(n)
	p.start(n)
	p.judge(100, 120)
	p.settle(a)
	a.ahead.Store(int64(-2 * time.Minute))
	if saved := p.label(a, truth(0, 1100)); saved.Unmatched != 1060 {
		t.Errorf("got %+v", saved)
	}
	a.ahead.Store(0)
	p.awaitWarning(a, "660 or more of the last day's labels fit no part")
}

func TestCorrectionsClassesAndSecondLooksAreKept(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.setPlan(func(next *plan.Plan) { next.Site.Classes = []string{"crack"} })
	p.judge(0, 20, func(_ int, r *part.Record) { r.Reject, r.OtherReject = false, true })
	p.settle(a, b) // labels ahead of only some records would leave a batch unfilled, and its counts in the plant
	correct := func(defective bool) func(*part.Label) {
		return func(l *part.Label) { l.Correction, l.Defective = true, defective }
	}
	p.label(a, allDefective(0, 20, time.Time{}))
	p.label(a, changed(truth(0, 20), correct(false)))
	p.expect(20, 20, 0, a, b)
	b.ahead.Store(int64(-day))
	for range 2 {
		p.label(b, changed(changed(truth(0, 20), correct(true)), func(l *part.Label) { l.Class = "Crack" }))
		p.expect(20, 20, 20, a, b)
	}
	p.label(a, changed(truth(0, 10), func(l *part.Label) { l.SecondLook, l.Defective = true, false }))
	for _, lose := range []string{"nothing", indexName, ""} {
		b.stop()
		p.check(os.RemoveAll(filepath.Join(b.dir, lose)))
		p.start(b)
		p.awaitPull(b, a)
		p.inTurn(b, func(l *Ledger) {
			if o := must(l.joiner("p01/l01").Place(legacy(truth(0, 1))[0])).Part.Observation("p01/l01"); o.Class != "crack" || o.Label == o.SecondLook || o.SecondLook == 0 {
				t.Errorf("without %q the agent has %+v", lose, o)
			}
		})
		if got := len(storedLabels(b)); got != 90 { // without a key, each copy of a correction is a new word
			t.Errorf("without %q the agent stores %d labels", lose, got)
		}
	}
	resp := p.post(a, part.PathLabels, plan.Labels, []byte("\ufeff"+`{"labels":[{"part":"A","line":"l01","defective":true,"class":"crak"}]}`))
	defer resp.Body.Close()
	if err := rpc.ReadError(resp); resp.StatusCode != http.StatusBadRequest || !strings.Contains(err.Error(), `no class "crak", only crack`) {
		t.Errorf("got %s, %v", resp.Status, err)
	}
}

func TestAClockStepMakesNoSecondPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 30, at(n.now()))
	p.settle(a)
	n.ahead.Store(int64(3 * time.Hour))
	p.judge(0, 40, at(n.now()))  // another view of most
	p.judge(30, 40, at(n.now())) // and of the rest, since labels wait while many parts lack one
	p.label(a, slices.Concat(truth(0, 20), judgedAt(truth(20, 35), time.Now()), judgedAt(truth(35, 40), n.now())))
	p.expect(40, 40, 4, a)
}

func TestNoRetiredNodeGetsALabelsSecondCopy(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 2)
	p.settle(p.agents...)
	p.agents[1].stop()
	p.nodes[0].stop()
	p.retire(p.nodes[1])
	if _, status := p.tryLabels(p.agents[0], truth(0, 10)); status != http.StatusServiceUnavailable {
		t.Errorf("got %d", status)
	}
}

func TestAnAgentDecidesNothingOnHalfOfABatch(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	p.setPlan(promote)
	labels := p.judgePromoted()
	p.trace(a, v2) // flushes
	counted, looked := 0, make(chan struct{})
	p.inTurn(a, func(l *Ledger) {
		l.Labelled = func(fleet.LineID, part.Finding) {
			if counted++; counted != len(labels)*3/4 {
				return
			}
			go func() { p.look(a); close(looked) }()
			select {
			case <-looked:
			case <-time.After(200 * time.Millisecond):
			}
		}
	})
	p.label(a, labels)
	<-looked
	if proof := a.ledger.alarms.proof("v2"); proof.Defects != int64(len(labels)) {
		t.Errorf("of %d labels, it decided on %+v", len(labels), proof)
	}
}

func TestTheQueueFollowsLabelsAndOutlivesARestart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100, func(n int, r *part.Record) { r.OtherReject = r.Reject != (n < 5) })
	p.settle(a)
	queue := func() (ids []string) {
		var queued part.Queue
		p.await("the queue", func() bool {
			var err error
			queued, err = a.ledger.Queue(t.Context(), part.QueueQuery{Limit: 100})
			return err == nil
		})
		for _, q := range queued.Parts {
			ids = append(ids, q.Part+map[bool]string{true: " again"}[q.SecondLook])
		}
		return ids
	}
	if got := queue(); len(got) != 14 || !slices.Equal(slices.Sorted(slices.Values(got[:5])), []string{id(0), id(1), id(2), id(3), id(4)}) {
		t.Errorf("five disagreements and nine joint rejects give %v", got)
	}
	p.label(a, truth(0, 90))
	a.stop()
	p.start(a)
	if got := queue(); len(got) != 3 || !slices.Contains(got[:2], id(0)+" again") || !strings.HasSuffix(got[0], " again") || !strings.HasSuffix(got[1], " again") || got[2] != id(90) {
		t.Errorf("after the labels, got %v", got)
	}
	p.setPlan(withdrawV2)
	if got := queue(); got != nil {
		t.Errorf("after the rollout, got %v", got)
	}
}

func TestAHugeListIsRefusedInLittleMemory(t *testing.T) {
	body := []byte(`{"labels":[` + strings.Repeat("{},", part.MaxBatchBytes/3-10) + "{}]}")
	result := testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			if _, err := parseBatch(body, &plan.Plan{}); rpc.StatusOf(err) != http.StatusRequestEntityTooLarge {
				t.Errorf("got %v", err)
			}
		}
	})
	if used := result.AllocedBytesPerOp(); used > 1<<20 {
		t.Errorf("refusing it took %d bytes", used)
	}
}

func TestALabelThatCannotMeanWhatItsSenderDidIsRefused(t *testing.T) {
	p := &plan.Plan{Plant: "p01", Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}}}}
	for fields, want := range map[string]string{
		`"part":"Geh` + "\xe4" + `use-1"`:              "not UTF-8",
		`"part":"A","class":"Ri` + "\xdf" + `"`:        "not UTF-8",
		`"part":"A","plant":"p02"`:                     `of the plant "p02"`,
		`"part":"A","secondLook":true`:                 `"second_look"`,
		`"part":"A","judgedAt":"2026-03-02T06:00:30Z"`: `"judged"`,
	} {
		_, err := parseBatch([]byte(`{"labels":[{"line":"l01","defective":true,`+fields+`}]}`), p)
		if rpc.StatusOf(err) != http.StatusBadRequest || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", fields, err)
		}
	}
}

func TestAMisplacedOrMisspeltKindOfLabelIsRefused(t *testing.T) {
	p := &plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}}}}
	for _, c := range []struct {
		batch, label string
		refused      bool
	}{
		{batch: `"correction":true,`, refused: true},
		{batch: `"second_look":true,`, refused: true},
		{label: `"second-look":true,`, refused: true},
		{batch: `"correction":"True",`, refused: true},
		{batch: `"correction":1,`, refused: true},
		{batch: `"secondLook":true,`, refused: true},
		{batch: `"second-look":true,`, refused: true},
		{label: `"second-look":"true",`, refused: true},
		{batch: `"correction":0,"secondLook":{"by":"ann"},`},
		{batch: `"correction":false,"second_look":"never",`, label: `"second-look":false,`},
		{label: `"Second_Look":true,"plant":"","by":"ann",`},
	} {
		_, err := parseBatch([]byte(`{`+c.batch+`"labels":[{`+c.label+`"part":"A","line":"l01","defective":true}]}`), p)
		if (err != nil) != c.refused || c.refused && rpc.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
