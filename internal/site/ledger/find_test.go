package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func (p *plant) labelsOf(a *machine, query url.Values) (found part.Labels, status int) {
	req, w := httptest.NewRequest(http.MethodGet, part.PathLabels+"?"+query.Encode(), nil), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer "+string(plan.PlantOperator))
	a.ledger.ServeLabelsOf(w, req)
	p.check(json.Unmarshal(w.Body.Bytes(), &found))
	return found, w.Code
}

func (p *plant) find(a *machine, id string) part.History {
	p.inTurn(a, func(*Ledger) {})
	return p.findAt(id, a)
}

func (p *plant) findAt(id string, agents ...*machine) part.History {
	trace := must(p.openTrace(part.QueryOfPart(id), agents...))
	defer trace.Close()
	return must(trace.History(func(addr, path string) (io.ReadCloser, error) {
		a := agents[slices.IndexFunc(agents, func(a *machine) bool { return a.addr == addr })]
		found, _ := p.labelsOf(a, must(url.Parse(path)).Query())
		return io.NopCloser(bytes.NewReader(must(json.Marshal(found)))), nil
	}))
}

func TestAnIDIsFoundAsItIsAndAsATraceSpellsIt(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, ids := p.agents[0], []string{"10LOT7\x1d21SN41", "+A123", "'+B7", `C\x1d`}
	p.judge(0, len(ids), func(n int, r *part.Record) { r.ID, r.Reject = ids[n], false })
	for _, id := range ids {
		p.label(a, []part.Label{{Part: id, Line: "l01"}})
	}
	for _, id := range ids {
		for _, text := range []string{id, part.IDCell(id)} {
			if h := p.find(a, text); len(h.Verdicts) != 1 || len(h.Labels) != 1 {
				t.Errorf("%q has %+v", text, h)
			}
			p.expectTrace(a, part.Query{Version: "v2", Part: text}, 1)
		}
	}
}

func TestAPartWhoseRecordsMayHaveExpiredIsNotDenied(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 1) // a reject, which no version's trace has
	p.settle(a)
	if h := p.find(a, "unknown"); len(h.Gaps) != 0 {
		t.Errorf("before anything has expired, an unknown id has %+v", h)
	}
	p.runFor(a, 8*day)
	p.judge(1, 2)
	if h := p.find(a, id(0)); len(h.Gaps) != 1 || h.Gaps[0].Cause != part.Expired {
		t.Errorf("the expired part has %+v", h)
	}
	if h := p.find(a, id(1)); len(h.Gaps) != 0 || len(h.Verdicts) != 1 {
		t.Errorf("the new part has %+v", h)
	}
	p.judge(0, 1, func(_ int, r *part.Record) { *r = part.Record{ID: r.ID, Time: r.Time, Epoch: r.Epoch} })
	if h := p.find(a, id(0)); len(h.Verdicts) != 1 || len(h.Gaps) != 1 || h.Gaps[0].Cause != part.Expired {
		t.Errorf("after a refusal, the expired part has %+v", h)
	}
}

func TestAnAgentThatHasNeverCopiedDoesNotSayThatAPartHasNoLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, query := p.agents[0], p.agents[1], url.Values{"part": {id(0)}}
	p.label(b, truth(0, 1))
	p.wipe(a)
	b.deaf.Store(true)
	for range 2 {
		p.start(a)
		if _, status := p.labelsOf(a, query); status != http.StatusServiceUnavailable {
			t.Errorf("got %d", status)
		}
		if found, _ := p.labelsOf(a, url.Values{"part": {id(0)}, "partial": {"true"}}); !found.Partial {
			t.Errorf("got %+v", found)
		}
		a.stop()
	}
	b.deaf.Store(false)
	p.start(a)
	p.awaitPull(a, b)
	b.stop()
	a.stop()
	p.start(a)
	if found, status := p.labelsOf(a, query); status != http.StatusOK || len(found.Labels) != 1 {
		t.Errorf("once it has copied, and is alone, it gives %d, %+v", status, found)
	}
}

// Only the repeat has its part's time.
func TestALabelThatIsRepeatedAfterItsRecordHasComeIsListedOnce(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	send := func() {
		p.label(a, allGood(1))
		p.correct(a, "monday", allDefective(0, 1, time.Time{}))
	}
	send()
	p.judge(0, 1, at(time.Now()))
	p.settle(a)
	send()
	found, _ := p.labelsOf(a, url.Values{"part": {id(0)}})
	if len(found.Labels) != 2 || found.Labels[0].Correction || !found.Labels[1].Correction {
		t.Errorf("got %+v", found.Labels)
	}
}

// The first agent lacks the part's record, as when it has just been cut off. The lab then goes on to the second.
func TestALabelThatBothAgentsTookIsListedOnceAlthoughItsNodesClockIsFast(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.exchange()
	n.ahead.Store(int64(time.Hour))
	a.serves.Store(nil)
	a.mute.Store(true)
	p.judge(0, 1, at(n.now()))
	p.settle(b)
	p.labelledAgo(a, 0, truth(0, 1))
	p.label(b, truth(0, 1))
	a.stop()
	a.mute.Store(false)
	p.start(a)
	p.exchange()
	if got := p.findAt(id(0), a, b).Labels; len(storedLabels(a)) != 2 || len(got) != 1 || got[0].Judged.IsZero() {
		t.Errorf("got %+v", got)
	}
}

func TestALabelSaysWhoGaveIt(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 3)
	p.settle(a)
	for n, c := range []struct{ sent, want string }{{`"Ann Müller"`, "Ann Müller"}, {"4711", "4711"}, {`{"badge": 7}`, ""}} {
		body := fmt.Sprintf(`{"labels": [{"part": %q, "line": "l01", "defective": true, "by": ["hq"], "inspector": %s}]}`, id(n), c.sent)
		p.check(p.post(a, part.PathLabels, plan.Labels, []byte(body)).Body.Close())
		if got := p.find(a, id(n)).Labels; len(got) != 1 || got[0].By != string(plan.Labels) || got[0].Inspector != c.want {
			t.Errorf("%s gives %+v", c.sent, got)
		}
	}
}

func TestEqualLabelsOfAnIDThatComesRoundAreAllListed(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	start := time.Now().Add(-9 * time.Minute).Truncate(time.Second)
	var labels []part.Label
	for lap := range 8 {
		p.judge(0, 40, at(start.Add(time.Duration(lap)*time.Minute)))
	}
	p.settle(p.agents...)
	for _, v := range p.findAt(id(7), p.agents...).Verdicts[5:] {
		labels = append(labels, part.Label{Part: id(7), Line: "l01", Defective: true, Judged: v.Time})
	}
	p.label(p.agents[0], labels)
	if got := p.findAt(id(7), p.agents...).Labels; len(got) != 3 {
		t.Errorf("got %+v", got)
	}
}
