package part

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel/internal/fleet"
)

func TestTraceHasEveryAgentsPartsAndTheGapsOfTheOneThatVouchesForMost(t *testing.T) {
	gap := func(node fleet.NodeID, from, to int64, cause GapCause) Gap {
		return Gap{node, time.Unix(from, 0).UTC(), time.Unix(to, 0).UTC(), cause}
	}
	answer := func(whole bool, seqs []uint64, gaps ...Gap) string {
		var buf bytes.Buffer
		out := TraceWriter{W: &buf}
		_ = out.Begin(Account{Nodes: []fleet.NodeID{"a", "b"}, At: time.Unix(100, 0), Gaps: gaps})
		for _, seq := range seqs {
			_ = out.Block(EncodeBlock(Header{Node: "a", Boot: 1, Seq: seq}, []Record{{ID: strconv.FormatUint(seq, 10), Version: "v2"}}), ClockError{})
		}
		if whole {
			_ = out.End(nil)
		}
		return buf.String()
	}
	firstGaps := []Gap{gap("a", 10, 30, Lost), gap("b", 10, 20, Crashed)}
	first := answer(true, []uint64{1, 64}, firstGaps...)
	for name, test := range map[string]struct {
		second string
		gaps   []Gap
	}{
		"none in one":      {answer(true, []uint64{1, 65}), nil},
		"shorter":          {answer(true, []uint64{65}, gap("a", 20, 22, Lost), gap("a", 23, 24, Lost), gap("b", 10, 11, Lost)), []Gap{gap("a", 20, 22, Lost), gap("a", 23, 24, Lost), gap("b", 10, 11, Lost)}},
		"all nodes":        {answer(true, []uint64{65}, gap("", 10, 30, Expired)), firstGaps},
		"has no end":       {answer(true, []uint64{65}, Gap{Node: "a", From: time.Unix(10, 0)}), firstGaps},
		"one is cut short": {answer(false, []uint64{65}), firstGaps},
	} {
		for _, agents := range [][]string{{first, test.second}, {test.second, "", first}} {
			trace, err := OpenTrace(t.Context(), Query{Version: "v2"}, agents, func(_ context.Context, answer string) (io.ReadCloser, error) {
				return io.NopCloser(bytes.NewBufferString(answer)), nil
			})
			if err != nil {
				t.Fatal(err)
			}
			var ids []string
			err = trace.Each(func(_ fleet.NodeID, r *Record) error { ids = append(ids, r.ID); return nil })
			trace.Close()
			if slices.Sort(ids); err != nil || !slices.Equal(ids, []string{"1", "64", "65"}) || !slices.Equal(trace.Gaps, test.gaps) {
				t.Errorf("%s: got %v with the gaps %v, %v", name, ids, trace.Gaps, err)
			}
		}
	}
}

func TestATraceVouchesForWhatLiesBetweenItsGaps(t *testing.T) {
	at := func(s int64) time.Time { return time.Unix(s, 0).UTC() }
	a := Account{Nodes: []fleet.NodeID{"a", "b", "c"}, At: at(100), Gaps: []Gap{
		{Node: "a", From: at(40), To: at(50)}, {To: at(10)}, {Node: "b", From: at(60)}, {Node: "c"},
	}}
	want := []Interval{{"a", at(10), at(40)}, {"a", at(50), at(90)}, {"b", at(10), at(60)}}
	if got := a.vouched(&Query{To: at(90)}); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestAnAgentThatKnowsNothingOfANodeDoesNotHideItsGap(t *testing.T) {
	lost := Gap{Node: "new", Cause: Unreachable}
	trace := Trace{}
	trace.adopt([]*traceReader{
		{Account: Account{Nodes: []fleet.NodeID{"a"}, At: time.Unix(100, 0)}},
		{Account: Account{Nodes: []fleet.NodeID{"a", "new"}, At: time.Unix(100, 0), Gaps: []Gap{{Node: "a", Cause: Lost}, lost}}},
	})
	if !slices.Equal(trace.Gaps, []Gap{lost}) || len(trace.Vouched) != 1 {
		t.Errorf("got the gaps %v, and %v vouched for", trace.Gaps, trace.Vouched)
	}
}

// Only HQ can tell an agent that the plant was put back. One that has not heard it vouches for the records of its image.
func TestAnAgentOfRelease2DoesNotHideThatThePlantWasPutBack(t *testing.T) {
	old := Account{Nodes: []fleet.NodeID{"a"}, At: time.Unix(100, 0)}
	upgraded := old
	upgraded.Gaps, upgraded.Witnessed = []Gap{{Cause: Lost}, {Node: "a", Cause: Unreachable}}, true
	trace := Trace{}
	trace.adopt([]*traceReader{{Account: upgraded}, {Account: old}})
	if !slices.Equal(trace.Gaps, []Gap{{Cause: Lost}}) || len(trace.Vouched) > 0 {
		t.Errorf("got the gaps %v, and %v vouched for", trace.Gaps, trace.Vouched)
	}
}

func TestRowsAndGapsCountByEitherAgentsClock(t *testing.T) {
	at := func(minutes int64) time.Time { return time.Unix(60*minutes, 0).UTC() }
	block := EncodeBlock(Header{Node: "a", Boot: 1}, []Record{{ID: "1", Version: "v2", Time: at(299)}, {ID: "2", Version: "v2", Time: at(301)}})
	answer := func(a Account, wrong ClockError) string {
		var buf bytes.Buffer
		out := TraceWriter{W: &buf}
		a.Nodes = []fleet.NodeID{"a"}
		_, _, _ = out.Begin(a), out.Block(block, wrong), out.End(nil)
		return buf.String()
	}
	gaps := []Gap{{"a", at(182), at(303), Crashed}}
	right := answer(Account{At: at(400), Gaps: gaps}, ClockError{Behind: -2 * time.Hour})
	for name, test := range map[string]struct {
		other Account
		gaps  []Gap
	}{
		"the other's clock is wrong":  {Account{At: at(520)}, gaps},
		"the other's clock was wrong": {Account{At: at(400), Outside: []Gap{{"a", at(302), at(303), Crashed}}}, gaps},
		"the other has another gap":   {Account{At: at(400), Outside: []Gap{{"a", at(350), at(351), Crashed}}}, nil},
	} {
		q, agents := Query{Version: "v2", From: at(100), To: at(300)}, []string{answer(test.other, ClockError{}), right}
		trace, err := OpenTrace(t.Context(), q, agents, func(_ context.Context, answer string) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewBufferString(answer)), nil
		})
		if err != nil {
			t.Fatal(err)
		}
		var ids []string
		err = trace.Each(func(_ fleet.NodeID, r *Record) error { ids = append(ids, r.ID); return nil })
		trace.Close()
		if err != nil || !slices.Equal(ids, []string{"1", "2"}) || !slices.Equal(trace.Gaps, test.gaps) {
			t.Errorf("%s: got %v with the gaps %v, %v", name, ids, trace.Gaps, err)
		}
	}
}
