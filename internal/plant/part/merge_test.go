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

func TestTraceHasEveryAgentsPartsAndOnlyTheirCommonGaps(t *testing.T) {
	gap := func(node fleet.NodeID, from, to int64, cause GapCause) Gap {
		return Gap{node, time.Unix(from, 0).UTC(), time.Unix(to, 0).UTC(), cause}
	}
	answer := func(whole bool, seqs []uint64, gaps ...Gap) string {
		var buf bytes.Buffer
		out := TraceWriter{W: &buf}
		_ = out.Gaps(gaps)
		for _, seq := range seqs {
			_ = out.Block(EncodeBlock(Header{Node: "a", Boot: 1, Seq: seq}, []Record{{ID: strconv.FormatUint(seq, 10), Version: "v2"}}))
		}
		if whole {
			_ = out.End(nil)
		}
		return buf.String()
	}
	first := answer(true, []uint64{1, 64}, gap("a", 10, 30, Lost), gap("b", 10, 20, Crashed))
	for name, test := range map[string]struct {
		second string
		gaps   []Gap
	}{
		"none in one":      {answer(true, []uint64{1, 65}), nil},
		"apart":            {answer(true, []uint64{65}, gap("a", 40, 50, Lost), gap("c", 10, 20, Lost)), nil},
		"overlap":          {answer(true, []uint64{65}, gap("a", 20, 50, Crashed)), []Gap{gap("a", 20, 30, Crashed)}},
		"clock went back":  {answer(true, []uint64{65}, gap("a", 50, 40, Lost)), []Gap{gap("a", 50, 40, Lost)}},
		"only touch":       {answer(true, []uint64{65}, gap("b", 20, 30, Crashed), gap("b", 5, 10, Crashed)), nil},
		"touch expired":    {answer(true, []uint64{65}, gap("", 20, 20, Expired), gap("a", 5, 10, Lost)), []Gap{gap("a", 10, 10, Lost), gap("a", 20, 20, Lost), gap("b", 20, 20, Crashed)}},
		"all nodes":        {answer(true, []uint64{65}, gap("", 25, 50, Expired)), []Gap{gap("a", 25, 30, Lost)}},
		"one is cut short": {answer(false, []uint64{65}), []Gap{gap("a", 10, 30, Lost), gap("b", 10, 20, Crashed)}},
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
