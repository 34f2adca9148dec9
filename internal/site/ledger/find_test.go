package ledger

import (
	"bytes"
	"encoding/json"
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

// Release 2 copies a correction without its key's number, and the original is logged again once a late copy has come.
func TestALateCopyOfACorrectionIsNotListedAsTheLatest(t *testing.T) {
	keyless := part.Label{Part: "A", Line: "l01", Correction: true, Received: 1}
	original, late, next := keyless, keyless, keyless
	original.Sending, late.Sending, late.Received = 7, 7, 3
	next.Defective, next.Received = true, 2
	for _, log := range [][]part.Label{{keyless, next, late, original}, {keyless, next, original, late}, {original, next, keyless, late}} {
		var listed []part.Label
		for _, label := range log {
			listed = withListed(listed, label)
		}
		if len(listed) != 2 || listed[0].Received != 1 || listed[1].Received != 2 {
			t.Errorf("%v is listed as %v", log, listed)
		}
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
func TestALabelThatBothAgentsTookIsListedOnceAlthoughOneLackedItsPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	for n, c := range []struct {
		judged, received time.Duration
		want             int
	}{
		{-time.Second, 5 * time.Second, 1},
		{-time.Hour, -5 * time.Second, 1},
		{time.Minute, 2 * time.Minute, 2}, // a later part's
		{-day, -day + time.Minute, 2},     // an earlier part's
	} {
		undated := part.Label{Part: id(n), Line: "l01", Defective: true, Received: shift.UnixMilli()}
		dated := undated
		dated.Judged, dated.Received = shift.Add(c.judged), shift.Add(c.received).UnixMilli()
		p.inTurn(a, func(l *Ledger) { p.check(l.addLabels([]part.Label{undated, dated})) })
		found, _ := p.labelsOf(a, url.Values{"part": {id(n)}})
		if len(found.Labels) != c.want || !slices.ContainsFunc(found.Labels, func(l part.Label) bool { return !l.Judged.IsZero() }) {
			t.Errorf("case %d: got %+v", n, found.Labels)
		}
	}
}
